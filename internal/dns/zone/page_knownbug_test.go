//go:build knownbugs

package zone

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/nsec"
)

// One transaction writes every changed page, so their number must not grow with the names that the zone once had.
func TestKnownBugN22EditWritesEveryEmptiedLeaf(t *testing.T) {
	model := &pageModel{Layout: Layout{Apex: []byte("\x04test\x00"), Chain: &nsec.Chain{}}}
	for number := range 1500 {
		model.keys = append(model.keys, model.makeKey(number))
	}
	model.buildPages(t)
	model.keys = model.keys[:1]
	model.editPages(t)
	earlier := maps.Clone(model.pages)
	model.keys = append(model.keys, model.makeKey(1))
	model.editPages(t)
	changedCount := 0
	for name, value := range model.pages {
		if !slices.Equal(value, earlier[name]) {
			changedCount++
		}
	}
	require.Less(t, changedCount, 100, "pages that one addition writes in a zone of two names")
}

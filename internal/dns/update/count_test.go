package update

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// The first child of a split point in a shard needs the front end, which commits only if the stripe of its prerequisite is as it has read it.
func TestUpdateThatNeedsACounterOutlastsYoungerUpdates(t *testing.T) {
	f := newFixture(t)
	labels := f.fillSubtree()
	oldest := f.startFrontEnd()
	f.requireRCode(oldest, dns.RcodeSuccess, setText("0", labels[0])...)
	for _, label := range labels {
		f.requireRCode(oldest, dns.RcodeSuccess, "delete "+label)
	}
	writeCount := 0
	oldest.view.WriteHook = func(kv.Write) kvtest.Fault {
		writeCount++
		require.Less(t, writeCount, 40, "younger updates keep changing the prerequisite's stripe")
		younger := f.startFrontEnd()
		failInsteadOfWaiting(younger)
		if _, cleanup := f.execute(younger, setText(fmt.Sprint(writeCount), "a")...); cleanup != nil {
			_ = cleanup(t.Context())
		}
		return kvtest.NoFault
	}
	result, _ := f.execute(oldest, append(setText("1", "new.sub"), "yxrrset a TXT")...)
	require.NoError(t, result.Err)
	f.requireText("1", "new.sub")
}

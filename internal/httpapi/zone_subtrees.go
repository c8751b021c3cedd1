package httpapi

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/httpapi/rrset"
)

// maxSubtreePasses bounds the reads of each subtree before a request takes an export instead.
const maxSubtreePasses = 4

var (
	errSubtreeIsSplit = errors.New("a subtree has several stripes")
	errNoSnapshot     = errors.New("the reads of the subtrees show no single instant")
)

// readSubtrees returns the records of the stripes of subtrees at one instant. It reads them until a pass finds each unchanged.
//
// An absent stripe has no version, so it may have existed between two reads. A pass therefore reads it first, at an
// instant between two equal reads of every other. That cannot be done for two of them.
func (h *Handler) readSubtrees(e *exchange, served *catalog.Zone, subtrees []catalog.Name) (records []zone.Record, _ error) {
	subtrees, previous := slices.Clone(subtrees), map[string]*rrset.Stripe{}
	for range maxSubtreePasses {
		stripes, absentCount, isStable := map[string]*rrset.Stripe{}, 0, true
		for index, subtree := range subtrees {
			stripe, err := h.readSubtree(e, served, subtree)
			if err != nil {
				return nil, err
			}
			name := string(stripe.Route.Stripe)
			if stripes[name] != nil {
				continue
			}
			if stripes[name] = stripe; stripe.Version.Index == 0 {
				absentCount, isStable = absentCount+1, isStable && index == 0
				subtrees[0], subtrees[index] = subtree, subtrees[0]
			} else if earlier := previous[name]; earlier == nil || earlier.Version != stripe.Version || !reflect.DeepEqual(earlier.Records, stripe.Records) {
				isStable = false
			}
		}
		if absentCount > 1 {
			break
		}
		if previous = stripes; isStable || len(stripes) == 1 {
			for _, name := range slices.Sorted(maps.Keys(stripes)) {
				records = append(records, stripes[name].Records...)
			}
			return records, nil
		}
	}
	return nil, errNoSnapshot
}

func (h *Handler) readSubtree(e *exchange, served *catalog.Zone, subtree catalog.Name) (*rrset.Stripe, error) {
	switch stripe, err := h.readStripe(e, served.Name, subtree); {
	case err != nil:
		return nil, err
	case stripe.Zone.ID != served.ID:
		return nil, fmt.Errorf("zone %s was replaced during the read: %w", served.Name, catalog.ErrConflict)
	case stripe.Route.IsSplitPoint() && len(stripe.Route.Stripe) == len(subtree):
		return nil, errSubtreeIsSplit
	default:
		return stripe, nil
	}
}

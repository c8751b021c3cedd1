package dnssec

import (
	"math"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// Scan examines the records of a zone, in any order of their names, for signatures to renew.
type Scan struct {
	keys *Keys
	ScanSummary
}

// ScanSummary is what a Scan has found.
type ScanSummary struct {
	// EarliestExpiry is that of the signatures once those that are due have been renewed. It is in Unix seconds.
	EarliestExpiry int64
	// MaxTTL is the zonekeys.Signing.MaxTTL that the scanned signatures need.
	MaxTTL uint32
	// HasOtherKeys says that a key which no longer signs has signed a record.
	HasOtherKeys bool
	// Imbalance is 0 if every RRset that one key has signed has the signatures of the other keys too.
	Imbalance int
}

// NewScan returns an empty scan.
func (k *Keys) NewScan() *Scan {
	return &Scan{keys: k, ScanSummary: ScanSummary{EarliestExpiry: math.MaxInt64}}
}

// MatchesKeys reports whether exactly the signing keys have signed the records.
func (s *ScanSummary) MatchesKeys() bool { return !s.HasOtherKeys && s.Imbalance == 0 }

// Merge adds the scan of other records.
func (s *ScanSummary) Merge(other ScanSummary) {
	*s = ScanSummary{
		min(s.EarliestExpiry, other.EarliestExpiry), max(s.MaxTTL, other.MaxTTL), s.HasOtherKeys || other.HasOtherKeys, s.Imbalance + other.Imbalance,
	}
}

// AddRecords returns the names whose signatures the Editor would change. That needs all records of a name in one call.
func (s *Scan) AddRecords(records []zone.Record) (dueNames [][]byte) {
	s.MaxTTL = max(s.MaxTTL, s.keys.findMaxTTL(records))
	for run := range groupRecords(records, haveSameName) {
		isDue, imbalance := false, s.Imbalance
		for index := range run {
			if run[index].Type == dns.TypeRRSIG {
				isDue = s.addSignature(&run[index]) || isDue
			}
		}
		if isDue || s.Imbalance != imbalance {
			dueNames = append(dueNames, run[0].Name)
		}
	}
	return dueNames
}

func (s *Scan) addSignature(record *zone.Record) (isDue bool) {
	keys := s.keys.listKeys(&zone.Record{Name: record.Name, Type: record.GetCoveredType()})
	index := slices.IndexFunc(keys, func(key *zonekeys.SigningKey) bool { return isMadeBy(record.Data, key.Data) })
	switch {
	case index < 0:
		s.HasOtherKeys = true
	case index == 0:
		s.Imbalance += len(keys) - 1
	default:
		s.Imbalance--
	}
	expiry := GetExpiry(record.Data, s.keys.Now)
	isDue = index < 0 || !keys[index].IsOffline && s.keys.isDue(record.Data)
	if isDue {
		expiry = s.keys.GetEarliestNewExpiry()
	}
	s.EarliestExpiry = min(s.EarliestExpiry, expiry)
	return isDue
}

package secondary

import (
	"context"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

// statusFormat is the second byte of a stored Status. The rest is CBOR.
const statusFormat = 1

// Status is what a refresher stores about a zone, for its successor and for the operator.
type Status struct {
	// RefreshedAt is a recent time at which the zone had its primary's serial; zero before the first attempt.
	// It is on the clock of catalog.Catalog.ReadAgreedTime.
	RefreshedAt time.Time `cbor:"1,keyasint"`
	// Failure describes the last attempt, if that failed.
	Failure string `cbor:"2,keyasint,omitempty"`
	// IsFromImport says that RefreshedAt is the time of the import, which does not learn the primary's time to expiry.
	IsFromImport bool `cbor:"3,keyasint,omitempty"`
}

// GetExpiry returns when the zone expires without a further refresh.
func (s *Status) GetExpiry(soa *zone.SOA) time.Time { return s.RefreshedAt.Add(getLifetime(soa)) }

// getLifetime returns the time from a refresh to the expiry. A zone must not expire between two successful ones, whatever its timers say.
func getLifetime(soa *zone.SOA) time.Duration {
	refresh, _, expire := soa.GetTimers()
	return max(expire, refresh+2*minInterval)
}

// getMaxStatusLag returns the time by which a refresh must differ from the stored one to be stored.
func getMaxStatusLag(expire time.Duration) time.Duration { return min(statusInterval, expire/8) }

func makeStatusKey(zones *zoneio.Cluster, id kv.ZoneID) kv.Key {
	return zones.Catalog.GetState().MakeKey(id.GetChangelogZone(), []byte("secondary"))
}

// ReadStatus returns the stored status of a secondary zone.
func ReadStatus(ctx context.Context, zones *zoneio.Cluster, served *catalog.Zone) (status Status, err error) {
	results, err := zones.Store.Read(ctx, makeStatusKey(zones, served.ID))
	if err != nil || results[0].Value == nil {
		return status, err
	}
	value := results[0].Value
	if len(value) < 2 || value[0] != byte(kv.TagSecondary) || value[1] != statusFormat {
		return status, fmt.Errorf("the status of zone %s has an unknown format", served.Name)
	}
	return status, cbor.Unmarshal(value[2:], &status)
}

// ReadTimeToExpiry returns the value of the EXPIRE option (RFC 7314): the SOA record's timer, which for a secondary zone
// has been running since its last refresh.
func ReadTimeToExpiry(ctx context.Context, zones *zoneio.Cluster, served *catalog.Zone) (time.Duration, error) {
	soa, err := zones.ReadSOA(ctx, served)
	if err != nil {
		return 0, err
	}
	_, _, expire := soa.GetTimers()
	if !served.IsSecondary() {
		return expire, nil
	}
	status, err := ReadStatus(ctx, zones, served)
	if err != nil || status.RefreshedAt.IsZero() {
		return expire, err
	}
	return expire - max(zones.Catalog.EstimateAgreedTime(ctx).Sub(status.RefreshedAt), 0), nil
}

func writeStatus(ctx context.Context, zones *zoneio.Cluster, id kv.ZoneID, status Status) error {
	encoded, err := cbor.Marshal(status)
	if err != nil {
		return err
	}
	item := kv.Item{Key: makeStatusKey(zones, id), Value: append([]byte{byte(kv.TagSecondary), statusFormat}, encoded...)}
	return zones.Store.Write(ctx, kv.Write{Kind: kv.WriteLoad, Class: kv.ClassSystem, Shard: item.Key.Shard(zones.Catalog.GetState().ShardCount), Items: []kv.Item{item}})[0].Err
}

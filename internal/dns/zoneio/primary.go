package zoneio

import (
	"context"
	"errors"
	"fmt"

	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// FromPrimary reads the zone Options.Origin by AXFR, from the first of primaries whose transfer succeeds.
func FromPrimary(primaries ...xfrclient.Server) Source {
	return func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		if options.Origin == nil {
			return nil, errors.New("a transfer needs the zone's name as origin")
		}
		// A freeze takes many round trips, and Knot DNS closes a connection that is not read for 500 ms.
		options.ReadsDuringFindReplaced = true
		var failures []error
		for _, primary := range primaries {
			var transferErr error
			content, err := zonefile.ReadRecords(ctx, func(yield func(zone.Record, error) bool) {
				isStopped := false
				err := primary.TransferZone(ctx, options.Origin, func(record *zone.Record) error {
					if isStopped = !yield(*record, nil); isStopped {
						return errScanStopped
					}
					return nil
				})
				if err != nil && !isStopped {
					transferErr = fmt.Errorf("AXFR of %s from %s: %w", zone.FormatName(options.Origin), primary.Address, err)
					yield(zone.Record{}, transferErr)
				}
			}, options)
			if transferErr == nil || !errors.Is(err, transferErr) || ctx.Err() != nil {
				return content, err
			}
			failures = append(failures, err)
		}
		return nil, errors.Join(failures...)
	}
}

package keymanager

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// A failed pass moves the maintainer to another server, which aborts the next one, so a write that times out must not fail it.
func TestRenewalOutlastsWritesThatTimeOut(t *testing.T) {
	for _, isByName := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			process := querytest.NewCluster(t, smallZone)
			process.Sign("example.", dnssec.NSEC)
			served := process.Catalog.GetState().FindZone(smallApex)
			signers := offsetSigners{signer: process.Transfer.Signer, offsetSeconds: served.Signing.Policy.ValiditySeconds}
			maintainer := &Maintainer{
				Manager:     Manager{Zones: process.Transfer, Signers: signers},
				Coordinator: update.NewCoordinator(process.Store, process.Catalog, update.Options{Signer: signers}),
			}
			keys, err := dnssec.NewKeys(t.Context(), signers, served.Layout.Apex, served.Signing)
			require.NoError(t, err)
			_, due, err := maintainer.scanZone(t.Context(), served, keys, nil)
			require.NoError(t, err)
			if !isByName {
				due = &dueSignatures{keys: due.keys}
			}
			require.NotEmpty(t, due.keys)
			recoversAt := time.Now().Add(2 * valueTimeout)
			process.Store.WriteHook = func(kv.Write) kvtest.Fault {
				if time.Now().Before(recoversAt) {
					return kvtest.LoseRequest
				}
				return kvtest.NoFault
			}
			require.NoError(t, maintainer.renewDue(t.Context(), served, due, keys.Now))
			_, due, err = maintainer.scanZone(t.Context(), served, keys, nil)
			require.NoError(t, err)
			require.Empty(t, due.keys)
			time.Sleep(time.Minute) // The cleanups of the failed attempts end.
		})
	}
}

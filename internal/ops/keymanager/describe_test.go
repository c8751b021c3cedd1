package keymanager

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
)

func TestSOAExpireBeyondTheValidityCausesAWarning(t *testing.T) {
	maintainer, _ := newSignedZone(t)
	warnings := maintainer.CheckValidity(t.Context(), smallApex)
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "EXPIRE of 1209600 s, but its signatures are valid for 86400 s")
	require.NoError(t, maintainer.SetPolicy(t.Context(), smallApex, func(policy *zonekeys.SigningPolicy) error {
		policy.ValiditySeconds = 14 * secondsInDay
		return nil
	}))
	require.Empty(t, maintainer.CheckValidity(t.Context(), smallApex))
}

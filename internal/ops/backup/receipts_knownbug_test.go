//go:build knownbugs

package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The signing time of the message is later than the restore, so the message could also be a new one.
func TestKnownBugN87CopyFromAClockThatIsAheadIsAppliedAfterARestore(t *testing.T) {
	for _, kind := range archiveKindsWithoutReceipts {
		synctest.Test(t, func(t *testing.T) {
			target, path := prepareRestoreWithoutReceipts(t, kind)
			signedAt := time.Now().Add(time.Minute)
			require.NoError(t, target.restoreBackup(path, RestoreOptions{}))
			target.sendSigned(10, signedAt)
			require.Contains(t, target.exportZone(apex), "192.0.2.20", "N87: the copy was applied again (%s)", kind)
		})
	}
}

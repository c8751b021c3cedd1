package httpapi

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/changefeed"
)

func TestDiff(t *testing.T) {
	f := newFixture(t)
	defer f.other.StartSequencer()()
	const path = examplePath + "/diff"
	large, reader := exampleZone+"$GENERATE 1-20 n$ A 192.0.2.1\n", f.withScope("reader", admin.Scope{IsReadOnly: true})
	send := func(f *fixture, expected int, query, text string) diffResponse {
		return decodeJSON[diffResponse](t, f.expectStatus(expected, http.MethodPost, path+query, text))
	}
	original := f.listRecords(examplePath)
	require.EqualValues(t, 20, send(reader, http.StatusOK, "?dry_run=true", large).AddedCount)
	send(reader, http.StatusForbidden, "", large)
	send(f.withScope("typed", admin.Scope{Types: []string{"A"}}), http.StatusForbidden, "?dry_run=true", large)
	send(f, http.StatusUnprocessableEntity, "?dryrun=true", large)
	send(f, http.StatusGone, "?since=99", large)
	require.Contains(t, send(f, http.StatusUnprocessableEntity, "", large+"bad A x\n").Error, "line 11")
	f.expectRecords(examplePath, original...)

	require.Len(t, send(f, http.StatusOK, "", large).Changes, 20)
	require.Len(t, send(f, http.StatusOK, "?dry_run=true", exampleZone).Warnings, 1)
	require.Contains(t, send(f, http.StatusUnprocessableEntity, "", exampleZone).Error, "20 of the 27 served records")
	require.Empty(t, send(f, http.StatusOK, "?dry_run=true&expect_deletions=20", exampleZone).Warnings)
	send(f, http.StatusUnprocessableEntity, "?expect_deletions=19", exampleZone)
	limited := f.withScope("limited", admin.Scope{DeletionLimit: &admin.DeletionLimit{Count: 5, PeriodSeconds: 3600}})
	require.EqualValues(t, 5, send(limited, http.StatusFailedDependency, "?force=true", exampleZone).RemovedCount)
	send(limited, http.StatusTooManyRequests, "?force=true", exampleZone)
	require.EqualValues(t, 15, send(f, http.StatusOK, "?force=true", exampleZone).RemovedCount)
	f.expectRecords(examplePath, original...)
}

func TestChangesAreLimitedToTheScope(t *testing.T) {
	f := newFixture(t)
	defer f.other.StartSequencer()()
	const path = examplePath + "/changes"
	reader := f.withScope("reader", admin.Scope{IsReadOnly: true, Subtrees: []string{"www.example."}, Types: []string{"A"}})
	page := decodeJSON[changefeed.Page](t, reader.expectStatus(http.StatusOK, http.MethodGet, path+"?from=now", ""))
	f.expectPatch(http.StatusNoContent, formatEdit("EXTEND", "other.example.", "A", "192.0.2.2"), formatEdit("DELETE", "www.example.", "ANY"))
	for len(page.Changes) == 0 {
		page = decodeJSON[changefeed.Page](t, reader.expectStatus(http.StatusOK, http.MethodGet, path+"?wait=15&cursor="+page.Cursor.String(), ""))
	}
	require.Len(t, page.Changes, 1)
	require.Equal(t, "-www.example.\t300\tIN\tA\t192.0.2.1\n", string(page.Changes[0].AppendText(nil)))

	require.True(t, f.handler.feedWaits.TryAcquire(maxFeedWaits))
	reader.expectStatus(http.StatusTooManyRequests, http.MethodGet, path+"?wait=15&from=now", "")
	reader.expectStatus(http.StatusGone, http.MethodGet, path+"?from=99", "")
	for _, query := range []string{"cursor=x", "name=other.", "limit=0", "wait=16", "since=1"} {
		reader.expectStatus(http.StatusUnprocessableEntity, http.MethodGet, path+"?"+query, "")
	}
	f.withScope("monitoring", admin.Scope{IsMonitoring: true}).expectStatus(http.StatusForbidden, http.MethodGet, path, "")
}

package update

import (
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

func TestCopyAbortsTheTransactionOfAFailedFrontEnd(t *testing.T) {
	for _, followsFailedCopy := range []bool{false, true} {
		f := newFixture(t)
		labels, crashed, front := f.addNamesInShards(1, 2), f.startFrontEnd(), f.startFrontEnd()
		crashAtWrite(crashed, decisionWrite, kvtest.LoseRequest)
		f.execute(crashed, setText("1", labels...)...)
		f.advanceClock(400 * time.Millisecond)
		startedAt := f.getTime()
		result, _ := front.Execute(t.Context(), Request{
			Update: parseUpdate(t, setText("1", labels...)...), Credential: front.credential, FollowsFailedCopy: followsFailedCopy,
		})
		require.Equal(t, dns.RcodeSuccess, result.RCode)
		require.Equal(t, followsFailedCopy, f.getTime().Sub(startedAt) < transaction.AbandonTimeout/10)
		f.requireText("1", labels...)
	}
}

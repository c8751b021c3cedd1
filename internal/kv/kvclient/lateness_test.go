package kvclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/readclient"
)

func TestLatenessFollowsTheSlowestSourceOfTheLastPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &Client{reads: &readclient.Client{}}
		require.Zero(t, client.GetLateness())
		client.recordLateness(&pagemerge.Pages{{LookupLateness: time.Microsecond}, {LookupLateness: time.Millisecond}, nil, {}})
		require.Equal(t, time.Millisecond, client.GetLateness())
		time.Sleep(latenessLifetime)
		require.Zero(t, client.GetLateness(), "after latenessLifetime")
	})
}

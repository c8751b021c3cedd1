package shard

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestLogEntryOfTheFirstReleaseIsRead(t *testing.T) {
	data, err := hex.DecodeString("0186500000000000000000000000000000000084000000f6f60400f6")
	require.NoError(t, err)
	value, err := proto.Marshal(&raftpb.Entry{Term: new(uint64(2)), Index: new(uint64(7)), Data: data})
	require.NoError(t, err)

	entries, err := decodeLogValue(value)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.EqualValues(t, 7, entries[0].GetIndex())
	var decoded decodedEntry
	require.NoError(t, decoded.decode(7, entries[0].GetData()))
	require.Equal(t, command{Pin: 4}, decoded.command)
	require.False(t, decoded.isDeferred)
}

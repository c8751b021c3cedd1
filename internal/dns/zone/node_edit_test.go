package zone

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNameServersBesideAHiddenDNAMECanBeReplaced(t *testing.T) {
	makeRecord := func(recordType uint16, target string) Record {
		return Record{Name: []byte("\x03cut\x04test\x00"), Type: recordType, TTL: 60, Data: []byte(target)}
	}
	alias, replacement := makeRecord(typeDNAME, "\x05other\x00"), makeRecord(typeNS, "\x03new\x00")
	node := newNodeEdit([]Record{makeRecord(typeNS, "\x03old\x00"), alias}, false)
	node.deleteRecords(&Change{Kind: DeleteRRset, Record: replacement}, false)
	require.True(t, node.addRecord(&replacement, false))
	require.Equal(t, []Record{replacement, alias}, node.appendRecords(nil))
	require.False(t, newNodeEdit([]Record{alias}, false).addRecord(&replacement, false), "an update must not create the pair")
}

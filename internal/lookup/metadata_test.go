package lookup

import (
	"testing"

	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/quorum"
	"github.com/stripedns/stripedns/internal/store"
	"github.com/stripedns/stripedns/internal/transport"
)

func TestUnsettledMetadataNeedsTheStream(t *testing.T) {
	key, tables := model.FirstKey(model.MetaZone), store.NewTables()
	table := tables.Create(model.MetaShard)
	defer tables.Drop(model.MetaShard)
	table.Lock()
	table.Put(key, model.Record{Kind: model.Full, Version: 5, Data: []byte("secret")})
	table.SetView(model.View{AsOf: 5}, true)
	table.Unlock()
	planted := model.Reply{View: model.View{AsOf: 9}, Record: model.Record{Kind: model.Full, Version: 3, Data: []byte("planted")}}
	for _, test := range []struct {
		name         string
		request      quorum.Request
		settledIndex model.Index
		expectedData string
	}{
		{"read before it is settled", quorum.Request{Operation: quorum.OperationRead, Key: key}, 4, ""},
		{"delegated lookup through another shard", quorum.Request{Operation: quorum.OperationLookup, Shard: 1, Key: key}, 5, ""},
		{"write-back", quorum.Request{Operation: quorum.OperationWriteBack, Key: key, WriteBack: planted}, 5, ""},
		{"read once it is settled", quorum.Request{Operation: quorum.OperationRead, Key: key}, 5, "secret"},
	} {
		responder := NewResponder(tables)
		responder.RestrictMetadata(func(version model.Index) bool { return version <= test.settledIndex })
		var requests encoder
		requests.appendRequest(&test.request)
		var response quorum.Response
		(&socketResponder{responder: responder}).servePayload(requests.payload, transport.MinPayloadLimit, func(payload []byte) {
			responses := makeDecoder(payload)
			responses.readResponse(&response)
		})
		if string(response.Data) != test.expectedData || (response.Status == quorum.StatusTooLarge) != (test.expectedData == "") {
			t.Errorf("%s: status %d and data %q, expected data %q or else StatusTooLarge", test.name, response.Status, response.Data, test.expectedData)
		}
	}
}

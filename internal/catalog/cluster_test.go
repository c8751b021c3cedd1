package catalog_test

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestCredentialLifecycle(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess()
	original, originalToken := access.NewAPIToken("owner", access.Scope{})
	rotated, rotatedToken := access.NewAPIToken("owner", access.Scope{})
	f.requireError(p.ReplaceCredential(t.Context(), original), catalog.ErrNotFound)
	f.requireError(p.CreateCredential(t.Context(), original), nil)
	f.requireError(p.CreateCredential(t.Context(), rotated), catalog.ErrExists)
	f.requireError(p.CreateCredential(t.Context(), access.NewTSIGKey("Owner", access.Scope{})), nil)
	stored := f.readState().FindAPIToken(originalToken)
	f.requireError(p.ReplaceCredential(t.Context(), rotated), nil)
	state := f.readState()
	if state.IsCredentialCurrent(stored) || state.FindAPIToken(originalToken) != nil || state.FindAPIToken(rotatedToken) == nil {
		t.Fatal("the rotation did not replace the token")
	}
	f.requireError(p.RevokeCredential(t.Context(), access.APIToken, "owner"), nil)
	state = f.readState()
	if state.FindAPIToken(rotatedToken) != nil || state.FindCredential(access.TSIGKey, "OWNER.") == nil || f.getLowestShardVersion() != state.Version {
		t.Fatalf("credentials = %v, expected only the key, in a published version", state.ListCredentials())
	}
}

func TestRepeatedRevocationCompletesThePublication(t *testing.T) {
	f := newFixture(t)
	crashed := f.startProcess()
	f.requireError(crashed.CreateCredential(t.Context(), access.NewTSIGKey("owner.", access.Scope{})), nil)
	crashAtPublication(crashed)
	f.requireError(crashed.RevokeCredential(t.Context(), access.TSIGKey, "owner."), kv.ErrUnknownOutcome)
	f.requireError(f.startProcess().RevokeCredential(t.Context(), access.TSIGKey, "owner."), catalog.ErrNotFound)
	if actual, expected := f.getLowestShardVersion(), f.readState().Version; actual != expected {
		t.Errorf("published version = %d, expected %d", actual, expected)
	}
}

func TestInvalidCredentials(t *testing.T) {
	f := newFixture(t)
	for _, modify := range []func(*access.Credential){
		func(key *access.Credential) { key.Kind = 0 },
		func(key *access.Credential) { key.Name = "a..b." },
		func(key *access.Credential) { key.Algorithm = dns.HmacSHA1 },
		func(key *access.Credential) { key.Secret = key.Secret[:15] },
		func(key *access.Credential) { key.Scope.Subtrees = []catalog.Name{"\x05a"} },
		func(key *access.Credential) { key.Kind, key.Name = access.APIToken, "two words" },
	} {
		key := access.NewTSIGKey("owner.", access.Scope{})
		modify(&key)
		f.requireError(f.startProcess().CreateCredential(t.Context(), key), catalog.ErrInvalid)
	}
}

func TestScope(t *testing.T) {
	f := newFixture(t)
	scope := access.Scope{Zones: []catalog.Name{f.parseName("test.")}, Subtrees: []catalog.Name{f.parseName("a.test.")}, Types: []uint16{dns.TypeTXT}}
	for _, test := range []struct {
		zone, name string
		recordType uint16
		expected   bool
	}{
		{"test.", "a.test.", dns.TypeTXT, true},
		{"test.", "x.a.test.", dns.TypeTXT, true},
		{"test.", `x\001a.test.`, dns.TypeTXT, false},
		{"test.", "test.", dns.TypeTXT, false},
		{"test.", "a.test.", dns.TypeA, false},
		{"test.", "a.test.", dns.TypeANY, false},
		{"a.test.", "a.test.", dns.TypeTXT, false},
	} {
		if actual := scope.AllowsRRset(f.parseName(test.zone), f.parseName(test.name), test.recordType); actual != test.expected {
			t.Errorf("%+v: actual %t", test, actual)
		}
	}
	if scope.AllowsWholeZone(f.parseName("test.")) || scope.AllowsCluster() || !(&access.Scope{}).AllowsCluster() {
		t.Error("only the empty scope should allow the whole zone and the cluster")
	}
}

func TestServerLifecycle(t *testing.T) {
	f := newFixture(t)
	p, ctx := f.startProcess(), t.Context()
	f.requireError(p.AddServer(ctx, catalog.Server{ID: 10, Peer: "192.0.2.1:1"}), catalog.ErrConflict)
	f.requireError(p.AddServer(ctx, catalog.Server{ID: 11, Peer: f.genesis.Servers[0].Peer}), catalog.ErrExists)
	f.requireError(p.AddServer(ctx, catalog.Server{ID: 11, Peer: "192.0.2.1:1", Domain: 1, Replaces: 1}), catalog.ErrInvalid)
	f.requireError(p.SetDraining(ctx, 2, true), nil)
	f.requireError(p.SetDraining(ctx, 7, true), catalog.ErrInvalid)
	f.requireError(p.AddServer(ctx, catalog.Server{ID: 11, Peer: "192.0.2.1:1", Replaces: 1}), nil)
	f.requireError(p.RemoveServer(ctx, 1), catalog.ErrInvalid)
	moved, outdated := map[kv.ShardID]kv.Group{}, map[kv.ShardID]kv.Group{}
	for _, shard := range f.genesis.ListShards(1) {
		group := f.genesis.Groups[shard]
		outdated[shard] = group
		group.Epoch, group.Servers[0] = 1, 11
		moved[shard] = group
	}
	f.requireError(p.RecordGroups(ctx, moved), nil)
	f.requireError(p.RecordGroups(ctx, outdated), nil)
	f.requireError(p.RemoveServer(ctx, 1), nil)
	f.requireError(p.RevokeCertificates(ctx, big.NewInt(77)), nil)
	state := f.readState()
	if !state.IsServerRemoved(1) || state.IsServerRemoved(12) || !state.Datagram.NeedsSecret || !slices.Equal(state.RevokedCertificates, []string{"4d"}) {
		t.Errorf("state = %+v, expected server 1 removed, a rotation and a revoked certificate", state)
	}
	if f.genesis.FindServer(1).IsDraining || f.genesis.FindServer(2).IsDraining || len(f.genesis.ListShards(11)) != 0 {
		t.Error("a command modified an earlier State")
	}
}

// TestRotationLosesNoDatagram checks that processes one step apart accept each other's requests.
func TestRotationLosesNoDatagram(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess()
	isAccepted := func(sender, receiver catalog.DatagramSecrets) bool {
		return sender.SendGeneration >= receiver.MinGeneration && sender.SendGeneration <= receiver.GetNewestGeneration()
	}
	for step, isNewRotation := range []bool{true, false, false, true, false, false, false} {
		before := p.GetState().Datagram
		if isNewRotation {
			f.requireError(p.RevokeCertificates(t.Context(), big.NewInt(int64(step+1))), nil)
		} else {
			f.requireError(p.AdvanceDatagramRotation(t.Context(), time.Minute), nil)
			if p.GetState().Datagram.ChangedAt != before.ChangedAt {
				t.Fatalf("step %d ran before its interval", step)
			}
			f.now = f.now.Add(2 * time.Minute)
			f.requireError(p.AdvanceDatagramRotation(t.Context(), time.Minute), nil)
		}
		if after := p.GetState().Datagram; !isAccepted(before, after) || !isAccepted(after, before) {
			t.Fatalf("step %d: %+v and %+v reject each other", step, before, after)
		}
	}
	if final := p.GetState().Datagram; final.IsRotating() || final.MinGeneration != 2 || len(final.Secrets) != 1 {
		t.Errorf("secrets = %+v, expected only generation 2", final)
	}
}

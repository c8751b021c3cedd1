package catalog_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func TestZoneLifecycle(t *testing.T) {
	f := newFixture(t)
	p, name := f.startProcess(), f.parseName("Example.")
	f.requireError(p.DeleteZone(t.Context(), name), catalog.ErrNotFound)
	f.requireError(f.createZone(p, "example.", false), nil)
	first := f.readState().FindZone(name)
	f.requireError(f.createZone(f.startProcess(), "example.", false), catalog.ErrExists)
	f.requireError(f.createZone(f.startProcess(), "example.", true), nil)
	state := f.readState()
	second := state.FindZone(name)
	if second.Version <= first.Version || !state.IsZoneDead(first.ID) || state.IsZoneDead(second.ID) || f.genesis.IsZoneDead(first.ID) {
		t.Fatalf("zone %+v replaced %+v, expected a higher version and only the first ID dead", second, first)
	}
	f.requireError(p.DeleteZone(t.Context(), name), nil)
	if state := f.readState(); state.CountZones() != 0 || !state.IsZoneDead(second.ID) || len(state.Stagings) != 0 {
		t.Fatalf("state after deletion has %d zones and stagings %v", state.CountZones(), state.Stagings)
	}
}

func TestChangeIsPendingUntilPublished(t *testing.T) {
	f := newFixture(t)
	p, name := f.startProcess(), []byte(f.parseName("www.example."))
	var pendingVersion kv.CatalogVersion
	p.store.WriteHook = func(write kv.Write) kvtest.Fault {
		// The second publication is that of the commit.
		if write.Kind == kv.WritePublish && (pendingVersion == 0 || write.CatalogVersion == pendingVersion) {
			state := f.readState()
			if route := state.Route(name); !route.IsPending || route.Zone != nil || state.Route([]byte(f.parseName("other."))).IsPending {
				t.Errorf("route during publication = %+v, expected pending without a zone, for this zone only", route)
			}
			pendingVersion = state.Version
		}
		return kvtest.NoFault
	}
	f.requireError(f.createZone(p, "example.", false), nil)
	if route := f.readState().Route(name); route.IsPending || route.Zone == nil || pendingVersion == 0 || f.getLowestShardVersion() < pendingVersion {
		t.Errorf("route = %+v with version %d published, expected a zone and version %d", route, f.getLowestShardVersion(), pendingVersion)
	}
}

func TestUnavailableShardAbortsChange(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess()
	p.store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Kind == kv.WritePublish && write.Shard == 3 {
			return kvtest.LoseRequest
		}
		return kvtest.NoFault
	}
	f.requireError(f.createZone(p, "example.", false), catalog.ErrAborted)
	if state := f.readState(); state.CountZones()+len(state.Stagings)+len(state.ListPendingChanges()) != 0 {
		t.Errorf("an aborted import left %+v", state)
	}
}

func TestCrashedCommandDoesNotBlockTheNext(t *testing.T) {
	f := newFixture(t)
	crashed := f.startProcess()
	crashAtPublication(crashed)
	f.requireError(f.createZone(crashed, "example.", false), kv.ErrUnknownOutcome)
	f.requireError(f.createZone(f.startProcess(), "example.", true), nil)
	if state := f.readState(); state.CountZones() != 1 || len(state.Stagings)+len(state.ListPendingChanges()) != 0 {
		t.Errorf("state = %+v, expected one zone and nothing in progress", state)
	}
}

func TestAbortExpired(t *testing.T) {
	f := newFixture(t)
	crashed, controller := f.startProcess(), f.startProcess()
	crashAtPublication(crashed)
	f.requireError(f.createZone(crashed, "pending.", false), kv.ErrUnknownOutcome)
	staged, err := controller.StageZone(t.Context(), f.parseName("staged."), false)
	f.requireError(err, nil)
	f.requireError(controller.AbortExpired(t.Context()), nil)
	if state := f.readState(); len(state.Stagings) != 2 || state.IsZoneDead(staged.ID) {
		t.Fatalf("stagings before the deadline = %v, expected 2", state.Stagings)
	}
	f.now = f.now.Add(catalog.ReservationTimeout + time.Second)
	f.requireError(controller.AbortExpired(t.Context()), nil)
	if state := f.readState(); len(state.Stagings)+len(state.ListPendingChanges()) != 0 || !state.IsZoneDead(staged.ID) {
		t.Fatalf("state after the deadline = %+v, expected nothing in progress", state)
	}
	f.requireError(staged.KeepAlive(t.Context()), catalog.ErrAborted)
	f.requireError(staged.Commit(t.Context(), zone.Layout{Apex: []byte(staged.Name)}, nil), catalog.ErrAborted)
}

func TestCommitReportsAConcurrentAbort(t *testing.T) {
	f := newFixture(t)
	slow, controller := f.startProcess(), f.startProcess()
	slow.store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Kind == kv.WritePublish && write.Shard == 1 {
			_, err := controller.Refresh(t.Context())
			f.requireError(controller.AbortExpired(t.Context()), nil)
			f.now = f.now.Add(time.Minute)
			if err := errors.Join(err, controller.AbortExpired(t.Context())); err != nil {
				t.Error(err)
			}
		}
		return kvtest.NoFault
	}
	f.requireError(f.createZone(slow, "example.", false), catalog.ErrAborted)
}

func TestOneOfConcurrentCreationsSucceeds(t *testing.T) {
	f := newFixture(t)
	errs := make([]error, 16)
	var group sync.WaitGroup
	for index := range errs {
		group.Go(func() { errs[index] = f.createZone(f.startProcess(), "example.", false) })
	}
	group.Wait()
	successCount := 0
	for _, err := range errs {
		if err == nil {
			successCount++
		} else {
			f.requireError(err, catalog.ErrExists)
		}
	}
	if successCount != 1 {
		t.Errorf("%d creations succeeded, expected 1", successCount)
	}
}

func TestVersionsOfNestedZonesNeverDecrease(t *testing.T) {
	f := newFixture(t)
	p, name := f.startProcess(), []byte(f.parseName("www.a.b.test."))
	var previous kv.CatalogVersion
	for _, step := range []struct{ create, remove, expectedZone string }{
		{create: "test.", expectedZone: "test."},
		{create: "b.test.", expectedZone: "b.test."},
		{create: "a.b.test.", expectedZone: "a.b.test."},
		{remove: "a.b.test.", expectedZone: "b.test."},
		{remove: "b.test.", expectedZone: "test."},
		{create: "test.", expectedZone: "test."},
	} {
		if step.create != "" {
			f.requireError(f.createZone(p, step.create, true), nil)
		} else {
			f.requireError(p.DeleteZone(t.Context(), f.parseName(step.remove)), nil)
		}
		state, err := catalog.DecodeState(p.GetState().Encode())
		f.requireError(err, nil)
		route := state.Route(name)
		if route.Zone.Name.String() != step.expectedZone || route.Version <= previous {
			t.Fatalf("%+v: zone %s at version %d, expected a version above %d", step, route.Zone.Name, route.Version, previous)
		}
		previous = route.Version
	}
}

func TestRoute(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess()
	f.requireError(errors.Join(f.createZone(p, ".", false), f.createZone(p, "example.", false)), nil)
	state, apex, name := p.GetState(), []byte(f.parseName("example.")), []byte(f.parseName("a.b.example."))
	if route := state.Route(name); catalog.Name(route.Stripe).String() != "b.example." {
		t.Errorf("stripe = %s, expected b.example.", catalog.Name(route.Stripe))
	}
	if state.RouteToParent(apex, nil).Zone.Name.String() != "." || state.RouteToParent([]byte{0}, nil).Zone != nil {
		t.Error("RouteToParent does not skip exactly the zone at the name")
	}
	if count := testing.AllocsPerRun(100, func() { state.Route(name) }); count != 0 {
		t.Errorf("Route allocation count = %v, expected 0", count)
	}
}

func TestRecordedFlagIsNotWritableUntilPublished(t *testing.T) {
	f := newFixture(t)
	crashed, writer, name := f.startProcess(), f.startProcess(), f.parseName("example.")
	f.requireError(f.createZone(crashed, "example.", false), nil)
	id, requirements := crashed.GetState().FindZone(name).ID, &catalog.WriteRequirements{FlaggedSplitPoints: []catalog.Name{name}}
	crashAtPublication(crashed)
	f.requireError(crashed.PrepareWrite(t.Context(), id, requirements), kv.ErrUnknownOutcome)
	state, err := writer.Refresh(t.Context())
	f.requireError(err, nil)
	flagged := state.FindZone(name)
	if !flagged.Layout.SplitPoints[string(name)] || writer.IsWritable(flagged, requirements) {
		t.Fatalf("zone = %+v, expected a recorded flag that is not writable", flagged)
	}
	f.requireError(writer.PrepareWrite(t.Context(), id, requirements), nil)
	if !writer.IsWritable(flagged, requirements) || f.getLowestShardVersion() < flagged.FlagVersion || f.readState().PublishedVersion < flagged.FlagVersion {
		t.Fatalf("flag of version %d is not published and recorded as such", flagged.FlagVersion)
	}
}

func TestSOAChangeBreaksTheLock(t *testing.T) {
	f := newFixture(t)
	controller, writer, name := f.startProcess(), f.startProcess(), f.parseName("example.")
	f.requireError(f.createZone(writer, "example.", false), nil)
	id, requirements := writer.GetState().FindZone(name).ID, &catalog.WriteRequirements{ChangesSOA: true}
	f.requireError(writer.PrepareWrite(t.Context(), id, requirements), nil)
	f.requireError(controller.CacheSOA(t.Context(), id, func(ctx context.Context) (zone.SOA, error) {
		if f.getLowestShardVersion() <= writer.GetState().Version {
			t.Error("the SOA is read before the writer's State is fenced")
		}
		return *makeSOA(1), writer.PrepareWrite(ctx, id, requirements)
	}), catalog.ErrConflict)
	f.requireError(controller.CacheSOA(t.Context(), id, func(context.Context) (zone.SOA, error) { return *makeSOA(2), nil }), nil)
	if cached := f.readState().FindZone(name); cached.SOA.GetSerial(0) != 2 || controller.IsWritable(cached, requirements) {
		t.Errorf("zone = %+v, expected serial 2 and no permission to change the SOA", cached)
	}
}

func TestPinOutlastsASlowMetadataGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		exporter := f.startProcess()
		f.requireError(f.createZone(exporter, "example.", false), nil)
		exporter.store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind == kv.WriteEvaluate {
				time.Sleep(3 * time.Second)
			}
			return kvtest.NoFault
		}
		_, _, err := exporter.PinZone(t.Context(), f.parseName("example."))
		f.requireError(err, nil)
	})
}

func TestPinRestartsIfTheBarrierExpires(t *testing.T) {
	f := newFixture(t)
	exporter, writer, name := f.startProcess(), f.startProcess(), f.parseName("example.")
	f.requireError(f.createZone(writer, "example.", false), nil)
	var expiredPin kv.PinID
	exporter.store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Kind == kv.WritePin && expiredPin == 0 {
			_, err := writer.Refresh(t.Context())
			f.requireError(errors.Join(err, writer.AbortExpired(t.Context())), nil)
			expiredPin, f.now = write.Pin, f.now.Add(time.Minute)
			f.requireError(writer.WaitForBarriers(t.Context(), f.readState().FindZone(name)), nil)
		}
		return kvtest.NoFault
	}
	_, pin, err := exporter.PinZone(t.Context(), name)
	f.requireError(err, nil)
	if barriers := f.readState().FindZone(name).Barriers; pin == expiredPin || len(barriers) != 0 {
		t.Errorf("pin %d with barriers %v, expected a second pin and no barrier", pin, barriers)
	}
}

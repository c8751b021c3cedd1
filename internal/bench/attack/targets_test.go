package attack

import (
	"slices"
	"strings"
	"testing"

	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/kv"
)

var testPlacement = placement{
	serverCount: 10,
	groups:      [][kv.GroupSize]kv.ServerID{{1, 2, 3, 4, 5}, {6, 7, 8, 9, 10}, {1, 7, 3, 9, 5}},
	hotShards:   []kv.ShardID{2, 1},
	leadCounts:  map[kv.ServerID]int{1: 4, 3: 3, 5: 2, 8: 1},
}

func TestChooseTargets(t *testing.T) {
	for _, test := range []struct {
		targets           Selection
		groupLimit, round int
		expected          []kv.ServerID
	}{
		{Domains, 2, 0, []kv.ServerID{1, 2, 6, 7}},
		{Domains, 2, 2, []kv.ServerID{1, 5, 6, 10}},
		{Leaders, 2, 0, []kv.ServerID{1, 3, 8}},
		{Holders, 5, 0, []kv.ServerID{1, 3, 5, 7, 9}},
	} {
		options := NewOptions()
		options.Targets, options.GroupLimit = test.targets, test.groupLimit
		if actual := chooseTargets(&options, testPlacement, test.round); !slices.Equal(actual, test.expected) {
			t.Errorf("%s in round %d = %v, expected %v", test.targets, test.round, actual, test.expected)
		}
	}
}

func TestChooseTargetsInACell(t *testing.T) {
	cell := placement{
		precedingCount: 10, serverCount: 10, hotShards: []kv.ShardID{2},
		groups: [][kv.GroupSize]kv.ServerID{{}, {11, 12, 13, 14, 15}, {16, 17, 18, 19, 20}},
	}
	options := NewOptions()
	options.GroupLimit, options.RandomPercent = kv.GroupSize, 100
	for selection, expected := range map[Selection][]kv.ServerID{
		Domains: {11, 12, 16, 17}, Holders: {16, 17, 18, 19, 20}, Random: {11, 12, 13, 14, 15, 16, 17, 18, 19, 20}, Leaders: nil,
	} {
		options.Targets = selection
		if actual := chooseTargets(&options, cell, 0); !slices.Equal(actual, expected) {
			t.Errorf("%s = %v, expected %v", selection, actual, expected)
		}
	}
}

func TestInvalidOptionsForCellsAreRejected(t *testing.T) {
	for expected, edit := range map[string]func(*Options){
		"needs --cells":      func(o *Options) { o.Cluster.CellCount, o.Scope = 0, CellsOnly },
		"multiple of 5":      func(o *Options) { o.Cluster.NodeCount = 7 },
		"excludes":           func(o *Options) { o.Cluster.GatewayCount = 1 },
		"needs --scope core": func(o *Options) { o.Kind = SlowDisk },
	} {
		options := NewOptions()
		options.Cluster.CellCount = 1
		edit(&options)
		if err := options.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one with %q", err, expected)
		}
	}
}

func TestHoldersLeaveEveryGroupAQuorum(t *testing.T) {
	options := NewOptions()
	options.Targets = Holders
	for round := range 100 {
		targets := chooseTargets(&options, testPlacement, round)
		for shard, group := range testPlacement.groups {
			if count := report.CountMembers(group, targets); count > 2 || shard == 2 && count != 2 {
				t.Fatalf("targets %v include %d members of shard %d", targets, count, shard)
			}
		}
	}
}

func TestRandomSelectionRoundsUp(t *testing.T) {
	options := NewOptions()
	options.Targets = Random
	if actual := chooseTargets(&options, placement{serverCount: 50}, 0); len(slices.Compact(actual)) != 3 {
		t.Errorf("5%% of 50 servers = %v, expected 3 distinct servers", actual)
	}
}

func TestCorePlanUsesEachCoreOnce(t *testing.T) {
	var available []int
	for core := range 64 {
		available = append(available, core)
		plan, err := planCores(available, 0, true)
		parts := append(plan.domains[:], plan.gateways, plan.flood, plan.load)
		if len(available) < 8 {
			if err != nil || len(slices.Concat(parts...)) > 0 {
				t.Errorf("plan for %d cores = %v, %v, expected the zero plan", len(available), plan, err)
			}
		} else if !slices.Equal(slices.Concat(parts...), available) || slices.ContainsFunc(parts, func(part []int) bool { return len(part) == 0 }) {
			t.Errorf("plan for %d cores = %v, expected a partition into non-empty sets", len(available), plan)
		}
	}
}

func TestRunRefusesToStartOutsideItsNamespaces(t *testing.T) {
	if _, err := Run(t.Context(), NewOptions()); err == nil || !strings.Contains(err.Error(), "namespaces") {
		t.Errorf("error = %v, expected one about namespaces", err)
	}
}

func TestMovingAttackVisitsEachCellInTurn(t *testing.T) {
	options := NewOptions()
	options.Cluster.CellCount, options.TargetCells = 3, []int{2}
	for round, expectedIndex := range []int{1, 2, 0, 1} {
		for index := range options.Cluster.CellCount {
			if actual := isTargetCell(&options, index, round); actual != (index == expectedIndex) {
				t.Errorf("isTargetCell of index %d in round %d = %v, expected only index %d", index, round, actual, expectedIndex)
			}
		}
	}
}

// Package scenario holds scripted interleavings of the simulator as tests. Each shows why one rule
// of the protocol is needed: it passes on the production code, and fails when the rule is removed.
//
// The members of the shard are A, its first leader, to E. F is a spare server in the domain of E.
// The members of a cell are P to T. R has the slot of A, and Q that of B.
//
// TestRemovingEachRuleFailsItsScenario removes each rule with `go test -overlay`. The patches are in rules_test.go and cell_rules_test.go.
// If a refactoring moves the text that a patch matches, the test fails and names the patch to update. No check fails without the catalog
// floor that precedes a purge.
//
// TestWriteHole crashes all servers at each disk step of an update, a reduction, a rebuild and a move. It checks the disks against the loss
// of every pair of members, then empties one pair and rebuilds it. TestInterruptedRecoveryFinishes interrupts the recovery of a shard after
// each of its calls.
//
//	SIM_TRACE=1 go test -run 'TestWriteBack$' -v                 # trace a scenario
//	go test -run WriteHole -all-pairs                            # empty every pair at every step
//	go test -run InterruptedRecovery -recovery-seeds 1000        # add further faults
//	go test -run RandomSeeds -search-seeds 1000 -v -timeout 1h   # find the first seed that detects each mutation
package scenario

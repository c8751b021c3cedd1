// Package concurrent tests the code that starts goroutines, on the simulator's servers and under its random faults: admission and
// joint transactions, the rebuild of `zone sign`, and the background services.
//
// That code runs in a testing/synctest bubble, whose clock follows the virtual time of the world. A seed fixes the cluster and the
// kinds of faults, but the Go runtime orders the goroutines of one instant, so two runs of a seed can differ.
//
// The clients send transactions and updates with an SOA prerequisite, while an administrator signs, rebuilds and unsigns the zone. Every
// transfer must hold the acknowledged updates and valid signatures. Finally two failure domains get a lasting fault, one of them where the
// sequencer runs, and updates, serials, transfers and renewals must continue. A failed seed prints its events.
//
//	go test ./internal/testing/sim/concurrent -seed 1 -seeds 1000 -timeout 1h
package concurrent

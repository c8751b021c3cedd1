// Package concurrent tests the code that starts goroutines, on the simulator's servers and under its random faults: admission and
// joint transactions, the rebuild of `zone sign`, and the background services.
//
// That code runs in a testing/synctest bubble, whose clock follows the virtual time of the world. A seed fixes the cluster and the
// kinds of faults, but the Go runtime orders the goroutines of one instant, so two runs of a seed can differ.
package concurrent

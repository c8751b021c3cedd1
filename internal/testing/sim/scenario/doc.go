// Package scenario holds scripted interleavings of the simulator as tests. Each shows why one rule
// of the protocol is needed: it passes on the production code, and fails when the rule is removed.
//
// The members of the shard are A, its first leader, to E. F is a spare server in the domain of E.
// The members of a cell are P to T. R has the slot of A, and Q that of B.
package scenario

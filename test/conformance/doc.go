// Package conformance compares stripedns with the recorded behaviour of BIND, Knot DNS and NSD.
//
// The cases are read from ../shared/conformance beside the repository, or from the directory in
// STRIPEDNS_CONFORMANCE. Without them, only the cases in testdata run.
package conformance

// Command schedule runs every test and linter of the module, each as a job with cores to spare. It runs in the directory of
// go.mod, and uses the cores of its CPU affinity mask.
//
// The name of a job starts with its kind:
//
//	lint/        gofmt, go vet, golangci-lint, and the comparison of the lists of known bugs
//	unit/, sim/  one package that starts no cluster
//	cluster/     one test of a package that starts clusters, with its data in /dev/shm and syncs of 1 ms
//	cells/       the fault suite again, with a cell
//	disk/        one test of test/storage or test/writes, with the unchanged binary and its data in TMPDIR
//	race/        the unit packages with the race detector, and test/clients against servers that are built with it
//	threads/     some cluster tests again, with the threads that a server gets on 32 cores
//	sync-*/      the tests that need the most syncs in a row, with slow syncs; STRIPEDNS_TEST_SYNC_DELAY does that for `go test`
//	fuzz/        one fuzz target, briefly; `make fuzz FUZZ_TIME=5m` runs each for longer
//	known-bug/   the tests of one open bug, which are expected to fail
//
// The scheduler finds the tests by itself, and starts the longest jobs first. estimates.tsv gives each job its cores and its expected
// duration, and has defaults for new ones. Each run writes the measured durations and CPU times to bin/test/profile.tsv. Give a cluster at
// least 2 cores, and a third more than it uses on average. One that mostly waits can be a light job (dispatch.go), and those share a pool of cores.
// bin/test/logs keeps the logs of the jobs, and those of the servers of a failed test.
package main

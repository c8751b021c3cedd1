.PHONY: build test test-quick test-race test-slow-disk test-known-bugs fuzz lint check release verify-release clean

build:
	go build -o bin/stripedns ./cmd/stripedns

# The packages whose tests start clusters of processes.
cluster_pattern = /(test/|internal/bench/(attack|demo))

# Clusters follow the real clock, so they start after the simulator, which uses every core.
# The timeout is for 2 cores, where a package may first wait for all others to end.
test:
	go test -timeout 60m $$(go list ./... | grep -Ev '$(cluster_pattern)')
	go test -timeout 3h $$(go list ./... | grep -E '$(cluster_pattern)')
	@test -d "$${STRIPEDNS_CONFORMANCE:-../shared/conformance}" || echo "The external conformance cases are absent, and were skipped."

# The packages whose tests start no cluster of processes and run no simulator seeds.
unit_packages = $$(go list ./... | grep -Ev '$(cluster_pattern)|/internal/testing/sim$$')

test-quick:
	go test $(unit_packages)

# The unit tests, and then real processes that are built with the race detector. A report in the log of a process fails its test.
test-race:
	go test -race -timeout 30m $$(echo $(unit_packages) | tr ' ' '\n' | grep -v /testing/sim)
	go build -race -o bin/stripedns-race ./cmd/stripedns
	STRIPEDNS_BINARY=$(CURDIR)/bin/stripedns-race go test -count 1 -timeout 30m ./test/clients

# The tests that need the most syncs in a row, with syncs of 80 ms. Syncs of 300 ms make updates as slow as on an overloaded machine.
test-slow-disk:
	STRIPEDNS_TEST_SYNC_DELAY=80ms go test -count 1 -timeout 30m ./test/dnssec ./test/fault \
		-run 'SignedZoneStaysValid|RebuildKeepsConcurrentUpdates|OverdueSignatures|SignaturesAreRenewed|ContendedUpdates'
	STRIPEDNS_TEST_SYNC_DELAY=300ms go test -count 1 -timeout 30m ./test/fault -run '^Test(SignedZone|Upgrade)DuringFaults$$'

# The tests of the README's known issues, which are expected to fail. They need root.
test-known-bugs: build
	test/knownbugs/run bin/stripedns

# Runs each fuzz target for FUZZ_TIME, a duration or a number of inputs.
FUZZ_TIME = 2000x
fuzz:
	git grep -Eo '^func Fuzz\w*' -- '*_test.go' | sed -E 's#^(.*)/[^/]*:func (.*)#./\1 -fuzz=^\2$$#' | \
		xargs -L 1 -P $$((($$(nproc) + 3) / 4)) sh -c 'go test "$$@" -run=^$$ -parallel=2 -fuzztime=$(FUZZ_TIME)' sh

# The linter's cache holds absolute paths. Shared with another checkout, it would look for nolint directives in that checkout's files.
lint: export GOLANGCI_LINT_CACHE = $(CURDIR)/bin/lint-cache
lint:
	@unformatted="$$(gofmt -l .)"; test -z "$$unformatted" || { echo "gofmt would change: $$unformatted"; exit 1; }
	go build ./...
	go vet -tags knownbugs ./...
	golangci-lint run ./...

# What CI runs.
check: lint test test-slow-disk test-race fuzz test-known-bugs

# Writes a static binary and a Debian package to dist/.
release:
	packaging/release

verify-release:
	packaging/verify

clean:
	rm -rf bin dist

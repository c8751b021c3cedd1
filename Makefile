.PHONY: build test test-quick fuzz lint release verify-release clean

build:
	go build -o bin/stripedns ./cmd/stripedns

# Every linter and test, as in CI. RUN is a regular expression that selects jobs by name.
test:
	go run ./test/schedule -run '$(value RUN)'

# The packages whose tests start no cluster of processes and run no simulator seeds.
test-quick:
	go run ./test/schedule -run ^unit/

# Runs each fuzz target for FUZZ_TIME, a duration or a number of inputs.
FUZZ_TIME = 30s
fuzz:
	go run ./test/schedule -run ^fuzz/ -fuzz-time $(FUZZ_TIME)

lint:
	go run ./test/schedule -run ^lint/

# Writes a static binary and a Debian package to dist/.
release:
	packaging/release

verify-release:
	packaging/verify

clean:
	rm -rf bin dist

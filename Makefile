.PHONY: build test lint check release verify-release clean

build:
	go build -o bin/stripedns ./cmd/stripedns

# The fault suite takes most of the default timeout on 2 cores.
# One package at a time: the clusters of several would compete for the cores, and time out.
test:
	go test -p 1 -timeout 30m ./...

lint:
	@unformatted="$$(gofmt -l .)"; test -z "$$unformatted" || { echo "gofmt would change: $$unformatted"; exit 1; }
	go build ./...
	go vet ./...
	golangci-lint run ./...

# What CI runs.
check: lint test

# Writes a static binary and a Debian package to dist/.
release:
	packaging/release

verify-release:
	packaging/verify

clean:
	rm -rf bin dist

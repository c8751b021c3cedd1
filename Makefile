.PHONY: build test lint check release verify-release clean

build:
	go build -o bin/stripedns ./cmd/stripedns

test:
	go test ./...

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

version: "2"

run:
  tests: true
  build-tags:
    - knownbugs
    - promises
  timeout: 10m
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - dupl
    - errname
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          deny:
            - {pkg: github.com/stripedns/stripedns/internal/kv, desc: base is the lowest layer}
            - {pkg: github.com/stripedns/stripedns/internal/peer/, desc: base is the lowest layer}
            - {pkg: github.com/stripedns/stripedns/internal/catalog, desc: base is the lowest layer}
            - {pkg: github.com/stripedns/stripedns/internal/dns/, desc: base is the lowest layer}
            - {pkg: github.com/stripedns/stripedns/internal/config, desc: base is the lowest layer}
            - {pkg: github.com/stripedns/stripedns/internal/httpapi, desc: base is the lowest layer}
            - {pkg: github.com/stripedns/stripedns/internal/ops/, desc: base is the lowest layer}
            - {pkg: github.com/stripedns/stripedns/internal/daemon, desc: base is the lowest layer}
        peer:
          files: ["**/internal/peer/**", "!$test"]
          deny:
            - {pkg: github.com/stripedns/stripedns/internal/kv/, desc: peer uses only base and the types of kv}
            - {pkg: github.com/stripedns/stripedns/internal/catalog, desc: peer uses only base and the types of kv}
            - {pkg: github.com/stripedns/stripedns/internal/dns/, desc: peer uses only base and the types of kv}
            - {pkg: github.com/stripedns/stripedns/internal/config, desc: peer uses only base and the types of kv}
            - {pkg: github.com/stripedns/stripedns/internal/httpapi, desc: peer uses only base and the types of kv}
            - {pkg: github.com/stripedns/stripedns/internal/ops/, desc: peer uses only base and the types of kv}
            - {pkg: github.com/stripedns/stripedns/internal/daemon, desc: peer uses only base and the types of kv}
        kv:
          files: ["**/internal/kv/**", "!$test"]
          deny:
            - {pkg: github.com/stripedns/stripedns/internal/catalog, desc: kv sees the catalog only as a kvclient.Topology}
            - {pkg: github.com/stripedns/stripedns/internal/dns/, desc: kv knows nothing of DNS}
            - {pkg: github.com/stripedns/stripedns/internal/config, desc: kv knows nothing of DNS}
            - {pkg: github.com/stripedns/stripedns/internal/httpapi, desc: kv knows nothing of DNS}
            - {pkg: github.com/stripedns/stripedns/internal/ops/, desc: kv knows nothing of DNS}
            - {pkg: github.com/stripedns/stripedns/internal/daemon, desc: kv knows nothing of DNS}
        catalog-and-dns:
          files: ["**/internal/catalog/**", "**/internal/dns/**", "!$test"]
          deny:
            - {pkg: github.com/stripedns/stripedns/internal/httpapi, desc: this layer lies above}
            - {pkg: github.com/stripedns/stripedns/internal/ops/, desc: this layer lies above}
            - {pkg: github.com/stripedns/stripedns/internal/daemon, desc: this layer lies above}
        bench:
          files: ["**/internal/**", "**/client/**", "!**/internal/bench/**", "!$test"]
          deny:
            - {pkg: github.com/stripedns/stripedns/internal/bench, desc: only commands import bench}
    forbidigo:
      forbid:
        - pattern: ^(net\.(Dial|DialTCP|DialTimeout|Dialer|Listen|ListenConfig|ListenTCP)|tls\.(Dial|DialWithDialer|Listen))$
          msg: use tcp.NewDialer or tcp.Listen, whose connections survive a path with a smaller MTU
        - pattern: ^kv\.Format[123]$
          msg: every process writes at least kv.MinFormat, and only a file named legacy.go tells the earlier formats apart
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    rules:
      - {linters: [forbidigo], path: '/legacy\.go$', text: MinFormat}
      # The client and the benchmarks connect only to stripedns, whose ports limit the segments of both directions.
      - {linters: [forbidigo], path: '_test\.go$|^(benchmarks|client|experiments|test|internal/(bench|testing|base/(tcp|udp)))/'}

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

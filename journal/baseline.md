# The baseline

The tag `baseline` is commit 426122a, the first that served, updated and restarted a real cluster. Later versions are compared with
it by passing its binary to `benchmarks/knot.sh`.

Three alternating runs: 5 servers on 5 cores, 2 M names, 4 s per measurement, Knot DNS 3.2.6, on a 32-core AMD EPYC guest with other
work on other cores.

| Measure | `baseline` | Knot |
| --- | --- | --- |
| Lookups per CPU-second, Zipf | 60,430; 59,672; 62,928 | 102,256; 81,354; 86,863 |
| As a ratio | 0.59; 0.73; 0.72 | 1 |
| The same, uniform | 0.66; 0.80; 0.73 | 1 |
| The same, Zipf with 2 domains killed | 0.60; 0.69; 0.69 | |
| p99 at 1,000 lookups/s, ms | 0.88; 1.82; 1.15 | 0.48; 0.58; 0.40 |
| PSS per name after the import, bytes | 978; 804; 798 | 375 |
| Import or load, s | 49; 23; 23 | 18; 17; 18 |

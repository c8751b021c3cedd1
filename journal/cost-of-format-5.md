# What the fixes of format 5 cost the main job

The fixes add notes to the journal, a record and a write to transactions, probes between the core and the cells, and a list of deletions. This compares f74660f3 with 48ef89d7, alternately on an otherwise idle
virtual machine with 32 cores:

    stripedns bench attack --attack pause --nodes 10 --cells 2 --names 300000 --capacity 80000 --update-rate 3000 --before 8s --duration 12s --after 10s

That is the registry workload with 36,000 lookups and 3,000 updates a second, and two failure domains paused and resumed. No answer was wrong, and no lookup at a running server failed.

| Three runs each | f74660f3 | 48ef89d7 |
| --- | --- | --- |
| CPU time of all servers, s | 227; 240; 211 | 227; 235; 204 |
| Lookup p99, ms | 15.1; 16.1; 6.7 | 10.8; 15.4; 6.0 |
| In the worst second | 37; 27; 17 | 21; 32; 12 |
| Update p99, ms | 88; 117; 74 | 76; 115; 70 |
| Updates acknowledged, % | 99.998; 100; 100 | 99.999; 99.998; 100 |
| Seconds for which the virtual CPUs waited for the host | 39; 38; 0.2 | 19; 29; 0.1 |

The differences lie within the spread of the runs. The peak rate of updates, a zone that is not colocated, and the full size were not measured.

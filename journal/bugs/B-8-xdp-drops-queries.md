# B-8: AF_XDP dropped every query while the process was ready

**How it showed.** On a bond, and in a time namespace, no UDP query was answered. A frame for another machine's link address was answered.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| The kernel runs the program of a bond on its members, and a socket discards the frames of any device but its own. | A bond stands for its members. The program also passes a frame of another device to the kernel, which covers other drivers that copy a program. |
| The program records the kernel's clock, and the process compared that with the clock of its namespace. Every query seemed an hour old. | The process subtracts the offset in `/proc/self/timens_offsets`. |
| The program did not look at the destination's link address. | It passes a frame for another address to the kernel, which knows whether a macvlan or a bridge has that. |
| A query that was lost between the program and the socket reached no counter. | The program counts its redirections. `/readyz` fails from a second after one until any frame arrives. |

**Not chosen.** A query from the process to its own address would pass neither the device nor the program, and would fail for an anycast address that is not yet assigned.

**Tests.** `TestClientsAreAnsweredThroughXDP`, `TestBondStandsForItsMembers` and `TestRedirectedQueriesThatNeverArriveEndTheReadiness`.

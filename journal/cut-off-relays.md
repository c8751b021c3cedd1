# Cut-off relays, and the tail across sites

Two faults of the tail latency lay in the same rules: when a read stops waiting, and whom it asks then.

**Method.** The *model* is `readclient/fleet_model_test.go`: real Readers in virtual time. *Processes* are 20 servers and a gateway on 6 cores of
one machine, in a network namespace. nftables cut the peer datagrams or passed them to a program that delayed them. The five sites have round trips of
25 to 70 ms, as in `modelSites`. Each figure is one run.

## A relay that is cut off

A relay that lacked one reply said "pending", and the front end then waited 400 ms. That protects an overloaded third member from the hedges of a whole
fleet. But a relay in a minority of two domains also lacks exactly one reply, and its notices made it look healthy.

| Option | Judgement |
| --- | --- |
| A shorter wait after the notice (not built) | A member with a queue of 300 ms would get every hedge again. |
| The front end tracks each server's health as a relay, with relayed probes (not built) | It needs a second health record for each server and domain, and cannot tell the two causes apart either. |
| The relay says which cause applies | Chosen. Only the relay sees the difference: an overloaded member keeps answering older requests, and an unreachable one answers nothing. |

The notice is the existing status "unavailable", so front ends of format 2 understand it. A relay that knows itself cut off sends it at once. Trying that relay
again then costs one round trip inside the domain, so the front end needs no new state.

Each cell is p99 and the worst second in ms, for 5 s at 10,000 lookups/s through the gateway, with the cut after 1.5 s.

| Processes | a6faf98 | After |
| --- | --- | --- |
| Two domains cut off, uniform names | 418; 819 | 14; 88 |
| One domain cut off, one name | 410; 410 | 2; 3 |
| Two domains cut off, one name | 1.3% failed | 98; 129 |

Across sites the model's first second still has a p99 of 194 to 324 ms, against 246 to 884 before, and 66 to 83 ms after that. The gateway must first wait
for the relay's verdict, and then cross the sites itself.

## Two sites paused

A fleet had a p99 of 164 ms with two sites paused, although the farthest member was 70 ms away.

**The wrong guess** was that needing three replies out of three lengthens the tail for good. In the model with stalling servers, the paused steady state had a
p99 of 99 ms, and its first second 234 ms. A relay asked its two nearest partners, waited for twice their round trip, and only then asked the far ones. About
a seventh of a second's lookups took that path, which is more than 1% of a step of 12 s.

| Change | Effect in the model, 120 servers |
| --- | --- |
| Across sites a member asks all four others at once, with a hedge delay that is shorter by half the distance. The two were not measured apart. | First second 234 to 98 ms, healthy p99 76 to 71 ms. Datagrams per lookup rose from 1.77 to 1.93, because partners share them. |
| Those reads record a silent member as a timeout, although they succeed without it. | The registry workload's first second fell from 201 to 116 ms. Direct reads of other groups had not known that the domains were down. |
| The distance is the shortest round of the last second or two, and not the lowest mean ever. | A delay that begins after the start of the process now counts. |
| The distance comes from whole rounds, and not from the last response. | A hedge to the member at the own site had looked like a distance of 3 ms, and turned the rule off for two seconds. |

| Processes, 30,000 plain lookups/s; p99 and the worst second in ms | a6faf98 | After |
| --- | --- | --- |
| Healthy | 54; 54 | 47; 50 |
| Two sites paused after 2 s of 8 | 160; 238 | 76; 76 |

A front end that is not a member still asks three. A standing queue looks like distance, and its five unshared requests would add to that queue.

**What remains.** A datagram that is lost between a front end and its relay, or while only three sites work, costs a timeout and a second round trip.
With 0.3% of all datagrams lost, the model's registry p99 is about 180 ms healthy and 230 ms with two sites paused. Only sending each datagram twice would hide that.

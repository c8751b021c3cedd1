# Overload and floods on the DNS port

**Its flood detector is superseded by [flood-admission](flood-admission.md).**

## The flooded port starved the peer port

Setup: server 1 alone on one core with `GOMAXPROCS=1`, servers 4 and 5 killed so that every lookup
needs server 1, 700,000 random subdomains a second at its DNS port, and 5,000 lookups a second
through server 2. One run of 5 s each, on a shared machine.

| Listener | p99 through server 2 | p99.9 |
| --- | --- | --- |
| Blocks only after 256 started lookups | 20.5 ms | 35.8 ms |
| The same with `GOMAXPROCS=2` on that core | 6.5 ms | 8.7 ms |
| Waits for its own eventfd every 0.5 ms | 1.8 ms | 3.9 ms |

The wrong guess was that back-pressure from the lane would suffice. Shed queries start no lookup, so
the listener never blocked, and the Go runtime polls the network only when nothing is runnable or
every 10 ms. `runtime.Gosched` leaves the caller runnable. A short sleep either expires before the poll
or is rounded up to 1 ms when idle. Neither was measured; both follow from the scheduler's source.
Package `yield` costs one write and one poll.

A flood of TCP connections gave a p99 of 16 to 41 ms in that setup. Closing connections was the
largest item in the profile, so closes now pass through the yielder too. Two runs then gave 5.6 and
7.8 ms, but the flood reached lower rates in them, so the gain is not established. One goroutine per
connection still puts thousands of wake-ups ahead of the peer port. An epoll set of its own for TCP
would bound that, and is not built.

## Who drops the excess

Reading a query only to drop it costs about 1.3 us, against 10 us for an answer. Dropping two queries
per answer would leave 79% of the goodput. So the socket buffer is small enough (about 2,500 queries)
for the kernel to drop most of the excess, and the age limit of 100 ms is the fallback for a slow
worker. That limit applies only while requests are being lost, so a short stall drops nothing.

Five servers on one core, offered 3 times their capacity for 3 s, then 45%: in four runs the goodput of
each second was 88% to 155% of the closed-loop capacity measured just before, except in one run with
72% to 82%. That capacity itself varied from 79,000 to 113,000 a second with the machine's other
work, so the figures cannot separate the two effects. About 90% of the drops were the kernel's. Losses
ended within the first second after the overload. In the next second p99 was 5, 30, 74 and 78 ms. A
fifth, longer run had 2.9 ms there and 35 to 46 ms two seconds later, which fits the release of
memory that follows a burst, and not a queue that drains.

## Random subdomains

A fixed budget cannot be a default, because the capacity is unknown. The budget starts when a worker
loses requests and most of its answers are for names that do not exist. A table of 65,536 tags lets
names that existed recently pass. In the setup above, server 1 passed on about 15,000 lookups in
5 s, where a flood of one existing name, which no budget stops, made it start 455,000. (Those share
their reads.)

The first version had a stable wrong state, found by review. One stall under legitimate traffic of
mostly nonexistent names started the budget, the capacity that it then measured was the offered rate,
and so the flood never seemed to end. Now a flood needs two overloaded intervals, and the budget is
lifted for 0.1 s every 2 s unless requests are still lost. That raised the lookups passed on from
15,000 to 36,000 at 800,000 queries a second, and to 63,000 at 300,000, and p99 through server 2 to
4.0 and 5.5 ms.

## Rate limiting

Dropping limited responses lengthens the window for cache poisoning, and one large resolver network
can ask for hundreds of nonexistent names a second. So the default is 1,000 a second, and every
limited response is sent empty with TC, which is no larger than the query and its cookie.

## A larger socket buffer

2,500 queries were 34 ms at a survivor's rate with two servers out, and a rebuild delayed them by that much. Three alternating runs
of `rebuild.sh` (50,000 names, 5 servers on 6 shared cores): with 1 MiB, 6 of the 9 rebuilds lost 0.06% to 1.7% of the lookups; with
3 MiB none lost any, and the worst p99 was 84 ms. Goodput at 3 times capacity was 81% to 119% before and 93% to 110% after.

# Reports, sites and changes of many servers

A trial as a registry's operator found that the product could not produce the monthly report, explain a slow site, or retire one in fewer than 240 commands.

## Counters

Specification 3 of ICANN's Registry Agreement asks for the queries received and responded, over UDP and over TCP, for each TLD and calendar month in UTC.
Specification 10 allows 500 ms and 1,500 ms for 95% of them, and counts five times that as unanswered. Those are the bounds, beside the promised 200 ms.

- The counters of a zone were keyed by its ID, which a replacement changes. They are now keyed by its name. A worker resolves the name at the zone's first query
  after a scrape, because the ID can be dead at the next scrape.
- The 50 busiest zones had a label, and lost their counter with it. A back end with 200 TLDs could not have reported the quiet ones, so top-level zones now keep theirs.
  Any other zone continues from its last value if its label returns.
- The 42 buckets of the general histogram for each zone and transport would be 88 series for each zone and process. The five bounds take 16.
- PromQL has no range of one calendar month. `increase(x[31d])` is no month, and would read every series of 600 servers. The rules sum the fleet each minute,
  put the month in a label, and add those samples. A minute at the turn of the month is smeared over five.
- Subtracting the sample of a minute ago would also count the increase that creates a series. But a new Prometheus would then count each process's whole
  lifetime. The rules use `rate`, and the usual series exist from 0.

Counting a lookup by zone, type, transport, family, RCODE and latency takes 15 to 24 ns and no allocation (`BenchmarkZoneCounters`, on a busy machine).

## Pings between sites

The round trips of the Raft layer travel over TCP, which hides a loss, and cells have none. The pings reuse the probes for the path MTU, which every peer port echoes.
Cells of different realms share no datagram secret, and no traffic either, so each site pings only itself and the core's sites.

A dead server would look like 8% loss at a site of 12, and for a minute after its return. The status therefore ignores the pings to a server that does not
answer the poll, or that was not running at the time. A late echo counts as an answer, so a paused server is no loss either. The warning needs a loss in
each third of the minute, and so takes at least 40 s.

`benchmarks/fleet_operations.sh` drops 15% of the datagrams to one cell's peer ports. It ran three times with a core of 60 and 18 cells of 30, on 32 cores, with 50,000 names and no load.
After 45 s, which is less than the window, the status named that cell with 10% to 13%. `status` took 0.7 s, `cert list` 0.8 to 1.0 s, the labels of 600 servers 0.6 to 0.8 s,
the drain of two cells 3.8 to 5.0 s, and that of half a domain 5.6 to 5.9 s.

## Draining a domain

A group has one member in each domain, so an empty domain would leave every group at four. A drain that only withdraws `/readyz` was the other candidate,
but stopping a process already does that. What took 240 commands was the move of a domain to another site, so that is what `domain drain` does. The servers'
sites tell the old ones from the new. One catalog command holds the whole change.

A gateway's file names its domain, and a rename would have stopped it at its next start. The catalog keeps the former names.

## Transfer servers

| Option | Result |
| --- | --- |
| Run the follower and the zone monitor on the chosen servers | Their failover rests on the metadata group, which moves by itself. It would have needed a second election. |
| Keep the metadata group on the chosen servers | An evacuation must be free to move it. |
| Have a chosen server dial, and relay the bytes by RPC | Built. TSIG and TLS stay in the service, and the relay dials only addresses that the catalog lists. |

NOTIFY could already be delegated, and only needed another list of senders.

## Acting from the dashboard

A browser repeats the password of the page for any site's request, so no route that changes something accepts it. The page asks for a second token and sends it in a header.
An unrestricted token of the last release can change zones only. Giving it drains would have widened what every registration system may do, so `--operator` is a new kind.
Removals and revocations stay on the command line, because they destroy trust and edit `cluster.json`.

# N576: a zone was created through a cell, and the response was 502

**Found by** three testers: of the connectors, of the limits, and the one who recorded histories.

**How it showed.** `POST /zones` with 100,000 records got the text of a refusal, and the zone was served.

**Cause.** The response repeats the RRsets, and the core replaced any forwarded response above 8 MiB by an error.

**Fix.** The cell [reads a response in parts](../forwarding-through-a-cell.md), without a limit. A lost response gets 503, and so does the 502 of a core that is not yet upgraded.

**Cost.** One round trip for each 512 KiB.

**Test.** `TestEveryRouteGivesTheSameResultThroughACell`, which fails if a forwarded route has no case.

# N274: serials starved a change of the key records, and no signature was renewed meanwhile

**Found by** the project's CI: with syncs of 80 ms, `TestSignedZoneStaysValid` once transferred expired signatures, whose validity was 20 s.

**How it showed.** Ten traced clusters shared four cores, and each lost the server of its key maintainer. Two of them failed in the same way. In the traces, the first step
of a pass, the renewal of the apex, failed up to ten times in a row and took up to 8 s. The agreed clock had no part in it.

**Cause.** A rollover step changes the key records, which needs a swap of the whole apex stripe. A failed swap released its locks, and the sequencer's next serial, which had
waited for them, was then in flight while the maintainer read the apex again. In a zone with constant updates, this could repeat until the renewal's timeout of 30 s.
The scan for due signatures follows the apex, so it waited too.

**Fix.** The swap of a single name keeps its locks after a conflict, as a signed update does. The second attempt reads under them and replaces them, so no serial comes between.

**Cost.** After such a conflict, the apex is locked for two more rounds of writes. At format 2, the renewal of a single name is always a transaction.

**The remaining pause.** A signature is due with 12 of its 20 s left. In the same load, the longest pause had these parts: 4 s since the start of the last pass, 2.5 s for the move
of the services, 2.4 s until the killed server's lock of the apex had timed out, and 2.2 s for the apex, the scan, the renewal and the serial. It left 1 s. None of these parts grows
with the validity, except the scan interval. Ten of ten runs passed, five of them with the kill forced during the swap.

**Test.** `TestKeyRecordsChangeBesideConstantSerials`.

# N6: an outdated `if_version` passed at the apex

**Found by** three independent checks: of the recorded history, of the clients and of the DNS layer.

**How it showed.** The apex went from A to B and back to A within about 100 ms. A later `PATCH` with the version of B got 204.

**Cause.** A new serial keeps the conditions on the apex valid, by recording the version of the last real change. The sequencer recorded
the version that it had read, and its swap compared only the value.

**Fix.** From format 3 on the leader raises the serial as an operation, and records its own present version. That was already built. It was
verified by reading and with the three original reproductions, and a test was added, which fails with the swap. The swap, which
serves until `stripedns cluster upgrade`, was fixed with [N201](N201-serial-revives-a-condition.md).

**Cost.** None.

**Test.** `TestNewSerialDoesNotReviveAnOutdatedVersionOfTheApex`.

# N232: a withdrawal from a machine whose clock was ahead did not replace the datagram secret

**Found by** the independent check of the core, which gave single processes a wrong wall clock. After one `node remove` with a clock that was 1 hour ahead, the
secret was not replaced, nor after a later withdrawal with a right clock.

**Cause.** The withdrawal stored the command's time in `ChangedAt`, which never falls. The controller waited until its own clock had passed it.

**Fix.** `ChangedAt` only identifies the step. The controller measures the 10 s for an unconfirmed step from when it first saw that value, as for
[N231](N231-barrier-from-a-wrong-clock.md), and a confirmed step needs no time. A controller whose clock is ahead no longer skips the wait either.

**Cost.** While a server does not confirm, a move of the controller delays one step by up to 10 s.

**Test.** `TestRotationIgnoresClockOffsets`.

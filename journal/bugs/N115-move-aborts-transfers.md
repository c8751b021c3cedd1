# N115: one dead primary aborted the transfers of other zones

**Found by** the independent check of clients and connectors.

**Symptom.** While one zone's primary was down, a full transfer of 45 s of another zone started 9 times, and was unfinished after 100 s.

**Cause.** A failing zone moves the follower through all five members, since any of them might reach its primary. Each move cancelled every transfer.

**Fix.** A move waits for the full transfers that were running when it became due. Later ones do not delay it, so a member that reaches no primary still loses the
service. Not moving after a refused connection was rejected, because a firewall or an access list refuses single servers in the same way.

**Cost.** The move away from a member that cannot reach a primary takes up to one full transfer longer. A transfer that starts during that wait is still aborted once.

The fix of [N168](N168-slow-transfer-postpones-move.md) has replaced that wait.

**Test.** `TestMovesNeitherAbortNorRepeatWork`, in virtual time.

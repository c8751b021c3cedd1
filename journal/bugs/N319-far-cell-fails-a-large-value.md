# N319: a far cell fails a large value that it must read from the core

**Found by** nine of 69,363 seeds with cells. Seed 4392 was traced. The others end in the same phase, with members that do not serve yet and with relayed parts.

**Symptom.** A cell is 200 ms from the core, and its group does not serve yet. Every relayed lookup of a value of about 10 KB times out. No answer is wrong.

**Cause.** The relay needs two round trips for a large value, which is just over the 400 ms that the front end waits. The front end asks a second relay, and after 800 ms reads
the core itself, which ends after its timeout of 1 s. It accepted neither late result, probably because the network had reordered the parts, which `addPart` takes only in order.

**Open.** The wait for a relay should follow the distance to the core, and parts should be accepted in any order. A cell of up to 60 servers relays only pending keys.

**Test.** `TestKnownBugN319FarCellFailsALargeRelayedValue` replays the seeds.

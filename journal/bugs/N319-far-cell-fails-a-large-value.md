# N319: a far cell fails a large value that it must read from the core

**Found by** 15 of 100,000 seeds with cells.

**Symptom.** A cell is 200 ms from the core, and its group does not serve yet. Every relayed lookup of a value of about 10 KB times out. No answer is wrong.

**Cause.** The relay needs two round trips for a large value, which is just over the 400 ms that the front end waits. The front end asks a second relay, and after 800 ms reads
the core itself, which ends after its timeout of 1 s. It accepted neither late result, because the network had reordered the parts, which `addPart` took only in order.

**Fix.** Parts are accepted in any order. If some are still missing 15 ms after the last one, of any relay, the front end reads directly. A wait that follows the distance proved
unnecessary: the first relay's result counts until the second has timed out, which covers 400 ms to the core.

**Proof.** A protocol change gives a seed another run. On commit 72763eb0, the fix was therefore enabled only from the start of the failing phase. All 15 seeds then passed, and all failed with it disabled.

**Test.** `TestFarCellAcceptsPartsInAnyOrder`, at 200 and 350 ms.

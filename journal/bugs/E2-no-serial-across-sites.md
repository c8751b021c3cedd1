# E2: across sites, no serial came for a minute

**Found by** the load tests with a registry's traffic.

**Symptom and cause.** The sequencer read the batches of a backlog one after another.

**Fix.** From storage format 3 on it keeps up with that load, and [bounds its memory](../serials.md).

**Measured.** At 5 MB of changes a second and 40 ms, the longest time without a serial was 23 to 68 s with a6faf98, and is now 1.8 to 2.6 s.
One further run on an overloaded machine had 25 s. The memory was not measured again. The load case ran three times for each build, alternately, on five cores of an otherwise idle AMD EPYC, beside three other cases.

**Cost.** None is known.

**Test.** Only that load case was checked.

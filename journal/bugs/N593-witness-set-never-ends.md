# N593: a witness set that had lost its majority blocked every revocation for good

**Found by** testers of the cells, of the fleet's operations and of outages, independently.

**How it showed.** With one cell, three members of the metadata group left: by one `node remove`, by three evacuations 2.6 s apart, or by `shard recover --gone`.
`status --wait` succeeded. The next failure of the cell stopped all updates, and no command repaired that. After eight sets the cell lost its leases without any fault.

**Cause.** A revocation needs a majority of every listed set, and so did the end of a set.

- `node remove` did not wait for the old set, and neither it nor `--gone` could record a stopped witness.
- A set was retired 3 s after the *newest* set had been added, so each evacuation postponed that.
- The refusals lived in the revoker's memory during the wait of 2.6 s. Its successor needed the majority again.
- A revoker that was in none of eight sets took itself to be cut off, and retired nothing.

**Fix.** No set ends without its refusals or the operator's statement, because an evacuated witness may only be cut off.

- Drains and removals wait until their servers are no witnesses. They fail with the remedy if a set lacks its majority after 15 s.
- A set that would not survive one more failure is retired as soon as a majority of its successor knows the change. It needs only its own majority, and
  `State.RefusedSet` (format 5) records that in the catalog. A full list is retired even by a revoker outside it.
- `node remove --stopped` records the statement (format 5), also for servers that were removed earlier. `shard recover --gone` records it too.
- `status --wait` fails while a set lacks its majority, or has a failed member that no group shows any more. A first version checked only the older sets, and succeeded
  between an evacuation and the addition of the next set.

**Rejected.** Retiring each set 3 s after its own successor is too late: the third server dies 2.6 s after that successor. Delaying evacuations would risk the metadata group's quorum.
Retiring every set at once would interrupt leases when the core reconnects after a long partition.

**Cost.** A drain of a witness takes about 3 s longer. Each change of the witnesses adds one catalog command. A cluster that is stuck at format 4 needs `cluster upgrade` before the statement.

**Limit.** Three witnesses that fail together, such as two whole cells of three, still need the operator. So do three failures within about a second of an evacuation.

**Tests.** `TestEvacuatedWitnessesAreLostUntilTheirSetIsRefused` in `ops/clusterstatus`, `TestWitnessSetsEndDuringSuccessiveEvacuations` and `TestFullListOfWitnessSetsEndsAfterTheOperatorsStatement` in `kv/celllease`,
`TestRemovedMembersOfTheMetadataGroupAreNoWitnesses` in `test/cells`, and `TestWitnessesThatFormat4HasLostAreDeclaredStopped` in `test/upgrade`.

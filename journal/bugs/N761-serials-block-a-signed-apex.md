# N761: a distant diff or undo cannot change the apex of a busy signed zone

**Found by** a tester of the undo. It is open, and f74660f3 has it too.

**How it shows.** From 130 ms away, beside 20 updates a second of another name, a diff that restores the apex's MX record exits with 3 after 135 s.
The undo exits with 1 after 109 s, and blames healthy signers. Both succeed in an unsigned zone, without the updates, or at 60 ms.

**Cause, by reading.** In a signed zone the command evaluates the update itself, and swaps the stripe on its exact version. Each new serial changes that version sooner than
the command can read, sign and write. The fix of N713 changed only `IsUnwritten`.

**Test.** None.

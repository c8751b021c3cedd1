# N163: a server that crashed during `node confirm` was not waived

**Found by** the simulator, with the seeds 5971 and 12869.

**How it showed.** The service with two failure domains down did not resume. No safety check failed.

**Cause.** The simulator crashed two servers and confirmed the others in the same instant. An answer that a crashed server had already sent arrived
within the 2 s that the fix of N10 waits. It reported the longest log, so the confirmed members kept waiting for that server.

**Fix.** The servers are unchanged: one that has answered with a longer log may hold an acknowledged update, so it is waived only by a later
confirmation. The recovery manual now says to repeat the command, and the simulator's operator repeats it once.

**Option not taken.** Ignoring the answers of the first second would end this wait, but would waive a running member after 1 s of packet loss.

**Cost.** An operator has to run the command again if a member fails while it runs.

**Test.** `TestConfirmationWaivesAMemberThatNoLongerAnswers` covers the second confirmation.

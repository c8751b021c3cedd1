# N163: a server that crashed during `node confirm` was not waived

**Found by** the simulator, with the seeds 5971 and 12869.

**How it showed.** The service with two failure domains down did not resume. No safety check failed.

**Causes.** In seed 5971 the simulator crashed two servers and confirmed the others in the same instant. An answer that a crashed server had already
sent arrived within the 2 s that the fix of N10 waits. It reported the longest log, so the confirmed members kept waiting for that server.
That is right, because such a server may hold an acknowledged update.

In seed 12869 an earlier confirmation was still waiting for answers, and the server dropped the new one. The members that had answered the earlier
one and crashed since were never waived.

**Failed attempt.** The simulator's operator confirmed twice in every seed, which made both pass. An independent review of that change found it weaker,
since it would hide a confirmation that is ignored. It did: the second cause showed only when the repetition was removed.

**Fix.** Each confirmation collects its own answers and takes effect after its own 2 s. The simulator's operator confirms once, after the last messages
of the crashed servers have arrived. That includes those which the fault phase has delayed for seconds, as in seed 7108.

**Options not taken.** Ignoring the answers of the first second would waive a running member after 1 s of packet loss. If a confirmation replaced the
pending one, a script that repeats the command every second would never end the wait.

**Cost.** An operator has to run the command again if a member fails while it runs.

**Tests.** `TestConfirmationCountsWhileAnEarlierOneIsPending` and `TestConfirmationWaivesAMemberThatNoLongerAnswers`.

# N575: a diff through a cell was applied in part, and got status 503

**Found by** a tester of the connectors and a tester of the limits.

**How it showed.** A diff of 330,000 names ended after 25 s with a status that means wholly or not at all, and without `since`.

**Cause.** The cell cancelled every request after 25 s, and so discarded the core's 424.

**Fix.** The cell waits as long as its server answers probes. If it loses the response of a diff, it answers 424 itself. The reproduction now gets the core's 424 with `since`, after the core's 2 minutes.

**Failed attempt.** Removing the timeout left the transport's default of a minute. The reproduction passed, and only its log showed that.

**Cost.** A 424 from the cell itself has neither counts nor `since`.

**Test.** `TestACallLastsAsLongAsItsServerAnswers` and `TestTheStatusOfALostResponseSaysWhatMayHaveChanged`.

# N173: a receiver whose syncs hang blocked every evacuation of its shards

**Found by** the independent check of the core. Three crashes, 15 s apart, made the names of a group unavailable.

**Cause.** The receiver answered heartbeats, so it stayed the learner, and the leader waited without a limit for its rebuild to be durable.

**Fix.** That of [N174](N174-member-whose-syncs-hang.md) makes it a silent learner, which gives way to another. It also makes no offer and refuses moves.

**Cost.** A receiver whose first hanging sync is that of the rebuild still delays the evacuation by about 10 s.

**Test.** `TestReceiverWhoseSyncsHangIsReplaced`.

# N3: copies of one update got different results after a split

**Found by** the independent check of the DNS layer, and by the checker of the recorded history.

**How it showed.** A rename (`prereq yxdomain old; add new.co; delete old`) went to one front end that knew the split marker of `co`, and
to one that did not. The copy of an applied update got NXDOMAIN. In the other order, the copy of a rejected update was applied, and deleted
an acknowledged record.

**Cause.** The verdict "the stripe has been split" had rank 0, and so had a failure of the first prerequisite. `findVerdictError` kept the
earlier of the two. The attempt then ended as a final rejection, and looked for its receipt, and stored it, in the shard of the parent.
The other copy used the shard of the child.

**Fix.** A verdict that asks for a new route precedes every other. A receipt is thus stored only by an attempt whose home stripe has
confirmed the route. The front end's own evaluation already had this order.

**Cost.** An update whose first prerequisite fails takes one more attempt at a front end that has not met the marker.

**Test.** `TestCopiesAgreeWhetherOrNotTheFrontEndKnowsASplit`.

# N176: zones with a healthy fallback expired behind the zones of a silent primary

**Found by** the independent check of the operator's tools.

**How it showed.** 96 zones had only one primary, which hung or was off. Eight zones with a healthy fallback expired after their 100 s.

**Cause.** They waited for one of the silent primary's 8 slots, behind refreshes that each took a timeout, and noticed those timeouts only once they had the slot.
The failing zones moved the follower every 12 to 15 s, and each start forgot which primaries had timed out.

**Fix.** A timeout ends the wait of every refresh that has another primary. A server remembers the timeouts when the follower returns to it.
If all primaries of a zone have timed out, the one whose timeout is the oldest is asked first.

**Cost.** None.

**Tests.** `TestTimeoutEndsTheWaitForASlot`, `TestTimeoutsOutlastARunOfTheFollower` and `TestPrimaryWithTheOldestTimeoutIsAskedFirst`.

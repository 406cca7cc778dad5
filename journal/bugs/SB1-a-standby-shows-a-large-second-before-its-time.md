# SB1: A standby shows a large second before its time

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), in a recorded run.

**How it showed.** In run 64 of [the independent check](../check-of-0.6.0.md#the-last-check), one read at a standby cluster gave three keys of one slot. The first had expired at the source, which had shown it gone, 30 ms before the other two were sent.
So the source never had that state.

**Cause.** The follower cuts a second of over 512 KiB into parts by slot (`Split` in `src/archive/restore/tail.cc`). The shard's time of day is also its cursor, so only the last part moves it.
Until that commits, the slots of earlier parts have the second's writes and the time of its start. A key whose deadline lies in that second is still shown.

**How we knew.** A small script let a key expire and then wrote its slot, while a client read both at the standby. It saw both in 12 of 12 seconds of 2.4 MB, and in none of 12 small ones. Release 0.5.0 gave the same counts.
The size of that second in run 64 was not kept, so that it had this cause is an inference.

**What it did.** No write is lost, and the source's answers are right. The state lasts until the second's last part commits, which is as a rule milliseconds, or longer if the follower fails just then.

**Fix.** A second is now one record, together with its time. [Whole seconds](../whole-seconds.md) has the other designs, and the cost.

The rest of a take-over had the same fault, since it leaves the shard's time alone. Until the promotion, a read is now refused if it meets a deadline within the rest's seconds.

**Tests.** `test_a_standby_never_shows_an_expired_key_beside_a_later_write` and `RestOfATakeOver.*`.

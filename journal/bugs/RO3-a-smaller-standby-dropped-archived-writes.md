# RO3: A take-over by a standby with fewer shards dropped archived writes

**Found by** a model acting as tester, on real processes. **Partly fixed**, by a refusal.

**How it showed.** Four of a source's 8 shards were down, and the others archived their writes. A standby of one shard took over with success, and had none of those.

**Cause.** A shard of the standby has one time, so it stops with the slowest of its sources. The follower still said that it had reached the archive's end.

**Fix.** It now tells when it keeps back a write that lies three seconds or more past the shard's time, and a take-over is then refused. A new standby with the source's number of shards can follow the same place and take over with all the writes, which was tried on real processes. `--now` gives them up.

**Other ways.** Applying those writes without moving the time is not safe. If the slow source comes back or the take-over is given up, a follower applies their seconds again, so keys go back, and an opening at that moment tears transactions. Moving the time would skip the slow source's later writes.

**Cost.** Such a take-over needs a second command.

**What is left.** Writes of the three seconds past the printed time are still dropped. Sound shards differ by nearly that much, so a stricter rule would refuse ordinary take-overs under load. A fix must apply those writes in the same step that opens the shard. The expected failure is `ASourceIsLostJustAfterSomeOfItsShards`, which passes with the source's number of shards.

**Test.** `LaggingSourceOfASmallerStandby.*`, which fails in a build whose follower does not tell.

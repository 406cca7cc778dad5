# TE1: Nobody stood in for a backup on a thin link

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), on real processes. The fix of [ARC1](ARC1-a-backlog-counted-as-a-stall.md) made it, and no release has it.

**How it showed.** Clients wrote 2 MB/s. The repository was away for 15 s, and then one of two backups' links carried 100 kB/s. The lag reached 49 to 186 s in four runs, and one had a hole of 119 s. On release 0.6.0 it stayed within 4 s.

**Cause.** `LogHeadway` judged whether a backup loses ground only when an object had been written whole. A backlog's object has up to 64 MiB. While its bytes trickled, the backup counted as neither stalled nor losing ground.

**Fix.** The bytes of the write under way count as shipped, and each 10 s are judged as they end. After a stall, the first 10 s begin when bytes move again.

**Cost.** None was measured. Relief still takes 10 s or more, as [standing in](../standing-in.md) says.

**Test.** `Headway.IsTroubleLongBeforeABacklogHasCrossedAThinLinkAfterAnOutage`. In one rerun of the tester's case, the lag reached 25 s, of which the outage was 15 s, and then stayed within 1 s.

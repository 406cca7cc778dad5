# O62. `tercet verify` never ended while another holder's disk was full or hung

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the runbook's disk replacement with real processes.

**How it showed.** With one backup's disk full or hung, `verify --without merge-1` printed `4 copies of shards are still to be verified` until it was killed, and named no node. Nothing was lost.

**Cause.** The command gave up only on a holder that did not answer, or that lacked a file which no node gave it. A holder with no room never asks for its missing files, and a call to a hung disk never fails, so both seemed to be at work.

**Fix.** When a holder has finished no shard for 10 s, the command asks for status. If that says that the holder's disk is full, hangs or takes no writes, it exits with 1 and names the node and the cause. A plain time limit would not do, since a large shard may take any time to read. The progress line names the holders that are not done.

**Test.** `test_verify_names_a_holder_whose_disk_keeps_it_from_finishing` in `tests/faults/test_disks.py`, for a full disk and two kinds of hung one. The finder's case, on a file system that is really full, passes too.

**Cost.** One request for status every 10 s while a holder is slow. A holder with a full disk that has all its files, and needs over 10 s for one shard, now fails the command where it would have passed in the end.

**With no controller.** A status that could not be had counted as one that found nothing wrong, so the command waited for ever. It now fails once two searches for a leader have, and only if some node has stalled.
The test is `test_verify_ends_if_a_holder_gets_no_further_and_no_controller_says_why`.

**Limits.** While status finds nothing wrong with a holder that is slow, the command waits, and its progress line names the node.

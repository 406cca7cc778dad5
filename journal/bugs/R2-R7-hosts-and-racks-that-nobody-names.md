# R2, R7. Copies can share a host or a rack that nobody has named

Area: control. Kind: bug. State: fixed in part.

**Found by** a model reading the project's records. Both are now stated assumptions, since no program can see what they are about.

**How it would show.** Two virtual machines on one host count as two machines unless they get the same `--machine` (R2). Without `--zone`, all copies of a shard can lie in one rack, and
status counts none as exposed (R7).

**Cause.** A guest is not told its host, and a machine is not told its rack.

**What was considered.** These were reasoned, and none was built.

| Idea | Why not |
|---|---|
| Firmware ids, disk serials | A hypervisor makes them up for each guest |
| Round trips, subnets | They differ less between racks than with load, and a wrong guess is a new false all-clear |
| A cloud's metadata service | It names a zone and no host, differs for each provider, and does not exist in one's own racks |
| Refuse a guest without `--machine` | Most guests can't know the answer, and would be given their host names |
| Count every shard as exposed when no zone is named | It would be always on, and so unread, in every cluster without zones |

**What changed.** Status has `zones`, so a program can tell "none is exposed" from "no zone is known". The promise about zones is for clusters in which it is not 0.
The text of status and the page say "zones unknown" in so many words.

**Tests.** `test_status_says_that_zones_are_unknown_until_one_is_named`. Two tests that were expected to fail destroyed nodes that shared an unnamed host or rack, and found keys lost. They went when
the promises began to exclude that, since no change could ever have made them pass. **Cost.** None.

# The independent check of 0.6.0

Area: testing. Kind: check. State: of its time.

A model that had written none of 0.6.0 recorded what clients sent and got back while nodes failed under load, and checked each record against the promises.
The recorder and the checker share no code with Tercet, and are not in this repository. All runs were on one machine of 32 cores, whose load was 39 to 190 from other work, so they say nothing of speed.

**Result.** No run lost an acknowledged write or gave a wrong answer, and no log has a "broken invariant". Four runs of this release failed a check all the same, and are [explained below](#the-runs-that-failed).
The check was repeated [after the speed work](#after-the-speed-work) and [with the new features](#with-the-new-features-and-a-heavy-stream), with the same result for writes and answers. [The last check](#the-last-check) lost no write either, and found one wrong read at a standby cluster.

## Runs

Unless a row says otherwise, a cluster had 16 shards, three write nodes, two merge nodes, three backups, three controllers, three etcd members and four gateways. Memtables were 2 MiB, and `hand_off_after` was 2 s.
Up to three faults overlapped: kills, freezes, cut and lossy links, wiped, old and damaged disks, power cuts, lost zones, salvages, resizes, and crashes and reloads of gateways. After each round the cluster had 120 s to be healthy. At the end every key was read back.

| Run | Commit | Seed | What is special | Requests | Verdict |
|---|---|---|---|---|---|
| 1 | 03d9acce | 61 | Every fault, for 240 s | 1,989,357 | Held |
| 2 | 03d9acce | 62 | 1,024 shards, three zones, reads at each node, five faults at a time | 1,049,724 | **Not healthy in 120 s** |
| 3 | 0.5.0 | 62 | As run 2, to compare | 1,547,886 | Not healthy in 120 s, one round later |
| 4 | 03d9acce | 62 | As run 2, with the default `hand_off_after` of 30 s | 2,004,590 | Held |
| 5 | 03d9acce | 63 | TLS, users, an archive, and switches to sites of 4 and 64 shards | 1,338,209 | Held. A salvage left a hole of 13 s in the archive |
| 6 | 03d9acce | 65 | Disks of 400 MB that lose unsynced writes and fill up, reboots, a gateway's deadline of 1 s | 1,946,962 | **etcd ended by itself** |
| 7 | 03d9acce | 65 | As run 6, with the rig mended | 1,489,264 | Held |
| 8 | 03d9acce | 67 | Such disks, users, nine full disks and six power cuts | 1,160,618 | Held |
| 9 | 03d9acce | 66 | Orderly changes only. Then the record was falsified in 20 ways | 691,090 | Held, and the checker objected to all 20 |
| 10 | 0.5.0 to 03d9acce | 64 | An upgrade, with 64 shards | 1,554,762 | Held |
| 11 | 0.5.0 to a166cc32 | 68 | An upgrade, with 256 shards and users | 3,144,879 | **Not healthy in 120 s; a walk repeated keys** |
| 12 | 0.5.0 to 0b87264f | 68 | As run 11, with the default `hand_off_after` | 2,130,750 | Held |
| 13 | 50cc9704 | 71 | Every fault, with such disks and reboots | 1,592,840 | Held |
| 14 | 50cc9704 | 72 | TLS, users, three zones, an archive, and take-overs by sites of 8 and 16 shards | 870,289 | **Five errors with no fault.** A power cut left a [hole](#a-hole-after-a-power-cut) |

An upgrade had nine write nodes in three zones, an archive and a standby, and followed the changelog under load: the standby first, then controllers, nodes and gateways, each paced by `/ready` and `status --wait`, then `tercet upgrade` and a lease.
Network faults and freezes came when five write nodes were new, and faults of any kind after the upgrade. The standby then took over with `promote --take-over`, and had the same rows as its source.
The steps themselves gave clients no error but fences after their own hang-ups.

## What was checked

| Promise | Verdict |
|---|---|
| An acknowledged write stays. A refused one never shows, and an uncertain one shows once or never | Held |
| Owners' reads are linearizable, transactions are atomic, a watch holds, and a scan across shards is one snapshot | Held |
| Backups show only written values, never go backward, and are at most 2 s stale | Held |
| Versions, counters and expiry follow their rules through merges, failovers and resizes | Held, with right wall clocks |
| One connection's writes keep their order, and none passes a refused one | Held. For fences, see below |
| Orderly changes and the upgrade give no error | Held, but for fences |
| A snapshot is one instant, an archived second is right to 2 s, and a restore equals the export | Held |
| A switch, and a take-over that the source confirms, keep every write | Held |
| The cluster recovers with no operator | Held, but for the lag in runs 2 and 11 |

## The runs that failed

**A backup fell behind, in runs 2 and 11.** With three zones and two merge nodes, one backup has every shard. With `hand_off_after=2s` and hundreds of shards, it did not keep up with the new files on this machine, where syncs took about 10 ms.
Every shard served, but status stayed unhealthy, and in run 2 it counted 24 shards as down to one copy. The backup gained ground once the load stopped. 0.5.0 does the same in run 3, and the code that copies has not changed.
Runs 4 and 12 have a lighter load of hand-offs, so they don't make these two pass. Nobody tried them on a quiet machine, or found which step limits the backup. Status says "at 0 B/s" of such a backup, which reads as if it were stuck.

**etcd ended by itself in run 6.** That was the rig's fault. It started each etcd member with another boot clock, so `local start` did not recognise the running ones and emptied their folders.

**A walk repeated keys in run 11.** It spanned a reload of its gateway, which [may repeat keys](../docs/commands.md). The checker allows for reloads, but the new script had not told it of them.

**Five errors with no fault in run 14.** Each was a command behind a fenced write of a client that had hung up. The checker excuses fences by errors that end in "it was not sent", and the new "it is behind a fenced write" goes on after those words.
With that mended, the same record passes. The mending also demands that such writes never show. The other runs allowed them either outcome, and their records were gone by then.

## A hole after a power cut

In run 14 every node of the source was down for 35 s. The archive got a hole of 39 s, "since its time was unknown or has leapt, or its epoch fell". The hole in run 5 had the like cause in the log.
The manual names a hole for a stop of over five minutes, a salvage, or a time in doubt, and no log there spoke of doubt. No promise excludes it, and the standby had every row afterwards. The cause was not found, and 0.5.0 was not tried.

## Fences

The checker's rule for fences dates from 0.5.0, and excuses any fence of a sender that has lost a connection. So two stricter rules were added, and applied to every record but those of runs 3 and 9.

- **No write passes a fenced one of its connection and slot.** Gateways of 0.5.0 broke this 45 times in the upgrades, often inside one burst, which shows that the rule can object.
  The new gateway met an objection three times, in runs 6, 7 and 8. Those writes were sent 0.1, 8 and 1.4 ms before the recorder noted the refusal, which it may have read from its socket by then. The record can't tell that from a fault, so they are open, and likely harmless.
- **A fence needs a lost connection of its sender that used the slot in its last 12 s.** That held but for 2 refusals in run 14 and 11 in run 12, where a fence covered writes 11.5 to 14 s older than the lost call.
  In run 12 the gateway had been reloaded in between, and `WrittenKeys::Import` makes all remembered keys young again. Run 14 had no reload then. Both err on the safe side, but go beyond the "5 to 10 s" of the manual.

## What was adapted

The excuse for fences was widened to their new error, for run 14 only. No other check was eased. A script for the upgrade and the take-over was added, as were the two rules above. From run 7 on, etcd keeps the machine's boot clock. From run 12 on, the upgrade notes its reloads.
The second rule first went by tags, and objected to keys that shared a slot with a fenced one. It now goes by slots.

## What was not covered

- Wrong or stepped wall clocks, and so eras, slews and the wait for a time daemon.
- A take-over by the end of a lease or with `--switched-off`, an accepted loss, and an archive in S3.
- Stock libraries and their repeats, `versioned-only`, the refusal of named libraries, proxies, and a gateway with a new folder.
- Whether a slow node is relieved in time and a sound one left alone, and replacing every node by an empty one.
- Going back to 0.5.0, and an upgrade with TLS. No upgrade ran on the last commit.
- Failed syncs, imports, what a purge erases, security, bounds on memory, and more than one machine.

## After the speed work

The check was repeated once long beats, the gateway's rounds, the plan of moves and scans that outlast epochs had come. The model that ran it had written none of those, but did make one [small fix](long-beats.md#a-second-look) before run 22.
The machine's load was 40 to 300. Unless a row says otherwise, a cluster had 256 shards, the small memtables and the default `hand_off_after`. A stream is extra writes from `tercet bench`, which are not in the record.

**Result.** In 23 million requests, no acknowledged write was lost and no answer was wrong. One run did not recover in time, and three met faults of the rig.

| Run | Commit | Seed | What is special | Requests | Verdict |
|---|---|---|---|---|---|
| 15 | 700ce536 | 81 | Faults of any kind, and users | 1,762,224 | Held |
| 16 | 700ce536 | 82 | 16 shards, hand-offs after 2 s, disks that lose unsynced writes, reboots, a stream of 20,000 a second | 1,009,129 | **One error with no fault** |
| 17 | 0.5.0 to 700ce536 | 83 | An upgrade, with five write nodes in three zones | 2,113,223 | Held |
| 18 | fd300498 | 84 | TLS, users, an archive, and switches to sites of 256 and 16 shards | 1,610,112 | **620 errors with no fault** |
| 19 | fd300498 | 85 | Default sizes, a stream, and orderly changes only. Then the record was falsified in 20 ways | 1,127,400 | Held, and the checker objected to all 20 |
| 20 | fd300498 | 86 | 64 shards, hand-offs after 2 s, reads at each node, five faults at a time | 2,084,637 | Held |
| 21 | 0.5.0 to fd300498 | 87 | As run 17, with TLS | 2,897,374 | Held, though **the rig failed** as it cleaned up |
| 22 | bcfa738d | 84 | As run 18, with the rig mended | 1,983,230 | Held |
| 23 | bcfa738d | 88 | Such disks, reboots, a stream of 30,000 a second | 1,319,421 | **Not healthy in 120 s** |
| 24 | 0.5.0 to bcfa738d | 89 | An upgrade, with nine write nodes in three zones | 1,977,361 | Held |
| 25 | e5463d8e | 90 | Default sizes, such disks, reboots, a stream of 15,000 a second | 1,991,898 | Held |
| 26 | e5463d8e | 91 | Reads at each node, five faults at a time | 2,478,475 | Held |
| 27 | 90842446 | 87 | The faults of run 21, with no upgrade | 916,774 | Held |

An upgrade restarted the controllers and then the nodes, each paced by `status --wait`, reloaded the gateways, and ran `tercet upgrade`. Network faults and freezes came when half of the nodes were new, and kills too after the upgrade.
Apart from fences, its steps gave no error. The archive's only holes were where the rig had stopped it, and a power cut of 1 s left none.

**The backups trailed in run 23,** as in runs 2 and 11. Every shard served, but between 39 and 166 were not fully copied, with 7 to 20 MiB to go. Hand-offs of small tops kept coming at 1 to 3 MiB a second, and the machine's load was 150 to 300.
Status again said "at 0 B/s" of backups that were copying. Run 25 has larger tops and half the stream, so it does not make this one pass. The limiting step is still unknown.

**Second copies came back slowly in run 21.** All three backups were killed for 3 s. Status then counted 218 shards as down to one copy, with nothing to copy, and mended about 3.5 of them a second. It was healthy after 80 s, which is within the check's limit.
We infer that these changes ran at leisure, since their priority goes by the log alone, and that slow commits had cut their places from 16 to 2.
Since commit fb070e55, no repair waits for such a place. In run 27 the same round was healthy 16 s after it began, against about 85 s. That is one run of each, and only the first followed an upgrade.

**The error in run 16** was that of run 14, whose mending the rig's kept copy lacked. With it, the same record passes. It is in all runs from 18 on.

**The rig left a gateway running in runs 18 and 21.** After a reload, the old process [goes on serving TLS connections](../docs/deployment.md#gateways), and the rig ended only the new one. So in run 18 some clients stayed with a gateway of the site that had been shut down,
and all 620 errors were theirs. In run 21 such a process still used its folder while that was deleted, and the record was checked by hand. For the same reason, clients that never reconnected stayed on gateways of 0.5.0 in that run.

The two stricter rules for fences were not applied this time, and no upgrade had an archive. Apart from an upgrade with TLS, [what was not covered](#what-was-not-covered) is as before.

## With the new features and a heavy stream

The check was repeated once conditions on `EXEC`, `COUNTPREFIX`, the feed, `tercet rollback` and the paths for pipelined streams had come. The model that ran it had written none of them.
The machine's load was 30 to 140, so the runs say nothing of speed. Unless a row says otherwise, a cluster had 256 shards and default sizes, and a stream of 100,000 writes a second went through the first gateway.
A quarter or more of the recorded clients used that gateway too. They shared the stream's links unless the run had users. Faults came for 20 to 200 s, and as a rule lasted up to 5 s each. The stream's rate is what was offered: the generator dropped requests during stalls.
Data was in memory-backed folders, but in runs 28, 39 and 42. Runs 44 to 47 have the same `src/`.

**Result.** In 15 million requests, no acknowledged write was lost, no answer was wrong, and every cluster recovered in time. No log has a "broken invariant". Two runs failed a check, and are explained below.

| Run | Commit | Seed | What is special | Requests | Verdict |
|---|---|---|---|---|---|
| 28 | e2117058 | 101 | No stream, small memtables, wrong clocks, the feed, six rollbacks. Then the record was falsified in 27 ways | 621,135 | Held, and the checker objected to all 27 |
| 29 | e2117058 | 102 | A stream of 110,000, with only five faults, one of them a power cut | 631,422 | Held |
| 30 | 0.5.0 to e2117058 | 103 | An upgrade, with five write nodes in three zones | 770,284 | **One error with no fault** |
| 31 | e2117058 | 104 | 1,024 shards, TLS | 541,884 | Held |
| 32 | 441d0ff3 | 105 | Wrong clocks, the feed, rollbacks | 684,711 | Held |
| 32a, 32b | 441d0ff3 | 106, 107 | A generator that prints its errors | 712,815 | Held |
| 33 | 441d0ff3 | 107 | As run 32b, with users | 445,610 | Held |
| 34 | 155737e5 | 108 | Users, disks that lose unsynced writes, reboots, damage, old images, a salvage, an emptied etcd | 957,711 | Held |
| 35 | 0.5.0 to 155737e5 | 109 | An upgrade, with 1,024 shards, TLS, the feed and a stream of 50,000 | 966,932 | **New commands were refused after it** |
| 36 | e7c06672 | 110 | No stream, small memtables, TLS, users, a wrong clock, snapshots, a switch to a site of 64 shards, a restore | 550,407 | Held |
| 37 | e7c06672 | 111 | 16 shards, small memtables, hand-offs after 2 s, reads at each node, five faults at a time | 825,048 | Held |
| 38 | 0.5.0 to e7c06672 | 112 | An upgrade with the feed, and then a power cut and wiped disks | 674,962 | Held |
| 39 | e7c06672 | 113 | 1,024 shards, three zones, users, wrong clocks, a stream of 120,000 | 684,490 | Held |
| 40 | e7c06672 | 114 | Users, and orderly changes only | 585,278 | Held, with no error at all for the record or the stream |
| 41 | e7c06672 | 115 | TLS, wrong clocks, the feed, rollbacks, three power cuts, and `tercet probe` with `tercet check` | 468,476 | Held |
| 42 | 684be4dd | 116 | As run 41 with no TLS or power cut, and with faults of up to 33 s | 1,196,237 | Held |
| 43 | 684be4dd | 117 | 1,024 shards, users, reads at each node, four faults at a time, of up to 33 s | 1,300,266 | Held |
| 44 | 0.5.0 to 8086af61 | 118 | An upgrade in three zones, with the feed | 716,923 | Held |
| 45 | 8086af61 | 119 | 1,024 shards, TLS, wrong clocks, the feed, rollbacks, the probe | 767,520 | Held |
| 46 | 19490950 | 120 | Users, disks that lose unsynced writes, reboots, a power cut, a salvage | 457,975 | Held |
| 47 | 19490950 | 121 | Reads at each node, four faults at a time, crashes and reloads of gateways | 631,827 | Held |

An upgrade followed the runbook under the stream. The first gateway was reloaded when half of the nodes were new, and a freeze, a cut and lost replies came then. Kills came after `tercet upgrade`.

### What was added

| Promise | How it was checked |
|---|---|
| Conditions on `EXEC` are judged at one instant, and a nil applies nothing | All five kinds are in the model of each meter, and about half fail. Clients of three gateways also race with `EXEC IFEQ` on shared keys |
| Beside 0.5.0 they are refused, and never ignored | They were sent throughout each upgrade. A refused one must leave no trace |
| `COUNTPREFIX` counts at one instant | Counts of one meter, and of 10 or 100 with `GROUPBY`, must fit the model at one time. A token also moves from slot to slot, and must be counted once or twice |
| The feed gives each change once and in order, with no gap | Each step of a shared key must come once. Each acknowledged plain `SET` with no expiry must come in order, and by the `resolved` of 2 s later. No refused value may come, and the last entries must equal the last reads. The feed was killed meanwhile, and gave no gap in any run |
| A rollback undoes the period, and keeps later writes and versions | Of 600 keys, half are overwritten, created or deleted by mistake. The others are written again before or during the rollback, some with the same bytes and a higher version |
| A minority of wrong clocks changes no answer | The wall clock of a node, controller or gateway steps by 3 s to 15 months, either way, for 6 s. The rules for expiry stay as they were |

The stream is not in the record. `tercet bench` judged its answers and read its 200,000 keys back from owners and backups, and found none wrong in any run.

### What went wrong

**The error in run 30 was the rig's.** A new client that counts tokens was idle when its gateway was stopped, and found its connection closed 21 s later, in a calm round. It now sends `PING` while it waits.

**In run 35, TLS connections stayed with 0.5.0.** A reload leaves them with the old process, as the manual says. So 13,558 conditions and counts were refused after the upgrade, while status showed only 0.6.0.
All were on connections from before the last reload, and none was applied. The runbook now warns of this. With those excused the record passes, so a gateway of 0.5.0 also answered rightly at format 5.

**The stream got `-UNCERTAIN` for ten seconds after many stalls,** up to 125,000 times a second, which first looked like a bug. Runs 32a to 33 traced it. Some recorded clients hang up when they wait, and without users they and the generator are one sender.
So their slots were quarantined for the generator too, which tries each such write every 10 ms. With users, the same faults gave it none.

### The changed tests

A second reader judged the tests that were changed with the feed's ids and the rollback's transaction.

- In `feed_test.cc`, two comparisons by second had lost their check of the era. It is back. The third, and the prefix in `test_feed.py`, drop only the three digits that now hold the cluster's mark, which another test covers.
- `Repeats(At(30))` in `timeline_test.cc` is a change of behaviour, to the safe side. A plain time now gets a gap however long after a step back it lies, which `docs/feed.md` says. Two checks still demand that a time does not repeat.
- The user in `test_rollback.py` gained `+multi +exec`, exactly as the manual did. Its refusals are as strict as before. No test tries a user who lacks only those two.

### What it does not show

- Anything on more than one machine, at 600,000 writes a second, or with more than a few hundred MiB of data. Few faults lasted over 5 s, and few syncs were slow.
- Most clocks wrong at once, slews, eras, and so the feed's gaps and errors. The feed had one reader, of one pattern, with no users and no S3.
- A rollback of expiries, with users, or one that is interrupted. Its two known issues were avoided.
- Stock libraries and their repeats, going back to 0.5.0, the data of older releases, an upgrade with a standby, bounds on memory, and the two stricter rules for fences.

## The last check

The check was repeated while the last changes of 0.6.0 came in, and on its final `src/`, which is that of 80aafcd6. The model that ran it had written none of `src/`.
The earlier extensions of the rig were lost, so it wrote them anew. The machine's load was 35 to 175, so the runs say nothing of speed.

**Result.** In 40 million requests, no acknowledged write was lost, and no log has a "broken invariant". One read at a standby cluster was wrong, which is the open bug [SB1](bugs/SB1-a-standby-shows-a-large-second-before-its-time.md).
Seven other runs failed a check, and [are explained below](#what-failed-in-the-last-check). Only runs 88 to 92 had the final `src/`. Runs 75 to 87 lack one change, by which a gateway's table of bars shrinks.

Unless a row says otherwise, a cluster had 256 shards, default sizes and users, and a stream of 100,000 writes a second went through the first gateway. That rate is what was offered.
Faults came for 25 to 100 s, up to three at a time. All data was in memory-backed folders or in ext4 images there.

| Kind of run | What it has |
|---|---|
| Lossy disks | Small memtables, and ext4 images that are shut down with no flush. Kills, power cuts, reboots, slow writes and syncs, damage, old images, wiped disks and salvages |
| Blackouts | 1,024 shards, TLS and such disks. Every process loses power at once, with etcd and the gateways. Also wrong clocks, cut links and reloads |
| Feed | An archive, a standby, snapshots, the feed, and one rollback after another. Wrong clocks, kills, resizes, and a repository that goes away. At the end a switch and a restore |
| Wide | 1,024 shards, nine write nodes in three zones, and faults of any kind. The kernel is made to report round trips of 2 ms more, so that streams may keep [the far beat](far-links.md) |
| Tight | 64 shards, small memtables, and 3,000 writes a second with large blocks. Holders have disks of 100 to 300 MB, which another program also fills |
| Direct | 16 shards, small memtables, hand-offs after 2 s, no users, a stream of 20,000, reads at each node, and five faults at a time |
| Outages | Shards stay down for 12 to 18 s, which is longer than the gateway's deadline. A flood of 9,000 recorded increments a second never waits for replies |
| An upgrade | Five write nodes in three zones, an archive, a standby and the feed. It follows the changelog under the stream: the standby first, then controllers, nodes and gateways, `tercet upgrade` and a lease. Freezes and network faults come when half of the nodes are new, and kills and rollbacks at the end. The standby then takes over |

| Run | Commit | Seed | What is special | Requests | Verdict |
|---|---|---|---|---|---|
| 48 | 6ac57672 | 131 | 16 shards, a stream of 5,000, wrong clocks, the feed, rollbacks. Then the record was falsified in 25 ways | 479,952 | Held, and the checker objected to all 25 |
| 49 | 0.5.0 to 6ac57672 | 132 | An upgrade with 64 shards and a stream of 5,000 | 563,228 | **Shards waited for a salvage** |
| 50 | 6ac57672 | 133 | 64 shards, TLS, no users, lossy disks, three blackouts, the feed, a stream of 10,000 | 262,206 | Held |
| 51 | 0.5.0 to 6ac57672 | 132 | As run 49, with a rig that salvages | 1,491,817 | **Shards waited for a salvage** |
| 52 | c140fbbc | 134 | Lossy disks | 689,339 | Held |
| 53 | c140fbbc | 135 | Tight | 867,216 | Held |
| 54 | c140fbbc | 136 | Wide | 499,690 | Held |
| 55 | c140fbbc | 137 | Feed | 769,492 | Held |
| 56 | 54fd8c40 | 138 | Blackouts | 664,607 | Held |
| 57 | 0.5.0 to 54fd8c40 | 139 | An upgrade | 1,323,872 | Held |
| 58 | 54fd8c40 | 140 | Direct | 766,279 | Held |
| 59 | 54fd8c40 | 141 | Wide, TLS | 643,701 | Held |
| 60 | 54fd8c40 | 142 | Orderly changes only | 611,793 | Held |
| 61 | 54fd8c40 | 143 | Faults of any kind | 674,780 | **Shards waited for a salvage** |
| 62 | 154393da | 144 | Feed, TLS | 783,386 | Held |
| 63 | 154393da | 145 | Lossy disks, eight write nodes with far links | 659,171 | **Shards waited for a salvage** |
| 64 | ef4088c1 | 146 | Tight, with the feed and a standby of 16 shards | 1,337,456 | **One wrong read at the standby** |
| 65 | 0.5.0 to ef4088c1 | 147 | An upgrade with 1,024 shards | 1,412,313 | Held |
| 66 | ef4088c1 | 148 | Blackouts | 632,433 | Held |
| 67 | 0.5.0 to c6ebffe4 | 149 | An upgrade | 1,230,669 | Held |
| 68 | c6ebffe4 | 150 | Blackouts | 842,980 | Held |
| 69 | c6ebffe4 | 151 | Feed | 751,829 | Held |
| 70 | c6ebffe4 | 152 | Wide, TLS | 548,778 | **A walk repeated keys** |
| 71 | c6ebffe4 | 153 | Tight | 698,331 | Held |
| 72 | c6ebffe4 | 154 | Direct | 664,081 | Held |
| 73 | c6ebffe4 | 155 | Lossy disks | 704,754 | Held |
| 74 | c6ebffe4 | 156 | Feed, with 1,024 shards and a standby of 256 | 631,911 | Held |
| 75 | b51a10e2 | 157 | Outages | 1,291,941 | Held |
| 76 | 0.5.0 to b51a10e2 | 158 | An upgrade with 1,024 shards | 1,577,259 | **A hole in the archive** |
| 77 | b51a10e2 | 159 | Outages of 3 to 4.5 s, with a deadline of 1 s | 1,326,683 | Held |
| 78 | b51a10e2 | 160 | Outages, wide, TLS | 1,488,128 | Held |
| 79 | 0.5.0 to b51a10e2 | 161 | An upgrade | 1,071,437 | Held |
| 80 | b51a10e2 | 162 | Feed | 755,339 | Held |
| 81 | b51a10e2 | 163 | Blackouts | 550,715 | Held |
| 82 | b51a10e2 | 164 | Orderly changes only, the feed, a stream of 30,000. Then the record was falsified in 25 ways | 494,517 | Held, and the checker objected to all 25 |
| 83 | b51a10e2 | 165 | Lossy disks | 674,121 | Held |
| 84 | b51a10e2 | 166 | Tight, with a flood of 3,000 | 2,023,224 | **Not healthy in 120 s** |
| 85 | b51a10e2 | 167 | Faults of any kind | 644,376 | Held |
| 86 | b51a10e2 | 168 | Wide | 674,649 | Held |
| 87 | b51a10e2 | 169 | Direct | 642,530 | Held |
| 88 | 0.5.0 to 80aafcd6 | 170 | An upgrade | 1,289,115 | Held |
| 89 | 80aafcd6 | 171 | Outages | 1,472,475 | Held |
| 90 | 80aafcd6 | 172 | Blackouts | 436,173 | Held |
| 91 | 80aafcd6 | 173 | Feed, in the shape of run 76, with only freezes, cuts and restarts | 860,065 | Held |
| 92 | 0.5.0 to 80aafcd6 | 158 | As run 76, with fewer faults after the upgrade | 1,319,782 | Held |

Runs 49 and 51 had three write nodes and no zones. Runs 48 to 51 had small memtables.

**The data of every release.** `tests/upgrade` opens the stored clusters of 0.1.0 to 0.5.0, and the archives and exports that it keeps. Its 36 tests on real processes passed on ef4088c1, c6ebffe4, b51a10e2 and 80aafcd6. Its 95 simulated ones passed on c6ebffe4.
The tests of a future release were left out. A first try on 54fd8c40 failed in five tests, because we linked the program anew while they ran.

### The promises, and which were checked

`docs/promises.md` has 103 numbered promises. Since cdc41916 one of them has changed: `EXEC` with arguments is now an exception to replying as Valkey does. The rig's rules go by an older list of 348, which has no conditions on `EXEC`, counts, feed or rollback.
The numbers below are those of `docs/promises.md`.

| Section | Checked | Verdict | Not checked |
|---|---|---|---|
| Durability | 1, 3 to 5, 8 and 9, by what is read back | Held | 2, 6, 7, and `trust_disks` |
| Writes | 1 to 4, 6 for the length of a run, and 8 | Held | 5, 7 |
| Reads | 1 to 5 | Held at the source. SB1 at a standby | 6 |
| Expiry and clocks | 1 to 4, with one clock wrong | Held | 5 to 8 |
| Through a gateway | 3 to 7 and 9 | Held | 1, 2, 8, 10 |
| Faults | 1, 3, 4, 7 to 10 and 13, and 11 for seconds | 3 was missed in four runs, as a known issue says | 2, 5, 6, 12 |
| Resizing and overload | 1, through gateways, and 7 | Held | 2 to 6 |
| Bounds and status | 4, as the signal for the next fault | Held | The rest |
| The archive and exports | 1 to 4 and 10 | Held. Two faults at once left a hole | 5 to 9, 11 |
| Restores | 1, 6, 7 and 9 | Held | 2 to 5, 8 |
| Operators' mistakes, access and erasure | None | | All |

Conditions on `EXEC`, counts, the feed and wrong clocks were checked [as before](#what-was-added). Three things are new.

- **Rollbacks.** Each has 880 keys, in every combination of four first states, five mistakes and eleven later commands, which come before it or beside it. Those include a `DEL`, `UNLINK`, `GETDEL` or `DELPREFIX` of an absent key, a `SET` of the same value, and a failed condition.
  Values, expiries and versions are compared. Three in ten rollbacks are killed at a random time, and run again. None left a key wrong. A trial whose own connection broke was given up.
- **Order behind refusals.** From run 75 on, no write may succeed that the kernel had 100 ms before the recorder read a refusal of its connection and key or meter. The older rule looks only at the half second after the refused write. Both held. The new rule was never seen to object.
- **Values that compress.** From run 52 on, recorded values have runs and repeats, so that the log's [skimming](the-last-microsecond.md) meets them. Every byte is compared.

### What failed in the last check

**A wrong read in run 64** is [SB1](bugs/SB1-a-standby-shows-a-large-second-before-its-time.md). Release 0.5.0 has it too.

**Shards waited for a salvage in runs 49, 51, 61 and 63.** Each time one disk was wiped, and another member of its logs was killed within a second. Status named the cause, and from 2 to 170 shards did not serve. In run 61 that included shards whose owner had never stopped.
This is the [known issue](../docs/known-issues.md#failover) of two faults that meet. A script that wipes one write node and kills all backups leaves 10 of 16 shards stuck on 0.5.0, cdc41916 and 54fd8c40 alike.
In the last three runs a plain salvage freed them, and lost nothing. In run 51 it left a hole, for which the feed gave a `gap` and two rollbacks were refused.
Run 49 got no salvage, so its keys could not all be read back, and we ended it by hand. Its record has no wrong read. It also has 432 errors in calm rounds and a feed that stops short, which we put down to the stuck shards without going through them.

**A walk repeated keys in run 70.** It spanned a blackout, in which its gateway forgot the cursor. That is allowed, but the checker had not been told of this new fault. With that mended, the same record passes.

**The archive got a hole of 10 s in run 76,** for one of 1,024 shards, "since no node holds its log from that far back". Half of the nodes were new, and one write node had just been restarted. Then a second was frozen for 5 s, and a third was cut off for 3 s meanwhile.
The feed gave a `gap`, and the standby loaded that shard again and ended with every row. The promise covers the loss of one process, but the manual does not name this cause of a hole. Why no node gave the records was not found. Run 91 had 16 such faults and run 92 the same two, both on a calmer machine, and neither left a hole. They don't make this one pass.

**The disks were too small in run 84.** After a merge node had been removed, 189 MiB of data lay on 261 MiB of merge nodes' disks, where the manual asks for 2.5 times the data. Status said so, and about a fifth of the stream's writes failed.
Recorded writes got `-OVERLOADED`, as did some reads on connections that also wrote. The cluster was healthy again once the load had stopped.

### What the rig adapted

- A shard that asks for a salvage for 40 s fails the run, and gets a plain one, so that the rest can be checked. That came after run 49.
- A walk may repeat keys if it spans a blackout. That came after run 70.
- Conditions and counts may be refused while any process runs 0.5.0, and must then leave no trace.
- A write whose error has "it was not sent" anywhere is excused as a fence, as since run 18. Such writes must never show, and nor may those that were "left out".
- etcd and gateways keep the machine's boot clock, and a reloaded gateway's old process is ended with its cluster.

### What the last check does not show

- More than one machine, real delays on links, real disks, or more than a few hundred MiB. This kernel can't delay packets. We did not confirm that the far beat began in the wide runs.
- A missing sync of the log, as a rule. Its direct writes reach an image whether or not they are synced.
- The stream's errors were not judged, only its answers and its keys at the end. With orderly changes alone it got none.
- Several wrong clocks, eras, S3, stock libraries, going back to 0.5.0, an upgrade with TLS, a take-over from a source that is really lost, bounds on memory, and who is relieved when.

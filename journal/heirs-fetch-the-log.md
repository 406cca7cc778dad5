# Heirs that must fetch the log

Area: log. Kind: decision. State: current.

## The problem

With [one standby](one-standby.md), a dead owner's shards go to nodes that were no members. They must fetch up to 30 s of its log, which is 400 MB at the peak.
The same death takes another owner's only standby, whose successor must copy as much again. No failover was to get slower than with [eight standbys](standbys.md) that had the log.

## Method

Each run started a new cluster of real processes: 12 write nodes, 3 merge nodes, 6 backups and a gateway, with 256 shards in three zones. Links took 1 ms each way. Each node could send 2 Gbit/s, and lost what queued for over 50 ms.
`tercet bench` checked 10,000 writes a second of the rollout mix. Another 30,000 of 900 bytes went to the shards that the victims owned or stood by for, with balancing by load turned off.
So one victim owned 350 to 460 MB of log, and stood by for as much. Two victims or a zone shared that amount.

All ran on four cores of a very busy machine, with data in memory and syncs of 1 ms. Time was slowed threefold around the fault, since without that the cores starved and a calm p99 reached 340 ms.
So **these figures show round trips and bandwidth, and understate the cost of CPU and of reading a disk.** "Eight" is the placement before `tercet upgrade`, without the changes below. "Two" is the same with two standbys, and with them.

## Where a pause goes

**We had guessed that the pause would grow with the log. It does not,** since a new owner already took writes before it replayed. The protocol needed no change.
These are the ms from the kill until the last of 21 shards, in the first traced pair.

| | The heir hears | Sealed | Opened | Serves | Knows the fate of writes in flight | Replayed |
|---|---|---|---|---|---|---|
| Eight | 43 | 48 | 61 | 80 | 124 | 212 |
| One, with the old fetcher | 54 | 59 | 74 | 84 | 220 | 1,923 |

What hurt was the copying. Each heir fetched its log twice, to replay it and to store it, and all asked the one standby. That node and the owner who had lost its standby each sent 580 to 700 MB, on links that carry commits.
The [receipts](receipts.md) of the last records came over the same link, and pipelines wait for those.

## What each change gains

Each row adds to the one above, and the rows ran at different times. The kill is of one owner, with one standby.

| | Most that a write node sent, MB | Longest queue on a link, ms | Write p99 in the second after, ms (calm: 24) | Replayed, s | The heirs' copies whole, s | Longest pause, ms |
|---|---|---|---|---|---|---|
| Before | 704; 587; 596 | 28; 33 | 63; 63; 60 | 1.9; 1.9; 1.8 | 2.9; 2.8; 2.8 | 249; 209; 228 |
| Old log comes from the backups | 278; 248 | 36; 40 | 39; 25 | 1.4; 1.2 | 3.1; 3.0 | 146; 243 |
| A replay stores what it fetches | 209; 208 | 37; 32 | 27; 33 | 1.1; 1.1 | 2.1; 2.1 | 152; 139 |
| A source shares 2 MiB among its askers | 179; 180; 180 | 14; 14; 14 | 28; 29; 29 | 1.3; 1.3; 1.3 | 2.1; 2.1; 2.1 | 127; 173; 166 |
| An heir fetches the last receipts unasked | 176; 205; 189; 154 | 13 to 14 | 26 to 30 | 1.1 to 1.5 | 1.8 to 2.1 | 128; 166; 91; 169 |

- **Sources.** The members of the record's own epoch come before later ones, which may lack it. Among them the backup comes first, until two fetches wait there. An epoch's last records still come from its owner, and then its standby.
- **Storing.** It stops while 1 MiB waits for a sync, so a slow disk slows no replay. What it passes over is fetched afterwards, as before.
- **Sharing.** Without it the bytes in flight grow with the number of heirs. One early run had a pause of 590 ms, in which a fetch of receipts took 290. We think that a full link had lost a packet, but counted queues only later.
- **Receipts.** The first window is 32 records, and was 64. That came with the first change and was not measured apart. It now leaves 5 to 40 ms sooner, which the pauses are too noisy to show.

**Two wrong turns.** We first preferred only backups that still voted. But a new standby often moved the vote to another zone, so the old voter was passed over and the owner sent 700 MB.
And first windows of 4 and 8 records needed three and two round trips, since a gateway knows its owner's time only to 100 ms.

## One, two and eight standbys

The longest pause that clients saw, in ms. Eight and one took turns, as did two for the kill. Its other runs came later. The column for one lacks the last row above.

| Fault | Eight | Two | One | The worst heir gains: eight, one |
|---|---|---|---|---|
| An owner | 143; 226; 218 | 170; 162; 201 | 127; 173; 166 | 14%, 19% |
| And 400 ms later its standby | 198; 256; 277 | Stopped | 172; 163; 138 | 24 to 29%, 24% |
| And 400 ms later an heir | 225; 234; 204 | Stopped | 194; 168; 154 | 24%, 24% |
| A machine with two owners | 261; 279; 279 | 219 | 181; 246; 154 | 24%, 24% |
| A zone | 333; 313; 344; 244 | 300; 256 | 402; 416; 417; 204 | 52%, 52% |
| An owner is drained (once) | 53 | | 67 | 14%, 14% |

No answer was wrong, and only the [stopped runs](#the-second-kill-that-we-had-missed) had errors from the cluster. A lost zone adds half to every survivor in any design.

**A lost zone was about 80 ms slower in the three runs on the busiest machine,** and 40 ms faster in the fourth. With the early receipts it took 215, 213 and 246 ms, but the machine had calmed by then. An earlier pair, without the sharing, had 419 against 565. It needs a quiet machine.

## The second kill that we had missed

With two standbys, five or six shards stopped until the end of each run. The second victim owned them, the first had been their standby, and they had not yet been given another. One member of three can't go on.
Our second kills had spared that owner with one standby, where all its shards are at stake. Changes take [turns](pace.md) on their owner, and a whole share takes 2 s. With eight standbys each owner had only an eighth to mend.

The turns spare an owner that must send a log, and now a backup sends it. So these changes take no turn.

| That owner is killed 400 ms after its standby, with 110 to 140 MB of log | Longest pause, ms |
|---|---|
| Eight | 233; 239 |
| One, with turns | Stopped twice. In the traced run 15 of its 21 shards did not open, and 41,000 requests were refused |
| One, without | 201; 141; 120, and no error |

A plain kill then paused for 142 and 132 ms. Two members of three that die within one change of epoch still stop a shard until one returns, and with one standby that is all of an owner's shards.
Two standbys were not run again, and one wins without them.

## What it costs

- An heir replays for 1.1 to 1.5 s at 2 Gbit/s, against 0.25 from its own log in memory. A backup answers its reads meanwhile, with a p99 of 30 ms against 25 to 30.
- The older log of a lost standby's shards has its third copy after about 4.2 s, against 2.5. One node copies it all, a piece for each sync. It stays on two machines in two zones. A deeper window would fill that node's link, and was not tried.
- Backups send what write nodes did: up to 840 MB from one, in a cluster with only two in each zone.

## Checks

`models/epoch.pml` already had an heir that was no member, but with four nodes it could not also bring a new standby. With `FIRST=STRANGERS` it has five. Spin finds no error under any of the seven faults, in 12 to 77 million states each, and finds one if the tail is not copied.
The model has no trimming, so that former members keep their records rests on the simulator. Its checker of commits passed 200 further seeds with `--wide`, and 80 without.

Four tests of `Heir` failed in a build without the order of sources, the storing and the sharing.

# Time

Area: time. Kind: reference. State: as of 016d6a7b.

Values [expire](../../docs/commands.md#expiry), and keys that are gone [remember their versions](../../docs/commands.md#versions) for a while. Every copy must agree on whether
such a deadline has passed. So deadlines are compared with the shard's **logged times**, which never fall, and not with a machine's clock.

| Logged time | What it decides | Where the owner gets it |
|---|---|---|
| The **time of day** | When a value expires | From [the cluster's clock](#the-clusters-clock), or on a [standby](../../docs/archive.md) from the archive |
| The **measured time** | When a deleted key forgets its version | From its own boot clock, so no wall clock can shorten a version's life |
| **Forgotten** | A key that expired at or before this time of day has forgotten its version | It is the time of day as it was one version's life of measured time ago |

## Measured time

An owner starts each epoch from the time that the shard last logged, and adds what its boot clock measures while the log commits.
The code is in `src/shard/common/shard_clock.cc`.

| Case | What happens |
|---|---|
| Any number of wall clocks are wrong, or jump | Nothing happens. |
| The cluster is stopped or paused, or the shard can't commit | That time does not count, so versions outlive it. |
| The shard changes its epoch, as in a failover or a move | The time since the last stamp does not count. That is five minutes at most. |

A deadline is set before its deletion commits. So it lies `keep_versions_for` ahead, plus twice `request_timeout` and a second for the commit, plus a thousandth
for a boot clock that runs fast. With `keep_versions_for` at 0, nothing is remembered.

To know `forgotten`, the owner notes both other times sixteen times in each life, and passes the notes on in the manifest.
So an expired key keeps its version up to a sixteenth longer than a deleted one. Each note falls due by the setting under which it was made, and none before an earlier one.
After `keep_versions_for` is lowered in a shard that has deadlines, keys that expire later may therefore keep their versions until the old life is over. A lowering waits until every shard serves, and has logged the present value.

## Deadlines

A deadline that counts from now is worked out as its write enters the log, from the cluster's clock.
If that write has not committed after 200 ms, the shard's reads wait for it.

The logged time is ahead only if the clocks, or those of a restore's source, once were. A write with a deadline between the two times is then refused. A lead of up to 3 s is added to relative expiries instead.

## Stamps

A batch in the log may carry a **stamp** for each time. The shard's time at a position is the highest stamp up to there.
Runs and the manifest record it, so it outlives the log. Expiry logs only stamps, however many keys expire. A shard with no deadlines logs none.

| When | The stamp is |
|---|---|
| A deletion remembers a version, or a write's condition meets a deadline that has passed by the owner's clock | Part of that write's batch. |
| A read or a scan meets such a deadline | Logged alone, and the read is repeated. So no client sees a key expired before that has committed. A backup asks the owner, and redirects the read if it gets no answer in 500 ms. Deadlines are judged at the snapshot, so a repeat that has waited over 500 ms asks again. |
| A reply would be too large | Logged alone, and the read is repeated once, since expired keys may be the cause. |
| Enough of a deep run has expired or been forgotten | Logged alone, so that a merge can drop it. |
| A version is waiting to be forgotten | Logged alone every five minutes, so that the next owner loses little. It comes sooner early in an epoch, and when the last deadline is near. |

`time.stamps` counts the batches with stamps, and `time.asked_by_read` counts the reads that asked for one.

## Merges

A merge goes by the manifest's times. Every read of that manifest is at those times or later, so no merge changes an answer.
An expired value becomes a tombstone, which goes on hiding older values. Only a merge that includes the oldest run drops a tombstone, and only one with no version to remember.

Each run records when each sixteenth of its expiring bytes will have gone, and when each of its value files will have expired whole.
Such a file is dropped without being rewritten. What has expired counts as [garbage](deep.md), and brings on a merge at once if it is twice the size of the tables that the merge would write.
On a shard with no writes, a tenth of the live data is enough. The space in the deep levels is then back within about 90 s.

A shard's owner hands over early once a twelfth of its deep data, and 16 KiB, has expired.
The same 90 s then hold, unless more of its keys are about to expire: that shard is merged once half has gone. What expires while it is still in a top waits for the turn.

## Before `tercet upgrade`

Nothing expires before the upgrade. Release 0.3.0 logs the time of day in place of the measured time. So while a cluster may still hold that release, owners keep their shards' time up with the cluster's clock, and a stop counts.
A start of the whole cluster with most clocks far ahead then ends deadlines early.

The upgrade converts nothing. The measured time goes on from the last stamp, so each deadline keeps at least what was left of it.
A shard that 0.3.0 left idle, and that has not served since, keeps its versions longer by the age of its last stamp.

## The cluster's clock

The nodes agree on the time of day without a controller. Each keeps two times on its boot clock, and lets a deadline by the time of day pass by the
earlier and sets it by the later. The code is in `src/cluster/cluster_clock*`.

| Time | When it moves |
|---|---|
| The **shown** time | When most of all listed machines' wall clocks demand it, in two polls in a row. To raise a doubt, most that are up suffice. Each machine has one vote, and one that has not been heard demands nothing. |
| The **steady** time | Toward the shown time, once that has stood for 15 to 30 minutes, and only if it is within 2 s. Before version 3 it waits for a whole `keep_versions_for`, and then follows any distance. |

| Case | What happens to expiry |
|---|---|
| Fewer than half of the machines have wrong clocks | Nothing. A key expires at its deadline, to within the difference between the right clocks and the delay of the links, which is assumed to be under a second. If they become most of those that are up, they raise a doubt, which is a [known issue](../../docs/known-issues.md) (ST4). |
| A node's wall clock jumps forward, as after a virtual machine's pause that its boot clock missed | The node takes the time for unknown until another machine answers it, which takes about a second. If that machine's time agrees with its wall clock, it takes the time from the others. |
| A node's boot clock is slewed, or leaps | Once its steady time is 250 ms from that of most machines that are up, it takes their times. If only half disagree, the wall clocks break the tie, or deadlines pass by the earlier side. In a large cluster, 15 machines stand for all. After a silence of 1 s, it lets no deadline pass until most of them have confirmed that this time went by. Commands that set or meet a deadline wait for that, for a second at most. With the archive on, all writes do. |
| A node is cut off from most machines that are up | Its clock may be slewed unnoticed. So from 12 s on, its time is uncertain both ways by a twelfth of the further wait, which is the fastest slew. After a minute, a key gets `-CLUSTERDOWN` from 4 s before its deadline to 4 s after. From 24 s on, this is a [doubt](#a-time-in-doubt). The archive goes on by the steady time, unless a machine in reach disagrees. |
| Both clocks of a write node miss a pause | A write that sets a deadline first waits one round trip, for another machine to confirm its owner's time. If the owner is behind, the write gets `-CLUSTERDOWN` until the polls have corrected that. A gateway waits it out. |
| The whole cluster stops for less than a day | The stop counts once every node that is up has been heard. A machine that is listed as down is waited for as long as the stop seems to have lasted, and five minutes at most. |

### After a power cut

Wall clocks start from their hardware clocks, which may all be wrong alike. So a node saves in `node/time-synced` whether the kernel called its clock synced. If it did, that clock has no vote
after a start until a time daemon has it within 2 s again, or it agrees with a settled time. While most clocks have no vote, the time is unknown: keys with deadlines and relative expiries get `-CLUSTERDOWN`,
and other keys are served. `tercet confirm-time` ends the wait. The packaged units also start after `time-sync.target`, which waits for the sync if `chrony-wait` or `systemd-time-wait-sync` is enabled.

With no time daemon, a stop of over five minutes needs `tercet confirm-time`. Clocks that are wrong by less can't be told from a longer or shorter stop, unless they are behind the time that the cluster last knew.
Deadlines are then set and pass, and seconds are archived, by those clocks.

### A time in doubt

Expiry can't be undone, so no key expires by a time in doubt, and status shows the trouble `time-in-doubt`.

| Doubt | A key whose deadline lies between the two times | The archive |
|---|---|---|
| Most clocks step ahead by over 2 s | Is served, since the boot clocks tell that it is live | Goes by the steady time |
| They step back by over 2 s | Gets `-CLUSTERDOWN` | The same |
| The machines that are up are split evenly by over 2 s | Gets `-CLUSTERDOWN` | Has a hole |
| The owner has long been cut off from most machines | Gets `-CLUSTERDOWN` | Goes by the steady time |
| The cluster starts over a day ahead of the time in `node/time`, which nodes save every 5 s, or still waits for a machine | Gets `-CLUSTERDOWN` | Has a hole |
| It starts behind that time | Gets `-CLUSTERDOWN`, as does every key with a deadline, and every relative expiry | Has a hole |

A relative expiry or a `TTL` gets `-CLUSTERDOWN` if the doubt is over a thousandth of it. So a step of a minute refuses a lock of 30 s, and not a reading that lasts a day, which may then live that minute longer.
After a step back, a new absolute deadline between the two times is refused too. So a write with a deadline that has passed, or is under 4 s ahead, first waits a round trip to half of the machines that are up, and is refused without it ([ST5](../../docs/known-issues.md)). With 30 machines that span is 8 s, and with 100 it is 54 s. A [purge](purge.md) waits while keys get `-CLUSTERDOWN`.
A doubt ends when the clocks are set right, or when an operator runs [`tercet confirm-time`](../../docs/troubleshooting.md#the-time-is-in-doubt). That takes the clocks of most machines that are up, which save the step in `node/time-step` and `node/time-confirmations`, and the archive's [era](archive.md#how-the-archive-works) in `node/time-era`. A node that missed it takes the same step, if its wall clock then agrees. Otherwise its time is unknown until it hears a confirmed one that wall clocks agree with, or the time is confirmed again. No stop counts meanwhile, which `node/time-void` records.

A node asks every other machine once a second if there are up to 15, and takes them in turn in a larger cluster, where it also asks 14 neighbours every 7 s. A node whose own clock is more than 10 s from
the shown time logs a warning, and counts `clock.outvoted`.

A node that starts takes both times from one that runs, and settles its doubts by its own wall clock. Only if it hears none do the wall clocks decide alone, and that time yields to the time of a machine that turns out to have kept running. An empty or old etcd may then list
only some of the machines, so the first time needs most of the highest number that is listed, or that a node remembers in `node/machines`. Until that many clocks agree to within a second, the time is unknown, and status shows `time-in-doubt`.
A relative expiry then gets `-CLUSTERDOWN`. So does a command that meets a key whose deadline has passed by any clock that the node hears, or any key with a deadline if it hears fewer than half. Other keys are served.
`tercet confirm-time` lets the machines that are up decide.
A key that is deleted meanwhile, before `tercet upgrade`, keeps its version until it is written again, and `time.deadline_left_open` counts it.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### The cluster's clock

Boot clocks can fail too, when a virtual machine is paused or a daemon slews them. So a write that sets an expiry first
has another machine confirm its owner's time. A node whose steady time strays from most others takes theirs. One that is
cut off from most machines widens its uncertainty as time passes.

After a power cut, all wall clocks may be wrong alike. So a clock that a time daemon kept before has no vote until it is
synced again, or agrees with a settled time.

### A time in doubt

| Cause | A key that is due by one time and not by the other |
|---|---|
| Most clocks step ahead by over 2 s. | Is served, since the boot clocks show that it is live. |
| They step back by over 2 s, or are split evenly. | Gets `-CLUSTERDOWN`. |
| The owner has been cut off from most machines for 24 s. | Gets `-CLUSTERDOWN`. |
| The cluster starts over a day ahead of the time that it last saved. | Gets `-CLUSTERDOWN`. |
| It starts behind that time. | Gets `-CLUSTERDOWN`, as does every key with an expiry. |

A relative expiry or a `TTL` is refused if the doubt is over a thousandth of it. So a step of a minute refuses a lock of
30 s, but not a reading that lasts a day. Keys with no expiry are always served.

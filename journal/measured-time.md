# Two logged times: one that is measured, and the time of day

Area: time. Kind: decision. State: current.

[logged-time.md](logged-time.md) explains why forgetting is an event in the log. This page is about which time is logged.

## The problem

Up to 0.3.0 the logged time was the time of day, as most machines showed it. [W4a](bugs/W4a-a-minority-of-clocks-decided.md) and
[X41](bugs/X41-a-short-list-made-a-majority.md) each made the vote harder to fool, and each left a case. The last can't be closed by voting: a start with most
clocks a month ahead looks exactly like a stop of a month. The fault lay in the promise that a stop counts toward a version's life. Nobody needs that, and it is
the unsafe side, since messages that were held up by an outage arrive just after it. So the promise is now "at least `keep_versions_for`".

## The design

An owner starts each epoch from the last stamp, and adds what its boot clock measures while the log commits. A deadline is that clock plus the life.
Every later clock starts from a stamp that was made no sooner, and runs no faster than true time, so none reaches the deadline early.

The options were reasoned about and not built, except where a test is named.

| Question | Chosen | What lost, and why |
|---|---|---|
| From when does a new owner count? | From the start of its epoch. | From when it saw the last stamp, as a follower. That loses no time, but is wrong: an owner in between may count less, and set a deadline without raising the stamp. The follower is then ahead of that deadline's clock. |
| May an owner that stays keep its count over an epoch? | No. | It would have to prove that nobody served in between, also across a salvage. That is a second rule, to gain five minutes of seven days. |
| What if it has not replayed the log, and so lacks the last stamp? | A write that decides waits for a lookup, whose answer has the time. | The manifest's time is too low, and a deadline from there would be short by the difference. |
| How often is the time logged? | Only while a deadline is pending: after the least of five minutes, the epoch's age and an eighth of what is left, and at most once a second. | A fixed five minutes. W4a rejected measured time because a shard that moves more often than it stamps never forgets. With doubling gaps it counts at least half of each epoch (`TimePassesThoughTheOwnerKeepsChangingAndNeverTooFast`). |
| How does a backup know that a deadline has passed? | It asks the owner about any within five minutes of the logged time. | A clock of its own can't bound the owner's, since it does not know how old a stamp was when it arrived. |
| Does a pause count? | At most a second of it. | Counting it is safe only if the boot clock never leaps, which a restored virtual machine need not honour. |

**Cost.** A shard with deadlines logs 12 stamps an hour, about 10 more at the start of an epoch, and about 50 in the last 40 minutes of its last deadline.
Each counts as a write, so on an idle shard it leads to an install. For 4,096 shards that is 14 stamps a second in the whole cluster. Writes pay nothing new.

**Assumed.** A boot clock runs at most a thousandth fast. Linux steers it together with the wall clock, by up to 0.05% under ntpd. chrony may steer by up to 8% while it
works off a large error, and a version then loses at most that error.

## Do the tests have teeth?

| Fault put in | Caught by |
|---|---|
| The time of day is used after the upgrade too | Seven scripted tests |
| A stall or a pause counts | One scripted test for each |
| A deletion does not wait to learn the shard's time | `ANewOwnerThatIsStillReplayingCountsFromTheLastStamp` |

X41's own test at first passed without the fix, since a controller's folder had meanwhile come to list the nodes. It now wipes that folder too.
With the `clock` fault changed for a trial to move every clock by up to 57 years, 600 random seeds passed.

## The upgrade

Stamps and deadlines keep their encoding, and the measured time goes on from the last stamp. A deadline of 0.3.0 lies at least its remaining life above that stamp,
so nothing is converted. A new cluster's time starts at zero.

The danger is the other way round. An owner that logs the time of day would end every measured deadline that lags it. So the new rule waits for version 3, and a node must not
get a shard while it still believes in version 2. The answer to a report, which tells the version, can come after the map. The map carries the
[cluster's settings](cluster-settings.md), which exist only from version 3 on, so a node raises its version by them too.

The first plan was to delete the steady time and `node/machines`. They stay, because a cluster that has not been upgraded still rests on them, and expiry will.
What went is each backup's clock, the running on at 15/16, and, after the upgrade, open deadlines and a write node's wait for the time at its start.

## The second time, for expiry and the archive

This part was the design, and [expiry.md](expiry.md) tells what was built. `EXPIREAT`, `TTL` and a restore to a given second need the time of day, and must count a stop. They get a second logged time, **day**,
from `ClusterClock`. The two never mix: no deadline of one is compared with the other.

| | Measured | Day |
|---|---|---|
| Decides | When a tombstone forgets its version | When a value expires, and which second of the archive holds a change |
| In a batch | Two zero bytes and a varint, as today | A second kind of stamp, behind a new gate |
| In runs, manifests and answers | `time` | A new field beside it, which rises in the same way |
| In a state | The deadline of a tombstone | The deadline of a value, under the same flag bit |
| Logged | As above | When an expiry is set or met, and each second while the archive is on |

**The one place where they meet.** A key that expires counts as deleted, so it must remember its version for `keep_versions_for` of *measured* time, from a moment that is known only by *day*.

| Option | Verdict |
|---|---|
| The value carries a second deadline by day | It brings X41 back for every key that expires. |
| The value carries a measured deadline, guessed when it is written | Measured time never runs faster than day, so the guess is safe while the clocks are right. But it is too early if the clocks were ahead at the write, and the key then expires late. |
| The merge that makes the tombstone sets its deadline | A merge would change an answer, and copies on different manifests would differ. |
| The owner logs a deletion for each key | Mass expiry would become debt. |
| **The owner logs a third number, `forgotten`** | Chosen. A value that expired by day at or before `forgotten` has lost its version. |

The owner keeps a few pairs (day, measured) in the manifest, one for each sixteenth of the life. Once a pair's measured time is a whole life old, it stamps that pair's day as `forgotten`.
The number only rises and is the same on every copy, so reads and merges treat it as they treat the measured time today. A merge turns an expired value into a tombstone whose
deadline is marked as one by day, and drops it once `forgotten` has passed it. Clocks that jump ahead can then expire a value early, as in any store, but can't bring a deleted key back.

A standby takes all three numbers from its source's log and measures nothing. After `promote` it starts from the last stamp, like any new owner.
The steady time's lag, which is now `keep_versions_for`, should then be chosen for expiry alone.

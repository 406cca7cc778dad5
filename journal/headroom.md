# Relieving no more than the others can take

Area: control. Kind: decision. State: current.

## The problem

In [run 3 of the fleet](fleet-of-0.6.0.md#what-went-wrong), the judge emptied three write machines of 13. The other loops
then ran for 60 to 70% of the time and waited for a core for the rest, and 4% of writes were refused. There were three
faults:

1. A loop's business was its CPU time, so a full loop passed for two thirds full.
2. Only the rule for [weak machines](weak-machines.md) asked whether the others had room. The [main rule](relief.md) did not.
3. Two machines were emptied before the surge, and nothing but their own health could bring them back.

## How busy a loop is

| Measure | Outcome |
|---|---|
| CPU time | As before. It misses both waits |
| The time for which the loop is awake | It misses the wait for a core after each sleep |
| CPU time and the kernel's run delay | It misses stolen time, on kernels that keep that out of a thread's time |
| That, and the machine's stolen share on top | Reasoned. Run 3's loops came to 100% without it, while a seventh was stolen, so it would count twice there |
| **The larger of the second and third, in each beat** | Chosen. Neither can be too high |

`loop_busy_percent` now means this, so the advice on a cluster's size counts those waits too.

## The rule

It is `Headroom`. The owners are as full as the mean of their busier half.

| When | What happens |
|---|---|
| They would be under 90% full with a slow node's shards | It may lose them all |
| They would not, but it is overloaded itself, and half of its share fits | It loses half. Without this, a weak machine among busy ones would keep a share that it can't carry |
| Otherwise | It keeps them, unless it stands idle for 150 ms at a time |
| They are 95% full for 2 s, or 70% while one of them falls behind | Each relieved node gets a quarter of a share, and twice as much every 5 s while its own loop is under 70% busy |

A node that stands still or floods its link is not called back. After a recall, no relief may go back to so few shares
for two minutes, since loops that wait for a slow owner look as if they had room.

Shards move whole. Our first version spread the work evenly, but with 16 shards on seven owners two of them gain half. The
same two were too few to raise the mean to 95%, which is why one that falls behind lowers the limit.

The estimate errs toward keeping shards. In run 3, three times the writes made a loop only half as busy again. So between
about 80 and 90%, a weak machine stays and slows pipelines where it could perhaps have gone.

`ShortOfCores` gives simulated loops three fifths of a core. The thresholds have not been tried on real machines.

| Left out | An owner has a slow link at the peak | A surge comes after a relief |
|---|---|---|
| The wait for a core | It is relieved, and writes wait for 8.5 s | No shard comes back |
| The question of room | The same | |
| The recall | | No shard comes back |
| Nothing | It stays, and no write waits for 1 s | The first step comes after 5 s |

## One rule for a node that returns

Three conditions each kept duties from a node that was back from an outage: a slow link, a late loop with no shards, and
a late loop that had harmed clients before. They had different excuses, and the last had none for a hot shard's work
(HS1). They are now one line of `JudgeRelief`: what would harm clients is enough, with no patience and no trial, and with
the same excuses as for any node. It applies for 4.7 s after a write node's outage, and for 20 s after any node's second.

## Three tests that rested on their seeds

The figures are failures among shifts of the seed.

| Test | Cause | Change | Before | After |
|---|---|---|---|---|
| `TheOwnerOfAHotShardIsNotRelieved` | [HS1](bugs/HS1-a-hot-owner-passes-for-slow.md) | Excess load adds up | 3 of 32 | 1 of 48 |
| | | And a new member may wait for a late node | | 0 of 64 |
| `NoOwnerIsRelievedOfAShardThatIsFarTooHotForAny` | The same, and an heir that replays the hot shard's log has served nothing yet | Those two; and it inherits the excuse | 6 of 8, once | 2 of 8; 0 of 24 |
| `ThreeNodesThatAreSlowAtOnceAreEachBlamedForTheirOwnFault` | The peers waited for the stalling node's votes. So it did not stand out, and another node's trial could not end | Such waits count neither as the norm nor against a trial | 5 of 32 | 0 of 64 |
| `AWideOneIsNotRefusedThoughItsRangeIsWrittenAllTheTime` | With slow disks a move took over 2 s, so the leader began it again, in the middle of a lull | A change gets the time of eight usual syncs more | 6 of 16 | 4 of 16 |
| | A lull ran out of its allowance just before the last moves had ended | It spends none while they are under way | | 0 of 56 |

A node that had lost half of its share also waited 5 s to lose the rest, even if its loop was by then over 250 ms late.
That failed `ANodeWhoseCpuIsFarSlowerIsRelieved` once in 16 seeds, and it no longer waits. Now none of 32 fails.

## What a review found

A model that had not written this tried to break it.

**A node that stalls only while it has shards was called back once a minute,** for as long as the overload lasted. It lost
its shards 16 times in 15 minutes, against 5 with no overload. After a recall that fails, it now waits as long as it would to
climb back, which grows fourfold up to ten minutes. That makes it 6 times at most.

**`ANodeWhoseCpuIsFarSlowerIsRelieved` still fails at 2 of 36 other shifts,** such as 101 and 208. The swamped node serves
its backlog in a burst, so one report shows 1.15 times its peers' load, and that excuses it. It then goes silent, and has lost
its shards after 10 to 16 s. We left that: the owner of a hot shard looks the same, and taking its shards does more harm.

On real processes, an owner with round trips of 110 ms and one that stopped for 120 ms at a time each lost their shards once,
within 12 s. Four owners that shared one core with two busy programs read as about 70% busy, where their CPU time is a tenth.
By the rule, such a cluster keeps a node whose delays are under 150 ms. When the fourth of them joined, the slowest of 16
`RANGE` calls took 207 ms, against 47 before the change, and they were prompt again after about 10 s. That is one run of each.

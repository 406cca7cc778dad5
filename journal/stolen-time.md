# The machine is what is weak, and stolen time says so

Area: control. Kind: decision. State: current.

## The problem

The [rule for weak machines](weak-machines.md) first met real ones in a run on 35 virtual machines at a million writes a second. Eight of them had two write nodes each.
Write p50 was about 70 ms while no machine was weak, and 200 to 780 ms while one was. The rule failed in three ways.

We replayed the run's vitals through the real leader, on stand-in nodes. Vitals were sampled every 5 s, and stolen time every second. The old rules gave the run's own verdicts again: the backup's relief within 5 s, its failed trial, and one node of machine 6 relieved within 5 s of the real time.

| What happened | Why |
|---|---|
| Machine 6 had half its cores stolen, and kept its shards for five minutes | A backup had lost its votes, and that trial failed. Its goal was a sum of owners' waits under about 500 ms. The sum then stood at 875 to 1,933, of which machines 6 and 8 gave 600 to 775, as their stolen time had just doubled. We had suspected a change of load, but the load fell |
| Only one of its two nodes was emptied, so pipelines gained nothing | The limit of one in eight counted nodes. One was relieved, and 15 peers were one too few for a second |
| A starved node was found down for 60 ms, and lost its share to the rule for flooded links | Stolen time shows mostly in the round trip: 20 to 80 ms there, against 5 to 20 in the loop. The log blamed its link in most of its warnings. The samples are too sparse to replay this |

## Stolen time

A node now reads `/proc/stat` twice a second. The figure is stolen time over stolen and busy time, for the last 2 s.

| Machine | Stolen, of what it asked for | Round trip, ms | Commit p99, ms |
|---|---|---|---|
| Sound, loaded | 0 to 25% | 3 to 13 | 30 to 110 |
| Between | 30 to 40% | 7 to 28 | 55 to 220 |
| Weak, loaded | 45 to 70% | 8 to 84 | 65 to 520 |
| Weak, idle | 65 to 80% | 2 to 10 | |

The last row is the gain: it shows with no load, where the other probes look well. A sound idle machine reached 50% as well, of about one core, so a machine is taken to ask for at least two.
A share of all cores, as `top` prints, would hide a large machine of which few cores work.

| Guess | With stolen time |
|---|---|
| Is its own load, or a gain of shards, the cause? | Not asked |
| Did the relief help? | No trial, and an earlier failed one is no bar. Its waits no longer count in another machine's trial |
| Is it well again? | The probe says so, after 30 calm seconds. The blind wait was 4 minutes or more |
| Is it the link or the CPU? | The CPU, so the rule for flooded links leaves it alone |
| Is a holder weak? | It is named for as long as that lasts, so lookups go around it. A backup also loses its votes. Files stay |

It can't replace the guesses altogether. Some hypervisors report none, and a CPU quota or a neighbour in the same kernel is not stolen time.

## The machine

One node's proof serves for its siblings, and so does its relief by the [main rule](relief.md). They leave in the same tick, count once against the limit, and share a trial.
A sibling that has shown nothing stays, since one process may be slow alone. Placement needed no change: a node with no share is neither heir nor standby, and no log has two members on one machine.
A backup's failed trial now holds back only holders. An owner's still holds back all, as it may mean that the cluster is at its limit.

## What each step gained

The figure is the seconds, of 900 under load, in which a machine with 45% stolen owned a shard. The replay is open: a relieved node keeps the vitals that it had in the run, and heirs get no busier.

| Rules | Seconds |
|---|---|
| As before | 657 |
| Machines, and trials by role | 256 |
| And stolen time as proof | 222 |
| And a return by the probe, if 40% was stolen | 229 |
| And if 25% was (chosen) | 191 |

Before the last step, machine 3 had a mild spell of a minute at 38%, and then sat out four minutes while it was well. That used the one place, and machine 4 kept its shards at 65%.
So the blind wait is only for a weakness that stolen time does not explain. The price is that machine 6 came back in a calm minute, and had to leave again.
No machine lost a shard while under a quarter of its time was stolen. What is left is the 14 s of each proof, and times at which two machines were weak at once.

The floors come from this one run, and have not been tried on another. It kept no stolen time for holders, so their rule rests on tests alone.

## Two margins of the main rule

Two simulator tests failed after this change, though neither has siblings or stolen time. Both had been passing by a margin that another seed removes.

| Test | Cause | Change | Seeds that fail |
|---|---|---|---|
| The owner of a hot shard stalls | Its first report of harm told of a commit of 1.2 s, and only then did 2 s of patience begin. The shard's 8 MB of log then took over a second to move | Harm has lasted at least as long as the commit that shows it | 5 of 7, then 0 of 12 |
| Three nodes are slow at once | The peers waited for the stalling node's votes, so for 2 s it did not stand out by four times, and 5.6 s of evidence were dropped | Evidence is kept while the probe stands out and its clients wait for over 100 ms | 2 of 9, then 0 of 12 |

## Tried afterwards, in the simulator

| Case | Result |
|---|---|
| Stolen time spreads to all 16 owners, one each 20 s | At most one machine is empty at a time, and all have shards in the end |
| Two owners, and a starved node in each role | Each log keeps three members, and nothing moves after the relief |
| Spells of 25 s, every 100 s | Nine cuts in 16 spells. The node is out for ten minutes, returns to a full share between two spells, and then loses a step in each. It never settles |

## A late loop that fails over before it is judged

`NearTheLimit.ANodeWhoseCpuIsFarSlowerIsRelieved` failed at its own seed, and at none of eight others. The node's loop was
so late that it passed for a crash before its slowness had lasted for long enough to count. It got its shards back within a
second, was then excused for having just gained them, and failed over again. Clients waited for up to 6.7 s.

Now a node loses its share at once if its clients were harmed before an outage, and its loop stands out after it. A node
that only froze shows no harm before, so it is left alone. The test passes unchanged, at its seed and seven others. The test of a hot
shard failed at one of eight with this rule, which is about its rate before (HS1). It has since become a part of [one rule for returns](headroom.md#one-rule-for-a-node-that-returns).

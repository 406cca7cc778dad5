# Spreading the copies of a lost holder

Area: control. Kind: decision. State: current.

## The problem

On the [rings](placement.md) a backup had all its shards in common with two others. Its files came back at the rate of two links, in a fleet of any size. And one run on real machines filled a backup at only 20 MiB/s.

## Placement

The first layout now trades the last backup of most shards between nearby machines. Later choices avoid a backup that has an eighth of its shards in common with the shard's other one. No file moves only to gain spread.

The **gain** is how many times sooner the copies are back than over one link, by the busiest sender or taker. These are from `tests/control/spread_test.cc`, with 1,024 shards and no zones.
The second figure of each pair is for a fleet in which as many backups are replaced as it has.

| Shards in common with | Gain at 6 backups | 12 | 30 | 60 | Sets of three holders, at 60 | Mean peers, at 60 |
|---|---|---|---|---|---|---|
| 2, as before | 2.0, 2.2 | 2.0, 2.3 | 2.0, 2.4 | 2.0, 2.4 | 60, 154 | 4, 6 |
| **8, chosen** | 2.7, 2.6 | 5.0, 4.8 | 6.9, 5.3 | 6.8, 5.3 | 248, 282 | 8, 7 |
| 16 | 4.0, 2.6 | 5.0, 4.7 | 6.9, 6.9 | 8.5, 6.2 | 480, 414 | 16, 8 |

Sixteen gains little, because takers fill up to the top of their band of 10%, so about ten take all. The gain therefore stops growing near 30 backups, and from there the time falls only as each holds less.
With three zones the lost backup's own zone must take all: the gains are 1.0, 2.9, 3.8 and 7.0.

We first shifted each batch along the ring, and the row for 16 is of that version. Where the backups did not divide by three, it put two holders on one machine, and mending that left shares 20% apart. Trades can't change a share.

## The risk

This is worked out for 60 backups and 30 merge nodes on 90 machines, 1 TB each, 200 MB/s to spare on each link, and disks of which 5% die in a year. With a rate of failure λ and a time T to copy, each set of three is lost at a rate of 3λ³T².

| In common with | T | Three failures in a row lose a shard, a year | Three machines destroyed at once lose a shard | Five |
|---|---|---|---|---|
| 2 | 42 min | 1.4 in 10¹⁰ | 0.05% | 0.5% |
| 2, after the replacements | 35 min | 2.5 in 10¹⁰ | 0.13% | 1.3% |
| **8** | 12 min | 0.5 in 10¹⁰ | 0.21% | 2.1% |
| 16 | 10 min | 0.6 in 10¹⁰ | 0.41% | 4.0% |

So spreading lowers the risk from separate failures, and **raises that from simultaneous ones fourfold**, with a quarter as many shards lost each time. Zones are the cure for failures that come together, since no set lies in one.
[Waiting ten minutes](reboots.md) for a backup at most doubles the third column for 8, which is still below the old figure. We chose 8 because it is the least that brings T near that wait.

It also costs packets. With 12 backups at 200,000 writes/s, in three alternating runs on a busy machine, the backups took 3.6 to 3.9 s of CPU before and 4.5 to 4.8 after.
Write nodes took 14.3 to 16.2 and 15.5 to 16.6. That is about 8% of all server CPU, at a load that is light for so many nodes.

## The window

We guessed that the window was too small for a real round trip. It was too large: 12 MiB filled the link, and its queue too. `LinkWindow` now sizes it by pings to the sources.
These are from `benchmarks/rebuild.py fill` on a busy machine: 1 GB over a link of 125 MB/s and 2 ms that a write node shares.

| Window | Share of the link | Write p99 against calm |
|---|---|---|
| 12 MiB, in two runs | 88%, 93% | 2.2, 1.8 |
| A queue of up to 1 ms | 56% | 1.1 |
| **Up to 2 ms,** in two runs | 72%, 79% | 1.1, 1.2 |

A rule on the chunks' own delay was only reasoned about. That delay includes the source's disk, which needs a larger window and not a smaller one.

**The 20 MiB/s was not reproduced.** Our best guess is small files, six at a time, on loops that took tens of milliseconds for each step. Up to 32 small files now travel at once.

## Both together

`benchmarks/rebuild.py spread` removes a dead backup of 200 MB, with links of 12.5 MB/s, over one of which that takes 16 s. One run each, on a busy machine, with the epoch changes included:

| Backups | 12 | 24 |
|---|---|---|
| Before | Not done after 25 s | Not done after 25 s |
| Now | 4.3 s | 3.6 s |

These links drop what would wait for over 50 ms, so the old runs probably suffered more from their window than from their layout. With 10 MB/s, and no cap on the merge nodes, 12 backups took 7.8 s before and 5.1 s after.

With links of 5 MB/s and 6 backups the new code at first did not finish either, because the takers [took each other's queue for calm](bugs/RB1-a-rebuild-flooded-thin-links.md).

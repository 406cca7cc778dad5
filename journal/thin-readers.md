# Thin readers stay in the rounds of a far stream

Area: speed, gateway. Kind: decision. State: current.

**Result.** At 12,000 writes a second, an owner sends 2,140 packets in place of 3,390. A pool's reads then take 21 ms in
place of 11, and an operator's as long as before.

## The problem

A read that is served at once costs its owner four packets: a question, an echo for its partner's, a batch of keys and a
reply. In the rounds it [rides on the stream's](reads-ride-along.md). A connection got there only for a second after it had
sent while it was owed a reply, and a thin one seldom does. The quicker the cluster, the fewer stayed. On 32 real machines,
half of the CPU followed neither the writes nor the beat, and a backup had five unhurried reads a second in the surge.

There were four causes, and a first trial had mended only the first.

1. Patience lapsed after a second with no overlap.
2. Membership of the rounds lapsed after 32 ms with no input.
3. A pool's connections take turns, so most never overlap at all.
4. They were not packed, and so stayed on threads that had no stream.

## The rule

On many far links, an input renews its connection's patience if **no reply has prompted it.** A loop sends its next request
at once or after the same pause, so the pause must differ from the last by 8 ms, and by a beat more in the rounds. That holds for:

- **A connection that has ever overlapped.**
- **One of a pool, if it has never written.** A pool is eight or more open connections that one program opened in the same
  quarter of a second. Over TCP, a program is a user and a control group, or else a host.

Such connections stay in the rounds for a second, and count as pipelines for packing. A thread with many far links is packed
from 20 requests a second, and not from 500.

So these are served at once: a connection by itself that has always waited, any loop, whatever sends less than once a
second, and all lone writes. The first write on a pool's connection may wait for one round.

## What each part gains

The setting is that of [the rule for streams](streams-by-rate.md#what-it-gains-by-itself). The first table has 24 owners at 1,500
writes a second. Links were slowed for half a second at the start, so that every connection had overlapped once.

| | An owner's questions and echoes | Its replies to reads alone | A backup's questions | Read p50, ms |
|---|---|---|---|---|
| Before, with or without that stall | 112 | 43 to 46 | 18 to 22 | 9 |
| Streams by rate and lasting patience, with no stall | 98 | 39 | 20 | 9 |
| The same after the stall | 6 | 13 | 10 | 22 |

The second has 12 owners at 12,000, two threads in each gateway, 32 connections of each kind and no stall. The cores were
full, so its latencies are rough.

| | Owner: sends; wake-ups | Merge node | Backup | Gateway | Read; backup read, p50 |
|---|---|---|---|---|---|
| Lasting patience alone | 3,390; 2,895 | 1,037; 1,455 | 678; 1,040 | 2,173; 2,459 | 11; 14 |
| And pools | 2,176; 2,137 | 606; 833 | 555; 914 | 1,743; 1,446 | 22; 27 |
| And packing from 20 a second | 2,139; 2,256 | 741; 1,082 | 478; 896 | 1,719; 1,609 | 20; 26 |

The last row shows no gain, since the readers had moved with the writers. It is for those that become patient later, and
has only its unit test. In the middle row owners had turned from their merge nodes to backups for some keys.

With all the other work on wide clusters, 24 owners chose the beat of 16 ms. At 1,500 and 5,000 writes a second, each sent 886
and 988 packets, of which at most four were questions, echoes or replies to reads alone. A read took 23 to 25 ms, and 32 from a
backup. Through the kill of an owner there was no error and no wrong answer, and a lone reader took 8.9 ms.

## Wrong guesses

- **That one overlap in a connection's life would do.** It does after a stall, but a reader with six reads a second needs one of 170 ms.
- **That opening together tells a pool from an operator.** Our own lone reader began with the load, as the same user, and went from
  10 ms to 19. A test script would do the same. We then asked only for a pause of a beat. With the rule about steady pauses it takes 8.5 ms.
- **That the sender tells them apart.** Over TCP the kernel names no process.

## The price

A real pool's callers do wait for each reply. Beside a far stream on their gateway, their reads take 10 to 13 ms longer at a
beat of 8 ms, and 14 to 20 at a beat of 16. A script with random pauses of under a second pays that too, if it connects with
such a pool as the same program. A pool that grows one connection at a time is not seen, and costs as before.

## Other options

| Option | Outcome |
|---|---|
| Every thin read waits for the round | Not built. It slows operators |
| Confirm reads by a lease, with no question | Not built. Reads would then rest on clocks |
| [Owners serve the unhurried reads that ask for a backup](patches/backup-reads-ride-on-owners.patch) | At 16 ms, a backup's sends fell from 496 to 329 and its wake-ups from 910 to 686, and a gateway's sends from 978 to 831. Owners' counts did not rise. Not kept: the client has asked for a backup, and a heavy reader would land on the owners |
| Backups ask their owners every 32 ms | Not built. They ask only 35 to 60 times a second, so it would save an owner about 20 packets for 8 ms |

## What is left

A backup still receives and sends a packet for nearly every read, since a round has far fewer reads than a gateway has backups.

Each test of `ReaderBesideAFarStream` and `PoolBesideAFarStream` but one was seen to fail with a part of the rule taken out.
The one is `IsServedAtOnceAgainWhenItsRepliesSetItsPace`.

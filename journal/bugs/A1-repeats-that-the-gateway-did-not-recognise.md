# A1. Repeats that the gateway did not recognise

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model that tested the fix of [W41](W41-a-default-timeout-repeated-a-pipeline.md), before its release. The first two cases came from reading, and the third from 120 clients that timed out and sent their pipelines again through four outages.

| Case | How it showed | Cause |
|---|---|---|
| The first write waits behind a scan of all shards | `RANGE a z`, `INCR n` with a timeout of 2 s, in an outage of 5 s: **counted three times**, with no error | A pipeline could stall only once it had dispatched a write. Until then nobody read the connection, so the hang-up was not seen |
| The gateway has started while no node answers | A lone `INCR`: **counted three times** | The same, and a wait for the first node did not count as a wait for the cluster |
| The repeat stalls before its first write, at a scan that the original had passed | 8 pipelines were **applied twice** in 958 timeouts, and 3 in 927 | The repeat had used up the record of the original. Having written nothing, it left no record of its own |
| The client gives up within 0.4 s of a reply, as one may that times a whole pipeline | In the simulator | Each reply ended the stall |

A wrong guess: the third case looked like a race between a timeout and the end of an outage. Each client's own timeline showed that it always took three attempts.

There was also an error for innocent clients. The length of a repeat was counted in bytes alone, so a client that sent only its beginning had later, unrelated writes refused, however much later.
And a large command that had been answered long before still counted as a piece of the stalled pipeline.

**Fix.** Input that has not been dispatched counts as a possible write, and any pause counts as a wait. A repeat that is given up is always remembered. A stall lasts until the pipeline is answered or the client sends more.
Five seconds at rest end a pipeline or a repeat. The same clients then had no write applied twice in 951 timeouts.

**What is left.**

- A gateway that is itself frozen for longer than the timeout finds the commands and the close together, as `nc` sends them. It runs both them and the repeat: a freeze of 3 s made an `INCR` count twice.
- A client may give up in the instant in which its last reply arrives.
- A library may write a short pipeline in pieces. If one is answered before the next is sent, or if those of the repeat come over 50 ms apart, the two do not begin alike. This comes from reading; eight runs of Ruby's `redis` 4.8, four of them beside a busy thread, did not show it.

**Tests.** `GatewayRepeats.*`, `FreshGatewayRepeats.*` and `test_a_write_that_waited_behind_a_scan_is_left_to_the_repeat`.

**A first sending that a broken link delivers late,** after its repeat has run, still runs. This comes from reading. It arrives with its close right behind it, just as `nc` on that machine sends a new write, and only its sender's kernel knows its age.

**Since 0.5.0** [the sender's fence](../sender-fence.md) covers the three cases that were left, for clients on the gateway's machine. `tests/ops/test_sender_fence.py` has the first two, and `APieceThatWasAnswered*` the third.

**Seen to fail** in today's code, in which the fence has replaced the first fix. With no fence for writes, 12 of the 17 simulated tests failed. When the input of a client that had stalled and hung up was still run, two did,
and so did `test_a_write_that_waited_behind_a_scan*`: the first sending ran, and the repeat was refused.

## Why the rest has no fix

Each case has a twin in which the second write is new and must run, and in which the gateway that gets it has seen the same bytes at the same times.

| The repeat comes | Its twin |
|---|---|
| After a proxy took the reply and closed in order | A script that reads its reply, exits, and is run again |
| After the fence | A program that was told of a timeout, and later counts something else. A fence with no end would refuse it for good |
| At another gateway | A program that moves to its second gateway between two calls, while the first is dead or cut off and can tell nobody |
| Before its first sending, whose close may be delayed still longer | Two connections of a pool, with one write each |
| From Jedis, after a reset took the reply | Jedis reads the reply and closes, which it always does with a reset ([JL1](JL1-JL3-JL11-replies-were-taken-for-read.md)) |

Only a name for each write, given by its client, tells them apart. `IFNEWER` is one.

**Since 0.6.0,** a hang-up within 100 ms raises a [lenient fence](../exact-repeats.md), which stops a repeat in a
connection's first call. That page says why `QUIT` and Jedis stay exempt. The tests are `AClientThatHangsUpAtOnce*` and
`test_so_is_one_that_follows_a_hang_up_at_once*`.

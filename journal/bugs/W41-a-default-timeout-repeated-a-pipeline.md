# W41. A library's default timeout repeated a pipeline that the gateway held

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model that was writing the tests of the gateway's clients, before its release, and again by a model that tested the first fix.

**How it showed.** A pipeline had an `INCR` for a slot whose owner was dead, and one for a healthy slot. The controller was held up for 7 s. The healthy counter rose by two, with no error.

**Cause.** Replies come in order, so the gateway held the second reply behind the first, for up to its deadline of 10 s. redis-py 8 gives up after 5 s and sends the whole pipeline again on a new connection.
go-redis does so after 3 s. The design had assumed that only a user sets such a timeout.

**The first fix** knew redis-py 8, go-redis and Jedis by the name in `CLIENT SETINFO`, and cut their deadline to half of their timeout. It had been written from their sources.
The first other library that was run, Debian's Ruby client 4.8, gives no name, and counted twice with its defaults. Names also cost errors in outages that the library would have sat out.

| Client, and a pipeline of `INCR held`, `INCR healthy` | Outage | With names | Now |
|---|---|---|---|
| Ruby's `redis` 4.8, defaults | 7 s | **Healthy counted twice**, no error | `-UNCERTAIN`, once |
| redis-py 7.4 with `socket_timeout=1` | 2.5 s | **Three times**, no error | `-UNCERTAIN`, once |
| The same with 1.5 s, and 30,000 more `INCR` of the held slot | 7 s | **48,430 counted** | `-UNCERTAIN` for those that may have run; at most 30,000 |
| redis-py 7.4 with the timeout and name of 8.0 | 2.5 s | `-CLUSTERDOWN` | No error |
| The same, with only the held `INCR` | 7 s | `-CLUSTERDOWN` | No error |

The third row showed a second cause. The gateway reads 8,192 commands ahead of their replies, so it did not see the client hang up, and ran the rest of the old pipeline beside its repeat.

**Fix.** The gateway recognises the repeat itself, whatever sent it (`gateway/repeat_detector`, `gateway/stalls`), and has one deadline for all.

- Each connection keeps the first 2 KiB of what it has sent since it was last owed nothing. That is one small copy for each pipeline, and no command is hashed.
- After 0.4 s without a reply, those bytes go in a table that all threads see, and the connection is read to its end.
- A client that hangs up after 0.4 s of silence both ways has given up. One that closes right behind its commands, as `nc` does, has not, and time in which the gateway was not reading does not count. What was not yet dispatched is never run.
- The next pipeline with the same login and the same first bytes is the repeat. Its writes get `-UNCERTAIN`, as far as the first had come. If no write of the first had left the gateway, nothing is remembered.
- The repeat can overtake the close, which another thread reads. So a pipeline that begins like a stalled one waits until that thread has looked again, for about 10 ms.

Two programs may send the same pipeline, and the wrong one may then get the errors. Its writes are not run, and the true repeat's are, which is an outcome that `-UNCERTAIN` allows.

| Set aside | Why |
|---|---|
| One short deadline for all | It would have to be under the shortest timeout less a node's wait of 1.5 s, so under 1.5 s for go-redis and under nothing for a timeout of 1 s. Every slow failover would give errors to libraries that are happy to wait |
| [Answering before a named library's timeout](../patches/answers-before-a-timeout.patch) | It needs the name and the default |
| Refusing each write that equals one of the lost pipeline | Every other program's `INCR total` would fail |
| Holding a pipeline's later writes behind a held one | The earlier ones are repeated too |

A wrong guess on the way: the refused writes of a repeat are answered at once, so each piece of a long one looked like a new pipeline, and a third attempt went unrecognised. Real redis-py showed it, with 30,000 commands.

**What is left.** The table is one process's, so a repeat that goes to another gateway, or to its successor, is run. So is one after a timeout of under 0.8 s, one that comes over 5 s later,
and those that [A1](A1-repeats-that-the-gateway-did-not-recognise.md) leaves. go-redis 9, Jedis and redis-py 8 could not be installed, so redis-py 7.4 stood in with their timeouts.

**Tests.** `GatewayRepeats.*` and `test_a_pipeline_that_a_library_repeats_after_its_own_timeout_is_not_run_again`.

**Since 0.5.0** the detector is gone, with what it left. [The sender's fence](../sender-fence.md) takes its place.

**Seen to fail** in a build that raises no fence: `GatewayRepeats.APipelineThatIsSentAgain*`.

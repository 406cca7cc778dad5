# GP1. An orderly stop of a gateway made libraries write twice

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model that read the code of the stop, before any release had it. **Fixed.**

**How it showed.** With default options, 15 stops and starts made redis-py 7.4 count 102 increments twice, and ioredis 10, with no error. The Python
program had a second, busy thread, and the other computed for 15 ms between commands.

**Cause.** The gateway closed a connection as soon as all its commands were answered and its socket was empty. That does not show that the client has finished.
redis-py sends a pipeline in pieces, and its thread may wait 5 ms between two. It met the closed connection, and sent the whole pipeline to the next gateway. ioredis had
replies waiting in its kernel, dropped them when a send failed, and sent those commands again.

**Fix.** Each connection stays open for a second after its last command that was run, and what comes meanwhile is refused. A pipeline thus gets all its replies, and
what a library sends again after the close has never been run. The same programs then counted nothing twice in 9 stops. They get errors for that second, which a reload does not cause.

Closing only the sending side would have helped ioredis alone.

**A second fix.** A client that stood still for longer than that second could still repeat its writes. For it the stop is the same as a crash, so the stop must count as one.

| Which stops count as a crash | Verdict |
|---|---|
| Each that closes a connection which has written | It needs no second of refusals, and leaves no gap. But pools keep idle connections, so nearly every stop would cost ten seconds. |
| Each that finds a reply unread or input waiting as it closes | A busy client always has something under way, though only refusals. |
| **Each with a client that never catches up** | Chosen. |

A client has caught up once no input of it waits, and it has no more bytes left to read than its refusals make up. The second begins only then. For TCP the gateway asks the kernel about the client's own
socket (`sock_diag`). A client that does not catch up keeps its connection until the stop runs out of time, and that already counted as a crash, so no new state was needed.
A client on another machine can't be seen to catch up. With 8,000 idle connections a stop took 1.2 s, and with two 1.1 s (one run each).

The second itself stays, since the kernel's answer does not help a library that reads while it sends.

**What remains.** This is reasoned, and has not been seen. Such a library could stand still for over a second exactly between two commands of a pipeline, with every reply read. It then looks like an idle client.
So does a stalled client behind a proxy on the gateway's machine, since the proxy reads for it.

**Tests.** In `tests/ops/gateway`: `test_a_stop_does_not_cut_a_pipeline_whose_sender_is_held_up`, `test_a_client_that_stands_still_through_a_stop_can_not_repeat_its_pipeline`,
`test_a_stop_counts_as_a_crash_if_a_client_on_another_machine_stays` and `test_a_stop_is_no_crash_if_every_client_has_read_its_replies`.

**A third fix.** A client that is not seen to finish now gets [the sender's fence](../sender-fence.md), and the stop is no crash, so one remote client no longer costs everybody ten seconds. A recent writer whose last call had several commands and 2 KiB is fenced too, as it may be stalled behind a proxy.
That costs a collector which had in fact finished ten seconds of its unversioned writes (FG3); a reload costs nothing. Release 0.4.0 reads no fences, so going back to it dropped a watch (FG8); such a stop now leaves a marker that only 0.4.0 takes for a crash.
A stalled client behind a proxy that writes each command by itself is still missed. The test is `test_a_stop_fences_a_writer_on_another_machine_and_nobody_else`.

**Seen to fail** in today's code. With no second of refusals, `test_a_stop_does_not_cut*` failed. With every client taken for finished, `test_a_client_that_stands_still*` failed in all three ways, and so did `test_a_stop_fences_a_writer*`.

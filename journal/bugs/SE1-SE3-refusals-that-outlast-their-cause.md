# SE1, SE3. Refusals that outlast their cause

Area: gateway. Kind: bug. State: open.

**Found by** the sweep, in 3 of about 1,900 seeds: "a write was fenced though no writer of its key had just lost a connection". It has two causes. In both, a write is refused with an explicit error and is not run, so no answer is wrong.

**Wrong guesses.** The moving of connections between threads: no connection moves in these seeds. The checker: the manual promises what it demands, so it is unchanged.

## SE1. A pause goes unseen while input waits

In seed 8874, a write was rightly quarantined, which barred its slot for that connection. The client read the refusal, and later sent nothing for 2.5 s. Yet its next two writes to the slot met the bar.

**Cause.** `Session::NoteQuiet` sees a pause only once all input has been dispatched. This connection's input waited behind slow requests for nearly five seconds.

**A fix** must note the place in the input at which the client paused, and end the bar when dispatch reaches it. That touches the order of retried writes, and was not tried.

## SE3. An orderly close restarts a quarantine

In seeds 1026 and 1374, a stalled connection got its replies, the last of them `-CLUSTERDOWN`, and its client closed it at once. The history shows no lost reply. Yet the gateway called `SenderQuarantine::Restart`, as for a client that has given up, and the sender's quarantine began anew. One lasted 26 s, and the other 19 s.

**Cause.** `ConnectionTracker::stalled_` was still set when the connection ended. Why is not known. Either no `Watch` came between the last reply and the close, or the gateway still had a request of its own under way.

**A fix** must restart only if the client may lack a reply. Too narrow a test would let a repeat run twice, so none was made in haste.

**Tests.** `tests/known/refusals_test.cc`. That of SE3 only runs the two seeds.

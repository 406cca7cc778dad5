# SE1, SE3. Refusals that outlast their cause

Area: gateway. Kind: bug. State: fixed.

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

## The fixes

**SE1.** The gateway notes the place in the input at which the client was quiet, and what it had read by then. Dispatch takes that for heard when it reaches the place. No pause is noted while a bar lingers, since the linger goes by a write's arrival.
That passed the scripted test and not seed 8874: a bar turns its refusals into writes that are left out half a second after its cause was heard, and that time began only at dispatch. It now begins at the pause.

**SE3.** A trace of both seeds showed hang-ups with every reply delivered in the same millisecond. The last reply leaves after the step that looks at the stall, and the next look is up to 100 ms away. A hang-up now ends the stall itself if all is answered, delivered and read, which is what that look would have found. Both seeds pass with this fix alone.

The tests are now `GatewayInAStall.*`.

# How a gateway restarts, stops and crashes

Area: gateway. Kind: decision. State: current.

## The problem

A gateway exists so that stock libraries meet neither a redirection nor a closed connection. Its own restart would close every
connection of a machine at once. Libraries then send again what was unanswered, and a counter goes up twice. A prototype showed how much
that matters: five kills of it gave 135 silent wrong results, and eight kills gave none once it refused writes for its first ten seconds.

Refusing at every start would make each upgrade an outage of ten seconds. So there are three ends to tell apart: a restart, a stop and a crash.

## A restart

| Option | Why not |
|---|---|
| Share only the port (`SO_REUSEPORT`), and let the old process drain | Pools keep connections for months, so the old program would never go. Connections in the old listener's queue are reset. |
| `exec` the new program in place | The pid stays, which suits every supervisor. But nothing is left to go back to if the new program rejects its flags or can't reach the cluster. |
| Park the sockets in systemd's store of descriptors | The same, and it works only under systemd. |
| **Start a second process, and pass the sockets over a Unix socket** | Chosen. The new one does all that can fail while the old one still serves. |

The new process gets the listening sockets first. It starts its threads, loads its certificates and hears from the cluster. Only then does it
say that it serves, and until that message the old one has changed nothing. At first the new one was excused from reaching the cluster if the old one did not
either. A test then replaced a gateway that had only just started with one that had no TLS. The excuse had bought nothing, since a corrected address does answer.

Connections move one by one, each once all that it has sent on is answered. No request is ever in flight across the move, so nothing of a link to a node has to be
carried. The alternative was to quiet all connections and move them together, which would have let one request in a failover hold up everybody.

With 8,000 connections the move first took 0.85 s, and busy clients waited up to 1 s, because the new process read one message for each turn of its loop.
Reading up to 256 at once brought that to 0.13 s, and the longest wait in 25 restarts to 0.25 s. Those are single runs on a machine that was busy with other work.

Moving them one by one has a price: two processes serve one pool at once, and a read from a backup through one could be older than an earlier read through
the other. With TLS that lasts for as long as the old connections. I first meant to copy the shards' positions at the end and to read strictly
until then, which would have turned `READONLY LOCAL` off for months. The table is only atomics, which the threads already share, so it lives in a
`memfd`, and both processes map it.

A first design let the old process take the port back if the new one died halfway. But it can't tell that from an operator who stops the new
one, and the gateway would then come back to life. Now the old one only keeps the connections that it had not sent yet.

Under systemd this is `reload`, since `restart` stops the old process first. A signal to the old process could not tell the operator that the new one had failed.
So `ExecReload` runs the gateway's own command with `--background`, which returns the outcome, and systemd follows `PIDFile`.

## A stop

Answering all that was taken and then closing is not enough. A blocking library sends a whole pipeline again if any of it goes unanswered, so a
cut in the middle of one repeats its first half. The first design closed a connection at a moment when it had no input waiting, and that
[was wrong](bugs/GP1-an-orderly-stop-made-libraries-write-twice.md). Now such a moment, or the end of the first second, only ends its service. Its commands are then refused until the kernel shows that the client has read
the other replies, and for a second more. A client that is never seen to do so makes the stop run out of time, which counts as a crash. Counting every stop as one would have been simpler,
but each would then cost ten seconds.

A second signal used to end the process at once, as a crash. But `timeout` signals both its child and the child's group, and a stop is over in 5 s anyway.

## A crash

One marker for the gateway, made at the start and removed at the end, fails in three ways: the old process of a restart removes the new one's; an old
process that still serves TLS can crash while the new one runs; and a restart within the ten seconds ends them early. So each process has its own marker, and
keeps it locked. A marker that nobody has locked is a crash. A process that knows of other markers tries their locks five times a second, and
it removes a dead one only when the ten seconds are over. They [count from the cluster's first answer](bugs/GP3-the-ten-seconds-ran-out-before-the-cluster-answered.md).
Processes that run at one time [learn of a crash sooner](bugs/GP4-a-pool-repeats-a-write-at-the-other-process.md), through robust mutexes that each write looks at.

The marker has no time limit, since some libraries keep unanswered commands for as long as they try to connect. It does hold the cluster's id, so that a
new cluster on the same port does not pay for the last one's crash.

## Status

A gateway knows no controller and holds no secret. If each of its links reported to its node, a thousand gateways and a thousand nodes would make a million
notes, and a gateway with no logged-in client would make none. So it leaves one line at one node every 2 s, with no login. Anybody can do the same,
so the notes are bounded, made printable, and used for nothing but showing.

## What is left

- A library that sends again later than ten seconds after the new start, or to another gateway, can still repeat a write.
- A stop takes a reply for read once it has left the client's socket. The page of [GP1](bugs/GP1-an-orderly-stop-made-libraries-write-twice.md) says when that is too early.
- The tests run the unit with a stand-in for `systemctl`, and have `systemd-analyze` check it. That systemd follows the pid file has not been run.

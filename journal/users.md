# Users

Area: security. Kind: decision. State: current.

## The problem

There were two shared passwords. Ingest could delete everything, billing could read everything, and whoever ran `tercet status` held the secret that may do
anything. Sixteen billing scans raised ingest's p99 from 18 to 170 ms, and nothing could limit them. A new password took a restart of each node, and a new secret a stop of the cluster.

## Where users live

| Option | Why not |
|---|---|
| In etcd, sent with the map | Every node would agree. But whoever can write to etcd could then read every key, and today it can only stop shards. |
| Checked by gateways | They run on the applications' machines, so whoever has a password can run one that checks nothing. |
| **A file on each node** | Chosen. Files drift, so each node reports a short hash of its users, and status names those that differ from most. |

A gateway must know the rights all the same. It answers `INFO`, `CLUSTER` and `MULTI` itself, and Redis refuses a command as it is queued. So a node's welcome carries the rules, and the gateway
judges by the same `Intake` and `Permit`. Rules travel as text, and not as a set of bits, since the two programs may have different commands.

Closing the links at a change of rights would have been simplest, but it makes the writes under way uncertain. The node sends a new welcome instead, and closes a link only when its login is void.

For a moment the two ends can disagree. If the node then refused a `MULTI` that the gateway had allowed, the commands behind it would run one by one, and the client would be told that the
transaction had failed. So a node allows `MULTI` and `EXEC` on every link, and judges what lies between.

## Where it differs from Valkey

A test gives both servers twelve users, sends each user every form of the comparison test, and compares every refusal byte for byte. The one difference that it found was left, and its form taken out:
Valkey checks a subcommand's arity before the right to it, and Tercet after. These differences are meant:

| Valkey | Tercet | Why |
|---|---|---|
| `SCAN` ignores key patterns. | It needs every key, and a range needs one prefix that covers it. | Filtering would make a sum over a range silently short, and would read what it does not show. |
| A connection outlives its password, and `off`. | It is closed. | Otherwise a leaked password works until a restart. And a gateway presents the password again on each new link, so the connection would fail at some later failover. |
| A file with no `default` leaves that user open to all. | There is no such user. | |
| `SET` with `IFEQ` needs only the right to write, by its key specification. | It needs both. | Its reply confirms a guess at the value. |
| Errors in the file quote the rule. | They give its line and place. | A password with a space, or without its `>`, would reach the log and `/health`. |

A file that is written in place is a valid file after each of its lines, and taking it then would close the other users' connections. So a change counts only when two readings, half a second apart, agree.

## The rate of scans

A scan's size is unknown until it has run. Pacing its steps would hold snapshots open for longer, so the pace is a debt, which the next scans wait out. With a debt alone, a pipeline of a thousand scans would
all start while it was zero. So at most four of a user's scans are unpaid at once. A refusal was not chosen, since a gateway takes one from a backup as a reason to ask the owner.
The rate is for each node, as one for the cluster would need nodes to talk about it.

## The secret

A second line could not simply mean a second secret: `openssl rand -base64 64` writes two lines, and such a file is one secret today. Hence the word `accept`.
The handshake is unchanged. The acceptor tries each of its secrets, and answers with the one that the dialler used. The secret also signs two things in etcd, the cluster's record and the archive's order.
A controller takes either under any secret that it accepts, and the leader signs both anew.

Links that were proved with the old secret stay open. Those are all the links there are, and closing them at once would look like a partition. Proving anew on an open link would end the need for a rolling restart after a leak.

## Cost

These are shares of the samples of the two write nodes and the gateway, in one run each of 300,000 `SET` a second for 4 s, on a busy machine.

| User | Share |
|---|---|
| `~* +@all` | It tests one flag in `Intake::Take`. All of that function took 0.45%. |
| One prefix and some categories | The checks took 1.3%, over both ends. |

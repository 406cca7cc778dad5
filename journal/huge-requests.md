# Huge commands and pipelines

Area: gateway. Kind: decision. State: current.

## A command of a million keys

**Problem.** It was legal, and stalled the loop for a second, so its owner was failed over after 400 ms of silence.

The time is spread over parsing, sorting the keys, the lookup, the reply, and indexing the batch on the owner and on each backup:
about a microsecond a key in all. No one step dominates.

| Option | Verdict |
|---|---|
| Cut every step into slices, or move it to a worker | The command is atomic, so its slot would wait for the same second. Five places would get a second, rarely used path. |
| Send heartbeats from another thread | Hides the stall from the controller, but not from the other clients, and hides a loop that really hangs. |
| **Refuse more than 65,536 keys** | Chosen. All of a command's keys share one slot, and a meter has 50. |

A limit on one command is not enough, since eight clients can send such a command in the same turn. So commands of 4,096 words or more
book their start on one schedule for the node, 2 µs for each word apart.

## A pipeline that is sent before any reply is read

**Problem.** With 32 MiB of replies unread the node stopped reading, and the client, still sending, never began to read. Both waited for ever.

Valkey buffers the replies without limit: 300 MB for 300,000 `GET`s of 1,000 bytes. The commands are 25 times smaller, so Tercet takes
those in instead, up to 128 MiB, and runs them as the client reads. Past that, closing the connection would give the client only a reset in
mid-send. So after 10 s without progress the node drops the rest of the input, which lets the client finish sending. It then reads its replies,
and an error that says where they end.

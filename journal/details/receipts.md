# Receipts

Area: gateway. Kind: reference. State: as of 016d6a7b.

A write may be committed though its reply never reaches the [gateway](request-paths.md#the-gateway), because the owner died or the link broke.
To send it again blindly could apply it twice. So the log holds a **receipt** beside each write through a gateway, with the write's name and its reply.
Any later owner can then give that reply, or knows that the write never happened and runs it. The client sees only a pause.

## One write

1. The gateway numbers the write. Its name is that number and its **sender**, which stands for one login on one thread of the gateway. The node derives the sender from the login, so nobody can ask about another user's writes.
2. The owner puts the receipt in the same record as the write, so both commit or neither does. A write that changes nothing has one too.
3. If the link is lost, or the owner gives up on the commit, the write is **in doubt**. The gateway sends it again under the same name, in its lane's order, and says so.
4. The owner waits until no earlier sending can still commit, and looks for the receipt. If there is none, the write is run like a new one.

A write that is refused, denied or malformed has no receipt, and is judged again if its reply is lost. So the owner turns back the later writes of its lane until the gateway has heard that reply.

The link's [fences](peer-protocol.md#order) keep an earlier sending from landing later. An owner also refuses all gateways' writes that were waiting when it took over.

## How long they are kept

A write is **settled** once the gateway has its reply or has given it up. Up to every 50 ms, beside other frames, a gateway tells each node two numbers and a set of shards.
All its writes below the first number are settled, and so are those below the second, unless their shard is in the set. So one stuck shard does not make the others keep anything.

| Where | What it has |
|---|---|
| The owner's memory | The unsettled receipts. They are **forgotten** after 30 s in which the owner was awake, however long the gateway's deadline is, or sooner if the node has 128 MiB of them. |
| A checkpoint | Those of them whose records it covers, which are usually none. With more than 1 MiB, the hand-off waits until they are settled or forgotten. If writers are being slowed, it waits only 3 s, and forgets what does not fit. |
| A new owner | The checkpoint's, and those that it meets as it replays the log. It fetches the end of the log ahead of the replay, as far back as a gateway asks. |

A missing receipt proves nothing if it may have been forgotten. So each record has a **moment**, which is its epoch and its owner's clock, and the shard keeps the latest moment of which it has forgotten any.
A write in doubt names the epoch by which it was first routed, and the clock that its node had last shown. Unless that moment is later, the write is not run. Only readings of one clock are compared, so no clock need be right.

## When a write is still uncertain

| Cause | Was it applied? |
|---|---|
| No owner could tell within the gateway's deadline (at least a minute for `tercet import` and `delete`), or its login was revoked meanwhile | Once or never |
| Its receipt may have been forgotten, or a salvage accepted a loss. This includes a write that a gateway sends to a dead node on waking from a freeze of 30 s. | Once or never |
| Its reply was over 100 bytes, and a disk was full or its record would have passed 68 MiB | Yes, and the error says so |

A write of over 16 KiB that two owners held as they failed may be the cause. So the third is only asked for its receipt, and without one the write gets `-CLUSTERDOWN`. So does one that has waited for 1 s, if its client may have given up.

The gateway keeps all this in memory. After it [crashes](../../docs/clients.md#when-something-fails), its clients' writes in flight stay unknown.

## Layout

A record's receipts come before its batch, behind their size, and are never compressed. Sizes and numbers are varints unless a width is given.

| Part | Fields |
|---|---|
| The whole | The owner's clock, in tenths of a second; then runs |
| A run | The sender (8 bytes); a byte `k`; the highest number `h`; the size of its receipts; those. All the sender's writes below `h - 2^k` are settled. |
| A receipt | Four times its distance below `h`, plus a form: 0 for `OK`, 1 and 2 for the nils of RESP2 and RESP3, and 3 if a size and the reply follow |

The code is in `src/api/receipts`, `src/shard/write/shard_receipts` and `src/resp/connection/link_guest`. `GatewayReceipts.*` tests it, and the simulator's seeds allow no `-UNCERTAIN` before the deadline.

# Tools that undo no later order, and harm no source

Area: tools. Kind: decision. State: current.

Testers lost data through the tools in two ways. A tool took a reply that it had not understood for a harmless one, or it undid an order that it could not see. Only the chosen options were built, and the others are reasoned.

## A deletion by pattern ([KB1](bugs/KB1-a-rollback-revives-an-erased-key.md))

| Option | |
|---|---|
| A no-op of the prefix's range, in each shard | The first plan. `--match '*{e17}*'` has no prefix, so one erasure would make a rollback leave every key |
| A `DEL` of an absent key whose name holds the pattern | It needs nothing new of the servers. But the owner's guard for the last seconds would not see it, and a user's key patterns would refuse it |
| A no-op of a slot and a pattern | Chosen. It is exact in the log and at the owner |

One for each shard would be fewer writes, but the command would have to learn the shards, and an owner would match all its tracked keys for each. With one for each slot, `QuietKeys` sorts its keys by slot and looks only at that slot's. We first meant to let it forget the whole range of the prefix. A script that erases one customer after another would then have starved a rollback for ever.

The no-op is spelled as a range that ends before it begins, so it needs no new version of the format.

## A killed import ([KB2](bugs/KB2-a-killed-import-is-run-again.md))

| Option | |
|---|---|
| Go on from the checkpoint, unasked | The cluster may be a new one at the same address, and rows would be missing in silence. And the rows in flight need a choice |
| Send the rows in flight with `MISSING` | It brings back a key that a client has deleted, and leaves an older value that the row should replace |
| Keep the checkpoint in the cluster | It needs a key that scans show, and rights to it |
| Refuse, with the advice that a failure prints | Chosen. There is then one way to go on, however the import ended |

The checkpoint is written before the rows that it covers, and synced only at its first and last writing. It names the kernel's boot, so after a power cut only its line is believed.

Two surprises came while writing it. A small file is sent whole before any reply is read, so the advice to send the uncertain rows again can equal the killed command's own flags. Such advice gets one more digit. And rows that were sent to a connection which never opened counted as uncertain, so the import now waits for one reply first.

## A full Redis server ([TOOL1](bugs/TOOL1-an-import-makes-redis-evict.md))

| Option | |
|---|---|
| One command at a time | Any other client's command, even a replica's acknowledgement, still evicts while a large reply is unread. It is also slow over a long link |
| Large values in pieces | A writer could tear one, and the import would load a value that never was |
| Set `noeviction` for the operator | An import should change nothing at its source, and managed servers forbid it |
| Sizes first, a window, and a refusal where none fits | Chosen |

## The check

`tests/support/meddler.py` is a proxy that refuses, cuts off or empties the n-th reply, and the tests run each tool for every n. A tool must be right, or fail with counts that cover what it changed. A proxy can't test a wrong reply of the right form, such as a nil for a key that exists.

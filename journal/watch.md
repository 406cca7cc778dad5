# WATCH through a gateway, and through failovers

Area: gateway. Kind: decision. State: current.

**Problem.** `MULTI` goes on after a `SET` whose condition fails. A rollout tracker that was built on Tercet guarded its
transaction in that way, and put all of its 300 meters in two states. Every library has a loop around `WATCH` for this.

Redis keeps a watch with its connection, and a write marks the watchers dirty. Here the connection ends at a gateway, the node
forgets an idle client of a gateway after two seconds, links are replaced, and the shard may move. With Redis's scheme, each
of those events would have to remember to mark the client, and one that forgot would lose an update without an error.

| Option | Verdict |
|---|---|
| Compare the value at `EXEC` | Misses a change and its reversal, and reads values of up to 16 MiB twice. |
| Store with each key the position of its last write | Outlasts failovers, but changes the format, costs every write some bytes, and needs tombstones for keys that came and went. |
| Remember the log's position, and search the top for a later write | No memory and no cost to writes. But each hand-off would end all watches, and under load one comes every few seconds. |
| **The owner lists the watches that still stand, and a write removes them** | Chosen. |

In the chosen scheme, absence means abort. A restart, a new owner, a lost message or an eviction can only remove an entry, so
none of them needs code to be safe. Nothing tells the node that a client has gone or sent `UNWATCH`: such entries end after ten
minutes, or when 131,072 newer ones exist. One event does need code. A node that loses a shard and gets it back still has its
entries, so the end of an epoch invalidates those of the shard's slots. That also aborts transactions when only a log member
changes, which costs their loops one round.

## What had to be thought through

**`WATCH` is not a read.** Suppose that a write has entered the log but has not committed. A `WATCH` that registered now would
not see it enter, and the `GET` behind it would not see it committed, so `EXEC` would overwrite it unseen. `WATCH` therefore takes a
place in the log like a write that changes nothing, and is answered when that place commits.

**The client's side draws the id.** The first plan had the owner return a token, which a pipelined `EXEC` would have had to wait
for. With a random id from the gateway, both halves are ordinary steps of a transaction, and the link needed no new message.

**A second `WATCH` of a key is not sent.** It would put back an entry that a write had removed.

**`-UNCERTAIN` becomes OK.** No library's loop expects an error from `WATCH`, and all of them expect nil from `EXEC`. The id is then
changed to one that no owner knows, because the lost `WATCH` might still arrive, after somebody else's write.

**A refused `WATCH` must be forgotten.** A library that got an error has no reason to send `UNWATCH`, and the next transaction on that
pooled connection would abort for no reason that its author could find.

**A node never redirects a watched `EXEC`.** A library would send the transaction to the new owner without its `WATCH`. It gets nil
instead. A cluster client that routes `MULTI` elsewhere by itself still loses the check, as it does with Redis, and no server can see that.

**Expiry writes nothing,** so an entry also says whether its key was live, and `EXEC` compares that.

## Checking it

The probe sends `WATCH`, pauses for up to 2 s, and then sends a `MULTI` of `SET ... GET` and `GETDEL`. The checker reports an applied
transaction if a write of one of its keys began after the reply to `WATCH`, and either ended before the transaction began or made
the value that it returned. It can't judge an abort, since those are always allowed. The comparison with Valkey does: on a calm
cluster, each `EXEC` must abort exactly when Valkey's does.

# Checks that could pass wrongly

Area: testing. Kind: check. State: of its time.

## The problem

A reading of the tests found four ways in which a run could pass without showing anything. None had hidden a bug: after the
changes, 800 seeds and the scripted tests passed as before.

| Check | How it could pass | Now |
|---|---|---|
| `Verdict::ok()` | The search for an order gave up on a key, and only a note said so | It fails, and names the key. 24 uncertain increments by even amounts, and a read of an odd sum, make a wrong history that passed |
| `tercet check` | Every operation was refused | It fails |
| A seed | No client write was acknowledged, so the faults had nothing to lose | Ten are awaited before the faults and ten after |
| The crash in a drain | Status, up to a second old, said that the drain was under way | The leaver itself is asked, with the owners frozen, since only they can release it |

A fifth came up on the way. A node refuses a malformed install or message and carries on, so no client sees the sender's bug. The
simulated network alters no byte, so a seed now fails if one of those counters rises.

Writes are not demanded during the faults. A seed with blackouts in a row may rightly acknowledge none, and a threshold would have
to be tuned to the faults.

## Assert or refuse

The same fact is checked twice. The merger asserts that its output is well formed, since that is its own work. The owner gets it as
bytes, so it refuses the install, and then asserts that the manifest which it built is well formed. A holder refuses a malformed
manifest from a peer or its disk. Placements go the same way: asserted when proposed, refused when read from etcd or a node.

An assertion that one value file belongs to one run was left out, as nothing relies on it.

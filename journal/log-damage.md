# Damage in a running node's log

Area: log. Kind: decision. State: current.

**Problem.** The [independent check](final-check.md#findings) damaged a write node's log. The node fetched the records again, and status was healthy. At its
next start it met the same bytes and stopped vouching, so one more lost disk left 22 of 64 shards stuck. Nothing read a quiet node's log at all.

Only the chosen option was built; the others were reasoned.

| Option | Why, or why not |
|---|---|
| Say that the scrub covers only deep files | A warning is no fix, and damage that had been repaired would still count. |
| Vouch at the start if the damaged records were fetched again | A bad chunk can't say which records it held. |
| Close, empty and remove a segment as soon as it is found damaged | Chosen. A start already did that, so the same code does it. |
| Scrub with the start's scan of a whole segment | It holds 64 MiB, which breaks the formula for a node's memory. The scrub reads a chunk at a time. |
| Share the deep files' scrubber | That works on a store's tables and their verifiers, which the log does not have. |

**What we missed.** The first scrub read through the page cache, which the start had filled, and so would not have seen the disk. A review found that, and it
now drops a segment's pages first. The deep files' scrub still has that gap.

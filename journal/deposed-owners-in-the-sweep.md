# Making the sweep notice a read with no confirmation

Area: testing. Kind: check. State: of its time.

## The problem

With the confirmation of `get_stage` removed on purpose, 100 seeds passed. To show that fault, one client must write at a new owner, and another must then read the same key at the old one.
The sweep's clients follow the slot map, and so leave an owner at about the same time.

## What we tried

Our first guess was that only the clients were lacking. `Canvass` sends the writes and reads of a few keys to every write node. That was not enough:
most partitions and pauses strike another role, end before the failover, or cut the clients off too. So `depose` cuts a write node off from all but the clients, for 1 to 3 s.

| Change | Seeds that fail with no confirmation |
|---|---|
| None | 0 of 60 |
| `Canvass` | 0 of 60; with only `pause`, 4 of 30 |
| `depose` | 1 of 100, on an overdue value, which may have another cause; with only `depose`, 0 of 30 |
| Both | 2 of 100, of which one was such a value; with only `depose`, 11 of 30 |
| Both, and `depose` makes a third of the strikes in one seed of six | 5 of 100 |

A seed costs about the same CPU as before. `DeposedOwnerRun` runs 16 seeds with only that fault, and 8 of them failed.

## Other rules, each removed on purpose

| Rule removed | Seeds of 100 that fail |
|---|---|
| A staged write waits behind its slot's lookups | 76 |
| A value that can expire is not given early | 63 |
| A row cached without its value answers no `GET` | 40 |
| `IFNEWER` heeds the versions that the node has not seen | 9 |
| A plain write waits for earlier `GET`s of its slot | 3 |
| A `GET` that is older than the one before it is read again | 0 |
| Values given early are withdrawn when the epoch ends | 0 |

Seeds are blind to the last two. `Ordering.AGetThatWentBackward*` and `Owner.AnAnswerFromBeforeAChangeOfEpochIsReadAgain` are meant for them, though we did not run those without the rules.

# A small range in two round trips

Area: scans. Kind: decision. State: current.

## The problem

On 30 owners with round trips of 7 ms, the median `RANGE` of ten meters took 287 ms, and a read 52. A read waits for one
round trip between nodes. A `RANGE` waited for four, each to the slowest of all owners.

| Step | Before | After |
|---|---|---|
| Locate | 1 | 1 |
| Cut | 1 | In the same message |
| Check, and fetch beside it | 1 | 1 |
| Each owner confirms its epochs, and reads the deep levels | 1 | Beside the check; after the cut |

An owner asked a few members first, and all the others after 2 ms. So on any link longer than that it asked all of them, about
eleven, for each scan.

## The design

- **Owners cut as they locate,** if they have few tags in the range. If one does not, the cuts are released, and the scan goes
  on as before with no round trip lost.
- **Owners name witnesses.** An epoch stood at the scan's moment if its owner and one other member were unsealed after it.
  Who asks the member does not matter. So the cut's reply names members and the stamps under which they had the epochs, and
  the gathering node calls their rolls beside the checks. That is one message for each witness, and not for each pair.
- **An owner reads its first 128 KiB at once,** while its reply and the check travel.

`models/cut.pml` has the witness in its part of two scans, with no error in 82 million states. `NO_WAIT_FOR_WITNESS` gives a
counterexample. The parts with heirs have it too, with no error in 56 and 44 million states. Older nodes ignore the new fields, so no gate is needed.

A witness that has changed or is silent costs the attempt. So both short cuts are used only once no epoch has changed, and no
attempt has failed, for a second. In the simulator, with 6 ms between nodes and as long for the rows, a scan takes under 15 ms.
On loopback its median beside the surge is 22 ms as before, since its client's earlier reads now
[wait for a flush](reads-ride-along.md). With no writes, in one local trial, it fell from 12.7 to 7.5 ms, and took half the CPU.
It was not timed on real machines.

## Wrong guesses

- We first ended the short cuts only after a change of epoch. With one slow owner, failing scans then took more than half as many
  snapshots as those that succeed, which a test forbids.
- We first offered the cut in every scan. Wide ones always decline it, so it is offered only after a scan of few tags.
- The owner could keep its cut open, so that a failed witness costs only a confirmation. But an open cut looks at every
  write, and closing it would take another message.

## A trial

No wrong answer was found. Random seeds reach both short cuts: 116 of 120 did. But they don't test the witnesses. With no witness asked,
with its stamp ignored, or with the owner's second look at its witnesses taken out, 150 seeds of `depose` still passed each time. An
owner that is cut off soon suspects its members, and then names none. So `WokenOwner` in `tests/whole/scan_test.cc` freezes the only owner,
replaces it, and scans as it wakes. It gets the old row without either of the first two guards. The third has only its unit test.

On real processes, 3,600 replies to `SCAN`, `DBSIZE` and `PREFIX` matched a model, on owners and backups, with expiries, deletions and
long keys. Half came from a cluster that was half 0.5.0.

## The lull came too late

A scan of a written range failed after 5 s in a resize with disks of 100 ms, once the order of a flush's records changed. The
trace showed that it had passed by luck. The lull began after 1.8 s, moves that had begun sealed their shards for another
second, and each then took up to 2.8 s to serve. A scan whose range is written at a move now asks after 0.5 s. Asking so early
for every scan made a lull that was not needed. The better cure is still for the heir to say which writes committed.

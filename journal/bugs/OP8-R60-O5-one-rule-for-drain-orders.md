# OP8, R60, O5. A drain was dropped, revived, or could not be called off

Area: control. Kind: bug. State: fixed.

**Found by** models acting as testers of the operator's tools.

**How it showed.** An emptied etcd turned a draining node back to `up`, under `Healthy` (OP8). An old etcd drained a node whose removal had since been refused (R60).
No command ended a drain (O5).

**Cause.** The order was one flag in etcd, which is the one store that we allow to be lost or to go back. A flag also can't say that it is the later of two.

**Fix.** The last word about a node stands. An order, a refusal, `tercet remove NAME --cancel` and the end of the removal each replace the node's entry in an *order book* with one of a higher number.
etcd and every controller's folder have the book, and wherever two copies meet, each entry's higher number wins. A number is the time of day, or one more than the last if that is higher.
So the clock decides only between two leaders that knew nothing of each other. A removal and a cancel return once the book is in etcd and on the disk of each controller that answers, or after 3 s if a disk hangs.

`remove` asks for its progress by repeating the order, so a command that was left running would have undone a cancel within 250 ms. Each command now has an id, and a cancel fails those that came before it.
At first only the leader remembered them, and we took the gap for 250 ms. A tester suspended the command and restarted the controller, and the node was removed after its cancel (GK2). The ids are now in the book too.
A command of 0.4.0 has no id, and is refused for 10 s after a cancel.

| Not chosen | Why |
|---|---|
| The node reports its drain, as it does its removal | It forgets at a restart, and one that is down is never told. |
| A list of draining nodes beside the list of nodes | That list is replaced whole, so a controller that had been away would bring an old one back. |

**Cost.** One key in etcd, a field in the keepsake, and one message. Drains enter the book from version 4 on, since a leader of 0.4.0 would end one without a word in it. Before that, `--cancel` only clears the flag.

**Limits.** If etcd and every controller's folder go back together, so does the order. A first order and a refusal are answered at once, and reach the folders about 0.1 s later. A `remove` of 0.4.0 outlives a cancel if it is suspended for those 10 s, or the leader changes.

**Tests.** `DrainOrder.*`, and `test_a_drain_can_be_called_off`, which fails with the program of 72d5279e. So does the script that found OP8, which passes at ce4ff52a.

## A refusal by a leader that had yet to read the book

**Found by** a model that traced a rare draw of `RestoreSeeds`. Nothing was lost.

A new leader on an empty etcd does not know its cluster at first, so it has no book, and knows few nodes. It refused a removal that was under way, for want of nodes that it had yet to hear, and could enter that refusal nowhere.
Two seconds later it read the book, and drained the node of which its operator had been told that it stays.

**Fix.** A leader refuses a removal only once it acts. Until then `remove` waits, as it already did for a name that is not listed. That costs a refusal some seconds after a change of leader, or the wait for `confirm-nodes`.

**Test.** `DrainOrder.IsNotRefusedByALeaderThatHasYetToReadIt`. It was seen to fail at bcb0746b, with "can't remove merge-1". The draw that showed it passes at a999a71e with this line added.

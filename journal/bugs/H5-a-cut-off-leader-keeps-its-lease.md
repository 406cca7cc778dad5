# H5. A leader that was cut from some nodes kept its lease

Area: control. Kind: bug. State: fixed in part.

**Found by** a model testing the log and the control plane.

**How it showed.** The leader of three controllers was cut from the write nodes, or only from the heir, and an owner died. Its shards were still down
after 30 s. A leader that could open no connection blamed every node's `--advertise`, and never used a new node.

**Cause.** A follower's challenge counted the nodes that had come to it, and the leader compared that with all that it heard. So it yielded only to a
majority. Its own failed dials counted only against the nodes.

**Fix.** Both sides now count the same thing. A follower that can reach a node which the leader lacks asks every listed node (`Canvass`), and challenges with how many answer. The
leader counts those that report and that it can dial, and names the ones that it can't dial to the other controllers (`Outreach`). Followers leave a free
election key to a challenger that reaches more than they do. The same canvass fixes [R30](R30-cutting-off-the-leaders-zone.md).

**Tests.** `Leadership.LeaderCutOffFromSomeNodesMakesWayOnce`, `LeaderThatCanOpenNoConnectionMakesWay` and `StaysWhereNoOtherControllerIsInTouchWithMore`. The
simulator gained `BlockDials` for the second. The three cases on real processes pass.

**Cost.** Nothing while all are in touch. During a partition each follower sends up to 320 small requests a second. Three new messages and a field, all of which 0.2.0 ignores or declines.

**Tried and dropped.**

- Yielding to any challenge, with a growing pause. A follower that reaches only the one missing node would then lead again and again, each time for about 10 s with no failover.
- Letting every node that knocked start a canvass. A frozen leader that woke found old reports in its sockets, and wrote a challenge for nothing. A plea now ends when the node says that it has a leader.

**A tie.** If every controller lacked as many nodes, the leader stayed, and a shard whose only heir it lacked waited for the partition to end. While that is so, a leader that has led for 20 s now counts one node less, which breaks the tie.
Relaying reports and maps through followers would be quicker, but is a second path for every message. If all controllers lack that heir and each also lacks a different node, they take turns every 20 s or so.
The test is `ThreeControllers.ALeaderThatLacksTheHeirMakesWayOnceForOneThatLacksAnotherNode`.

**What is left.** A leader that lacks the heir stays if every other controller lacks more nodes than it does. The expected failure `TheLeaderLacksTheHeirAndTheOthersLackTwoIdleNodes` shows it.

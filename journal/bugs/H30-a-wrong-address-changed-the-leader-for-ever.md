# H30. One wrong `--advertise` changed the leader every 7 s

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [H5](H5-a-cut-off-leader-keeps-its-lease.md), which caused it.

**How it showed.** A node advertised a controller's address. There were five or six leaders in 35 s.

**Cause.** The canvass took the answer "unknown request" for the node itself running 0.2.0. A controller answers the same, so each follower counted one node more than the leader did.

**Fix.** After that answer the follower asks who is there, as the leader does.

**Test.** `Leadership.ANodeThatAdvertisesAControllersAddressChangesNoLeader`. **Cost.** One more request to each node of 0.2.0 in a canvass.

# O16. After an old etcd, `remove` let go a node that had joined again

Area: control. Kind: bug. State: fixed.

Found by a model testing the operator's tools.

**How it showed.** A backup was removed, and later started again under its name. While it was down with the only second copy, etcd was restored from
the time in between. Status did not list it, and `remove` said at once that it could be erased. One more lost disk then took every key.

**Cause.** A removal is of one process, but `Roster::AddAbsent` applied it to the node's name, and `Desk::Remove` answered from the record with no check.

**Fix.** A placement that names another process of the node lists it again. That leaves the case in which the node has files and no placement names it any more.
So a removal that this leader did not make itself ends only when every shard is on two other machines, like that of a node that is down.

A node's map does not override a removal, since the map of a node that was paused may be older than it.

**Test.** `Removal.AnOldRecordOfOneDoesNotSpeakForTheNodeThatJoinedAgain`.

**Cost.** After a change of leader, a repeated `remove` waits while some shard lacks its second copy.

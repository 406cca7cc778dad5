# O21. Removed nodes rejoined when etcd was rebuilt, so erasing them lost writes

Area: control. Kind: bug. State: fixed.

Found by a model testing the operator's tools.

**How it showed.** Six of ten nodes were removed, and each was said to be ready to switch off. Before that happened, etcd was emptied.
The same processes rejoined and took full shares. Once they were erased, 209 of 400 keys were gone.

**Cause.** Only etcd remembered a removal. The removed process went on reporting without saying what it had been told, and passed for a newcomer.

**Fix.** The process is a second memory of its own removal: it sets `CheckIn::removed` for the rest of its life. A leader never enrols such
a process. If it has no record of the removal, it takes the process's epochs, which may be all that shows that a shard has a past, and records
the removal again. It does not take its map or its founders, which stopped changing at the removal. If a later process bears the name,
that one's record is left alone. Before, the removed process could take the name back while its successor was down.

The flag is cleared if a leader accepts the process after all. Only a controller of 0.2.0 does so. It may then place data there, and a
newer controller must not drop that node on the strength of the old flag.

**Considered and dropped.** Enrolling the process as draining until it had given its epochs would have needed no new path, but a draining node
may be given work when others fail ([H13](H13-draining-holders-left-too-early.md)).

**Test.** `Removal.ARemovedProcessStaysOutWhenEtcdIsEmptiedOrGoesBack`.

**Cost.** One field at the end of `CheckIn`, and no new version. A removed process of 0.2.0 still rejoins an etcd that forgot it.

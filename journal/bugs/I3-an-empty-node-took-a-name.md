# I3. An empty node took the name of one with data

Area: control. Kind: bug. State: fixed.

**Found by** a model testing deployments.

**How it showed.** Containers came back on other addresses, and a new, empty one got the address at which a write node had first run. Its default name was that node's. The node with the data was refused as a twin,
its shards stayed stuck, and status spoke of a lost disk and a salvage.

**Cause.** A name went to whichever process came first, and an empty folder under a listed name was taken for a replaced disk. With no `--name`, nobody had said so.

**Fix.** There are two rules. An empty folder with no `--name` does not get a listed name: it starts again as that name with `-2`. And a running node gives its name up to a folder that has kept a process that
an active placement names, and that its own has not kept, or to any other folder of the cluster while it keeps nothing itself. That covers a `--name` given twice, and an empty node that came while etcd was empty. It then stops, as a twin. A folder that has lost its name can't
win it back under the same leader, or two folders with supervisors would take turns for ever.

**Not chosen.** A random suffix on every default name needs no rule, but changes the names that scripts know, and does nothing for `--name`.

**Tests.** `Renaming.AnEmptyFolderOnAFormerAddressGetsANameOfItsOwn` and `Namesake.*`.

**Cost.** A node with no `--name` whose disk is replaced comes back under a new name, and the old one stays listed as down until it is removed. The packaged units give `--name`.

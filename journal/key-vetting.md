# Which users and admins count when files differ

Area: security. Kind: decision. State: current.

## The problem

Users and admins are files on each machine, so that etcd holds no credential. Configuration tools skip machines that are
down. [OUT1](bugs/OUT1-a-node-with-old-users-took-shards.md) showed the result: one node with last week's file undid a
revocation, and refused the applications besides.

But files also differ in every sound change, for as long as it spreads, and the manual promises no error then. So "differs
from most" can't be the rule by itself.

## The options

All were judged by reading, against the manual's procedures. Only the last was built.

| Option | Why it lost |
|---|---|
| Take the duties of any node that differs | The first node of every rollout would lose its shards, and the last ones too. |
| Remember in etcd the files that the cluster has left behind, and bar those | It misses a file that was never the cluster's, bars a deliberate return to the last file, and is one more record to rebuild. |
| Let a login pass only if most processes accept it | The best rule, and the one that admin keys got. For users it must cover rights too, and every report would carry every user. It also leaves the old node refusing the new password on its shards. |
| Keep such a node out of the cluster | After a power cut its log may be needed, so a typing error would stop shards. |
| **Vet a process when it comes up** | Chosen. |

A process is **vetted** once it has had the file of over half of the listed write nodes and backups. It stays so through
later changes, until it restarts or is found down. Until then it lets nobody in whenever it differs. It still votes and
holds files. The node carries the hash that most had at its last vetting. While that is still theirs it has missed no
change, so a new leader in the middle of a rollout holds nobody back. But if a rollout passes its halfway point while nobody
leads, the nodes that it has yet to reach look like ones that were away, and are held until it does. A tester showed
that, with no error for clients, and we left it.

## What a second tester broke

A tester (a model) who had written none of it found four holes in the first version, each twice on real processes.

| Id | What it did | Cause | Now |
|---|---|---|---|
| TA1 | Changed the file only where clients are served. The old node was let in, and restarted sound ones were held. | Controllers and merge nodes voted, with files that status does not compare. | They only break ties. |
| TA5 | Started the old node and the merge nodes first. It vetted itself. | "Most are heard" counted nodes that could put up no candidate. | Vetting takes a majority of one fixed electorate. |
| TA4 | Had the frozen node return as the leader changed. | The node carried a plain flag, which only the last leader knew to be void. | The mark names a hash. A lifetime for the flag would have been one more timer. |
| TA2 | Went back to a controller of 0.6.0, which gave the held node shards for good. | No verdict left the last one standing. | An answer with no verdict clears it. |

A third tester then found two holes in those fixes, both where no file has a majority:
[VT1](bugs/VT1-half-of-the-nodes-away-left-a-stale-mark.md) and [VT2](bugs/VT2-a-new-leader-released-a-held-node.md). The rule now is that less than a majority can hold a process, and only a
majority or a changed file releases it.

## Details that matter

- Only the users file counts. Password files are read at the start alone, so changing one takes a rolling restart, which
  this rule would stop. For the same reason nobody is held while most have no users file.
- A held node refuses a gateway's link with `-CLUSTERDOWN`. A denial from the first node that a gateway asks would reach
  the client as a wrong password.
- A held backup keeps its files. Copying them elsewhere would cost hours, and its users have no part in that duty.
- Controllers and merge nodes are judged only by the users who may see status, since those are all that they use.
- In a tie nobody is held.

## What it does not cover

A process that stays up and misses a change is only named by status. So is a password file that differs. A controller
that does not lead has no verdict, and shows its own metrics by its own file.

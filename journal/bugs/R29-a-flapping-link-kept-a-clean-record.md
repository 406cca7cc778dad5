# R29. A node whose link flapped came back with a clean record

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**How it showed.** On real machines a write node with a link of 10 Mbit/s, under a load of 25, went down and up for 18 s, with a
p99 of up to 3.2 s. Each time it was given its shards again.

**Cause.** Only nodes that are up were examined. A node that is found down is relieved, its link drains, and by the time that it
counts as up its pings are prompt. Its share could also climb at once on its return, as the time away counted as time well spent.

**Fix.** The detector counts the outages of a process that each begin within 20 s of its last return. From the second on, the
node is judged by the worst delay that it reported during the outage. So it is named `slow-link`, and gets nothing back until
its padded pings are prompt. A node that was frozen or killed has lost no pings, and is not named. Time away no longer
counts towards a larger share.

**What failed.** At first every fall counted, and a single partition was named. Broken links mend one by one, and the detector can
find a node up and down by turns meanwhile. An outage now ends only once the node has been up for 1.5 s.

**Test.** `LinkOutage.ThatComesBackWithTheLoadIsNamed`.

**Cost.** Two partitions within 20 s pass for a bad link, and the node then needs about 25 s to regain its share.

## A new leader gave a slow node its whole share at once

**Cause.** Shares were only in the leader's memory. A node that is slow only under load looks well once it is relieved, so it had its whole share within 4 s of a new leader's start, and relapsed.

**Fix.** A node's record in etcd has its ailment and, for each share that is not full, the step, the step at which it failed and its patience (`Ration`). A new leader starts from those.
A restart still wipes the record on purpose, since that is how most cures are applied.

**Test.** `RelievedNode.*`.

**Cost.** One write to etcd for each step. The wait for the next step begins anew with each leader. A controller of 0.4.0 ignores the field, so a later leader may find an old share, from which the node then climbs.
A node that is back at its full share has no record, so its next relapse under another leader counts as its first.

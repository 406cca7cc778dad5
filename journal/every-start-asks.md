# Every start of a gateway asks the nodes

Area: gateway. Kind: decision. State: current.

**The problem.** [Only a new folder asked](a-new-folder.md), and nodes forgot a crash after 15 minutes. So a repeat ran twice after a volume's return to a snapshot, a late restart, or a change of port ([SC1](bugs/SC1-SC2-what-a-lost-folder-still-costs.md)). And nothing told the nodes that a crash had been fenced, so it counted at each start (SC2).

**The rule.** Nodes know runs, and not folders. A run lasts from a start through its reloads, and its number rises with each start in a folder. A run that ends without a word is like the marker in a folder: it stays until a successor has refused writes for it.

| The start has | It follows | Why not more |
|---|---|---|
| A used folder | Runs of that folder that began after the last one that it knows, and other folders' runs at its port | The folder knows how the earlier ones ended, also if no node heard of a stop |
| A new folder | Any run in its network namespace, with a socket on its kernel, or beyond loopback | Each pod would pay for every other's crash |

A successor with the same folder or port settles a crash for good. Any other only may have had the clients, so the crash then still counts until it is 15 minutes old.
A run never resumes, so one node's word of its stop is final. That ended the comparing of ages, and nodes now save the last 1,024 stops.

| Option | Why not |
|---|---|
| Fence only the keys that the lost gateway wrote, from the owners' receipts | Under ingest that is every slot. And no node knows of an open `MULTI` or a watch |
| Let any lost gateway count for any start | It does nothing for clients that go on at a gateway that already runs, and makes every sidecar pay |
| Count starts in the folder | Two runs from one snapshot get the same count, and so does a later snapshot |
| Let any successor settle a crash | A neighbour that starts first would hide it from the true successor |

**What it costs.** The first write after a start waits for the nodes' answers, which took 0.04 s before, and up to 3 s if a node has just died. A gateway with a new folder now pays for a crash at another port of its network namespace.

**What no part of the cluster knows.** A new folder and a new namespace of loopback, which only a proxy connects with the old clients, are another gateway (A1). So is the successor of a gateway of 0.5.0 that lost its folder, since that release tells the nodes nothing. A stranger's crash, and a stop that no node heard, look like the gateway's own crash (SC2).

**A test that changed.** `test_a_new_folder_refuses_nothing_...` demanded that a crash at the next port count for nothing, and a known issue's test demanded the opposite of the same scene. The wrong answer decided. `GatewayReach` holds that another namespace is spared.

## A second try, by a model that did not write it

**A repeat ran twice.** The first rule spared all runs that began before the folder's last, also those of another folder. A spare was tried out at another port, the older gateway crashed, and the spare took its port with no quarantine. It even settled the crash. But a folder knows only its own runs, so any other at its port now counts. `test_a_used_folder_that_takes_the_port_of_an_older_gateway_hides_no_crash` failed before.
The price: a node that missed the settling of such a crash can cause one more quarantine. A reload onto a crashed gateway's port asks nothing, since that gateway already runs (A1).

**An innocent write was refused.** A gateway dropped a crash's marker only at the first sweep after the quarantine, up to 200 ms later. A stop in between left it, and so counted as another crash. `test_a_crash_that_has_been_fenced_counts_at_no_later_start` stopped 8 ms after the end, and failed. A stop now drops the marker too.

**An older false quarantine,** from one of 500 seeds. Before a reload hands over a connection with an uncertain write, it probes the owner. A client that closed in order meanwhile seemed to be owed the probe's reply, so its last keys were quarantined until the outage had ended. Those probes now count as no debt. `GatewayInDoubt.AClientThatClosesDuringTheProbesOfAHandOverIsOwedNothing` failed before.

**What held,** with and without passwords. None of 32 first writes was refused, and none took over 0.13 s. They came after restarts, new folders, reloads, turns with 0.5.0 in the folder, a merge node that missed stops, a rolling restart of the nodes, and a stop that no node heard. Writes were rightly refused, after 3 s, with a copied folder, after a stop within the quarantine, and after a crash of everything with a lost folder.

**The changed tests** are as strict as their rules allow, but for one. The checker excused an early `-UNCERTAIN` behind any read, and now only behind one that found nothing. Tests that share a cluster had leant on the first bug: each killed its gateway, and the next took that port with a used folder. Each now has its own port.

# What `tercet verify` must ask

Area: storage. Kind: decision. State: current.

## The problem

The runbook replaces a disk once status says `Healthy` and `verify` has passed. Four bugs' pages ended with something that neither could see.

| Bug | Unseen |
|---|---|
| [D2](bugs/D2-healthy-with-a-holder-down.md) | A node that died or was cut off in the last second. `verify` asked no write node, and took a holder's being in touch from status |
| [D4](bugs/D4-removed-files-were-never-missed.md) | A `node/identity` that has vanished, with which the next start vouches for nothing |
| [D5](bugs/D5-a-replaced-disk-had-the-only-sound-copy.md) | Rot in a log, for up to a day |
| [X15](bugs/X15-a-lost-segment-came-back-a-record-a-second.md) | Log files that went in the last 2 s |

## The decision

Status stays a summary that may be a second old, and `verify` rests on none of it but the list of nodes. Every node reads its own disk for the request, and says how far its logs and trees are whole.

| Question | Chosen | Not chosen |
|---|---|---|
| How is a copy known to be recent? | Each node gives the commit and `covered` positions that it knows, and every copy must reach the highest of the first answers. The node that is to go is asked too, and reads nothing | The highest of the latest answers: under load nobody would ever pass. A question from each member to each owner: a round trip for every shard, for the same knowledge |
| When is a log sound? | The scrub has made a round that began after the request, and no condemned segment is left | The round alone: it only condemns, and the records are fetched afterwards |
| A lost `node/identity` or `node/segments` | The command fails, and names the node and the file. An orderly stop writes both | Writing it again in silence. Something removes files from that folder, and the operator should know before a disk goes |
| Nodes of 0.3.0 | Their deep files are verified as before, and the command says whose logs it could not read | Failing: no disk could be replaced in the middle of an upgrade |

The request is the old one, with more fields in its answer, so an old command works with new nodes too.

## Cost

The command now fails while any other node is down, a write node too. It reads each log once, a megabyte at a time with no rest, where the scrub reads 4 MiB a second.
That was tried on four nodes that shared one busy disk, at 10,000 writes a second, with a log of 420 to 460 MiB on the write node that we looked at. Three runs took 1.0 to 1.3 s. In that second the median write took 9 to 10 ms
in place of about 6, and the p99 30 to 42 ms in place of about 14. Other seconds had a p99 of up to 49 ms with no `verify`, so we left it unpaced.

[L3](bugs/L3-verify-could-not-pass-or-end.md) has two cases in which the command could not pass, or never ended.

## Tests

`Verification.*` in the simulator, and `test_verify_covers_every_nodes_log_and_identity` on real processes.

# R48, R49, R50. The runbook's deployment was open to its network

Area: security. Kind: bug. State: fixed in part.

**Found by** a model reading the project's records.

**How it showed.** The runbook's etcd took writes from anyone, and its cluster ran in the clear. Another page said how to close both, but turning TLS on later takes a stop of the whole cluster, so the
default decided. Any secret was accepted, though a recorded handshake lets it be guessed offline.

**Fix.**

- The runbook's own steps, and the packaged settings, give TLS everywhere and an etcd that checks certificates.
- A controller that listens beyond loopback without TLS or with a secret of under 16 bytes, or that reaches etcd beyond loopback in the clear, creates no cluster unless it has `--insecure`. Only the creation is
  gated, so running clusters, new nodes and a rebuilt etcd are not affected.
- A waiver that is read from etcd was already void, since [R11](R11-an-old-etcd-repeated-a-salvage.md). A tester then found [another way](O35-edits-in-etcd-started-shards-empty.md) for etcd alone to give up data.

**Tests.** `tests/ops/test_runbook.py` takes the shell blocks out of the runbook and runs them with the real package, on three machines made of namespaces. It checks that strangers are refused, and that
a cluster in the clear is created only with the flag and then runs on without it.

**Cost.** A script that creates a cluster in the clear on several machines needs `--insecure` on its controllers.

**Not chosen.** Refusing to start any process in the clear would have stopped existing clusters at the upgrade. Refusing only blank folders would have broken their next disk replacement.

**Later.** The secret can now be changed with no stop, and whoever only looks needs no secret ([users.md](../users.md)). `Keyrings.TheSecretIsChangedWithNoStop` checks the first.

At first a link that the old secret had opened outlived its removal, so a leak also took a rolling restart. Closing all such links would have broken every link of the cluster within a second,
and failed the calls on them. Instead each end proves its new secret on the open link, with the handshake's own nonces, and only links with no such proof are closed.
`Keyrings.RemovingASecretEndsOnlyTheLinksOfThoseWhoKnowNoOther` checks both halves. The price is that a secret file which is replaced outright now cuts its process off at once, where it used to do so at the next broken link.

## R50. Any node's secret allowed every admin command

**A first attempt.** [A patch](../patches/admin-key.patch) gave controllers and operators a shared key in their secret file. It was set aside. The runbook's machines run a controller beside their nodes, as the same user, so they would all have had the key,
and every script that followed the manual would have been refused.

**Fix.** An order needs an Ed25519 key, of which servers have only the public half, in `--admins-file`. A command signs the handshake of each link that it dials, so a proof can't be used again. Controllers ask for it in one place, for every request
but status and `config get`. Write nodes ask for it too, since `restore`, `demote` and `promote` go straight to them. Commands find `admin.key` beside the secret file, where only root can read it, so the manual's scripts work as they are.
`local up` and the runbook make the key, and no cluster is created beyond loopback without one, unless with `--insecure`.

A node that a command dials knows the secret, and could pass the whole handshake on to a controller. So a proof says which kind of server it is for, and `verify`, which dials both kinds, proves nothing.

The proof travels in the frame that proves a changed secret, which 0.4.0 ignores if it is not a MAC. So a running cluster gets keys by a rolling restart with the new flag, and no version is raised.

| Not chosen | Why |
|---|---|
| The public key as a line of the secret file | 0.4.0 would take the line for part of the secret, and a change of secret that forgot the line would open the cluster. |
| The public key as a setting of the cluster | Nodes bring those back after a loss of etcd, so a node could bring its own. |
| A password, with its hash on the servers | It would cross the network, also to write nodes. |

**Tests.** `test_what_a_node_is_given_allows_looks_and_no_order`, `test_the_user_of_the_nodes_can_give_no_order` and `Admission.AnOrderNeedsAListedKey*`.

**Cost.** One signature for each link of a command. A command of 0.4.0 can give no order to a cluster with keys.

**What is left.** The processes of a cluster still believe each other. Whoever has the secret, and with TLS a certificate, can join a node and be given data. With a program of his own he can send what a controller would.
Ending that takes an identity for each process, and a check of the sender's role for each message.
The expected failure `test_no_node_joins_on_the_secret_alone` shows the join.

**Why an admin does not admit new nodes.** We weighed that by reading the code, and did not build it. It would make that test pass, and keep nobody out.

- A node's id is the hash of its name, and an empty folder may take a listed name, since that is how a disk is replaced. Status gives the names to whoever has the secret. Admitting folders instead would fail too, as whoever took the secret from a machine has that machine's folder.
- No join is needed to read. `FetchChunk`, `DeepQueries` and `FetchCommitted` are served on any link that has proved the secret.
- After a loss of etcd, the nodes' own word rebuilds the list of nodes. Either that admits them, or the rebuild waits for an admin.

Each added node and each replaced disk would also wait for the admin key. Scripts that add write nodes in a surge would put it on the servers, which undoes the fix above.

**Why an upgraded cluster is open until it has a key.** Its operators have only what its nodes have, so no rule can tell them apart. A key that the first caller sets goes to whoever calls first.
At first we did not refuse `tercet upgrade` with no `--admins-file`, since that stops upgrades that follow the older manual and leaves those clusters just as open. But then nothing ever told their operators.
From 0.6.0 the leader refuses it beyond loopback, unless it has `--insecure` (`Versions.ControllersThatAreOpenToEverySecretHoldTheUpgradeBack`). It looks only at its own flags, as for a creation.

## R48. Whoever could write to etcd could stop failovers

**How it showed.** One bad byte in `/tercet/state/cluster` kept every later leader out until someone deleted the key. And the runbook's etcd admitted every certificate of the cluster's authority, so each node's machine could write it.

**Fix.** The runbook and the packaged settings give etcd an authority of its own, whose certificates only controllers get. Beyond loopback no cluster is created without `--etcd-cert-file`, unless with `--insecure`.
An elected controller that remembers its cluster deletes the keys that it can't read, which was the cure that it used to ask for, and they are rebuilt from the nodes. It does not if the rest shows another cluster or a later version.
An election key that can't be read is no claim.

**Tests.** `EditedEtcd.WithAKeyThatCannotBeReadStopsNoFailover`, `test_two_edits_in_etcd_stop_no_failover` and `test_the_deployment_is_closed_to_strangers`. `Leadership.RecordOfAnUnknownVersionIsRefused` now raises the cluster's version as well, as a later release would.

**Why whoever is admitted can still do it.** A failover needs a write to etcd under the election key, since that is what keeps two leaders apart. Whoever may write there can delete that key again and again, and a deletion carries nothing that could be signed.
With one deletion every 50 ms, a killed owner's shard stayed down for all 12 s of a trial, and served again unaided once they stopped. He can also fill etcd, or add members until it has no quorum.
Signed records would not even heal every single edit: a record under another secret is just what a second cluster's etcd holds, and a controller must keep out of that.

**Seen to fail** at a999a71e in a build in which every link passes for an admin (`Admission.*`), or unreadable keys are kept (`EditedEtcd.*`).
In a later build of the first kind, `test_what_a_node_is_given*` had its `remove` carried out, and `test_the_user_of_the_nodes*` its `purge`. `test_two_edits_in_etcd*` fails with the program of 72d5279e.

# R48, R49, R50. The runbook's deployment was open to its network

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

**What is left.** The secret with which every node joins still allows every admin command (R50). A test in `tests/known/test_access.py` removes a node with it, and is expected to fail. Whoever may write to etcd can still stop shards (R48), which `tests/known/test_guards.py` shows.

**An attempt at R50.** [A patch](../patches/admin-key.patch) gives controllers and operators a line `admin KEY` in their secret file, which nodes lack. With it, `tercet remove` with a node's file was refused, and `tercet status` worked with the key. It was set aside:

- The same file still joined a new write node in that trial. Such a node is given shards, and with them their data.
- The runbook's machines each run a controller beside their nodes, as the same user, so they would all have the key.
- It can't be the default. The manual gives an admin command nothing that a node lacks, so any rule that refuses the one refuses every script that follows the manual.

A fix needs an identity for each node that an operator admits, and a check of the sender's role for each message.

**Why R48 has no fix.** A failover needs a write to etcd under the election key, since that is what keeps two leaders apart. Whoever may write there can delete that key again and again, and a deletion carries nothing that could be signed.
With one deletion every 50 ms, a killed owner's shard stayed down for all 12 s of a trial, and served again unaided once they stopped. Signed records would heal a single edit, but not that. So only controllers should be admitted to etcd.

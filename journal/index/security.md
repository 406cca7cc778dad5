# Security

These are the [journal](../README.md)'s pages on users, secrets, TLS and erasing data.

## Causes that recur

- A right outlived its withdrawal, or appeared when state was lost:
  [CM4](../bugs/CM4-a-removed-user-went-on-reading.md), [RV4](../bugs/RV4-a-take-over-changed-who-a-client-was.md),
  [OP4](../bugs/OP4-metrics-opened-while-etcd-was-down.md), [SL7](../bugs/SL7-an-older-etcd-opened-the-metrics.md).
- A stranger could use up a process's time: [CM7](../bugs/CM7-wrong-passwords-shut-out-right-ones.md),
  [S1](../bugs/S1-tls-records-with-no-data.md), [S2](../bugs/S2-a-burst-of-handshakes.md),
  [S3](../bugs/S3-strangers-booked-the-big-turns.md).
- A purge did not know of a place that held data: [OP2](../bugs/OP2-a-purge-passed-a-forgotten-node.md),
  [PU2](../bugs/PU2-a-drained-node-kept-erased-data.md), [SL8](../bugs/SL8-a-stale-leader-purged-past-a-node.md),
  [OU10](../bugs/OU10-a-versioned-bucket-kept-purged-values.md).

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Kind | State |
|---|---|---|
| [TLS handshakes after a node's stall](../handshakes.md) | decision | current |
| [Which users and admins count when files differ](../key-vetting.md) | decision | current |
| [Purge](../purge.md) | decision | current |
| [Users](../users.md) | decision | current |

## Bugs that are not wholly fixed

| Bug | State |
|---|---|
| [OUT3: A renewed certificate with no chain is taken](../bugs/OUT3-a-renewed-certificate-with-no-chain-is-taken.md) | open |
| [PU2. A drained node kept erased data, and nothing said so](../bugs/PU2-a-drained-node-kept-erased-data.md) | fixed in part |
| [R48, R49, R50. The runbook's deployment was open to its network](../bugs/R48-R49-R50-a-deployment-open-to-its-network.md) | fixed in part |

## Fixed bugs

| Bug |
|---|
| [CM2. A gateway let other machines in as a `nopass` user](../bugs/CM2-a-gateway-opened-nopass-to-the-network.md) |
| [CM3. A slip in the users file put a valid password in logs and on `/health`](../bugs/CM3-a-password-showed-on-the-health-page.md) |
| [CM4. A removed user went on reading new values](../bugs/CM4-a-removed-user-went-on-reading.md) |
| [CM7. Wrong passwords at a gateway shut out the right ones](../bugs/CM7-wrong-passwords-shut-out-right-ones.md) |
| [CN7: A denied MULTI lets its writes run one by one](../bugs/CN7-a-denied-multi-lets-its-writes-run-one-by-one.md) |
| [FK1. After a loss of etcd, a purge no longer named a node that was removed with its data](../bugs/FK1-a-purge-forgot-a-removed-node.md) |
| [GATE1: A plain SET passes for a versioned one](../bugs/GATE1-a-plain-set-passes-for-versioned.md) |
| [K22. The manual said that TLS covers all of a process's connections](../bugs/K22-etcd-in-the-clear.md) |
| [O20. A renewal whose chain had expired replaced good certificates](../bugs/O20-a-renewal-under-an-expired-authority.md) |
| [O8. After the manual's change of authority, no controller could lead once it restarted](../bugs/O8-a-change-of-authority.md) |
| [OP2. After the loss of etcd, a purge passed over a node that was down](../bugs/OP2-a-purge-passed-a-forgotten-node.md) |
| [OP4. A controller that started without etcd opened its metrics](../bugs/OP4-metrics-opened-while-etcd-was-down.md) |
| [OU10. A bucket with versions kept purged values, and nothing said so](../bugs/OU10-a-versioned-bucket-kept-purged-values.md) |
| [OUT1: A node that returned with an old users file took shards and let a removed user in](../bugs/OUT1-a-node-with-old-users-took-shards.md) |
| [OUT2: A refused demotion closed most shards](../bugs/OUT2-a-refused-demotion-closed-most-shards.md) |
| [OUT4: The feed has no probes, and a removed user reads on](../bugs/OUT4-the-feed-has-no-probes.md) |
| [PO1: a take-over with no admin key fenced the source](../bugs/PO1-a-refused-take-over-fenced-the-source.md) |
| [PU1. A purge of a standby never ended](../bugs/PU1-a-purge-of-a-standby-never-ended.md) |
| [R52. Status needs no password, and is built on the leader's loop](../bugs/R52-status-needs-no-password.md) |
| [RV4. A take-over turned logged-in users into the default user](../bugs/RV4-a-take-over-changed-who-a-client-was.md) |
| [S1. A stranger who kept asking to renegotiate TLS froze the node](../bugs/S1-tls-records-with-no-data.md) |
| [S2. A burst of TLS handshakes got a healthy node found down](../bugs/S2-a-burst-of-handshakes.md) |
| [S3. A stranger could book all the turns for big commands](../bugs/S3-strangers-booked-the-big-turns.md) |
| [SL7. An older etcd opened a controller's metrics again](../bugs/SL7-an-older-etcd-opened-the-metrics.md) |
| [SL8. A controller that never knew a node purged past it](../bugs/SL8-a-stale-leader-purged-past-a-node.md) |
| [TA1: Files that nothing compares outvoted the serving nodes](../bugs/TA1-files-that-nothing-compares-outvoted-the-serving-nodes.md) |
| [TA4: A node that returned to a new leader was trusted](../bugs/TA4-a-node-that-returned-to-a-new-leader-was-trusted.md) |
| [TA5: The first serving node to report vetted itself](../bugs/TA5-the-first-node-to-report-vetted-itself.md) |
| [UC10. A failed move to `--wal-dir` kept values that a purge should erase](../bugs/UC10-a-failed-move-left-copies-of-the-log.md) |
| [US3. Rights were wrong at a few edges](../bugs/US3-rights-at-the-edges.md) |
| [V17. Strangers could add lines to status](../bugs/V17-strangers-added-gateways-to-status.md) |
| [VT1: With half of the nodes away, a stale mark let an outdated node in](../bugs/VT1-half-of-the-nodes-away-left-a-stale-mark.md) |
| [VT2: A new leader released a held node for half a second](../bugs/VT2-a-new-leader-released-a-held-node.md) |
| [XO4: A command with no admin key labelled a place](../bugs/XO4-a-refused-command-labelled-a-place.md) |
| [A purge crawled on a full disk](../bugs/purge-crawled-on-a-full-disk.md) |

# An etcd that takes smaller transactions

Area: control. Kind: decision. State: current.

The leader put 127 keys in a transaction, which is what etcd allows by default. With `--max-txn-ops 64`, an idle cluster looked healthy. When an owner
was killed, its 128 shards stayed down, and status blamed the new owner, since the same refused transaction was sent for ever.

| Option | Outcome |
|---|---|
| Name etcd in status | Only reasoned. The shards would stay down until an operator came. |
| A flag for the limit | Only reasoned. Its lack would show only in a failover. |
| Always send few keys | Only reasoned. Every large failover would pay, and some limit is lower still. |
| Halve after a refusal | Chosen. All 256 shards served again. |

No key depends on sharing a transaction with another, and the simulator already sends them singly at times. The same rule meets `--max-request-bytes`.
Each halving costs one reading of etcd and 50 ms, once in a controller's life. The size never grows again until it restarts.
An etcd that refuses two operations can't be used, which the log and `TercetEtcdRefuses` say.

**Test.** `RealEtcd.ALedgerFindsTheLargestTransactionThatItTakes`.

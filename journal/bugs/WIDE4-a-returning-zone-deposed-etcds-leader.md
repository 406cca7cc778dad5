# WIDE4: A zone's return deposed etcd's leader

Area: control. Kind: bug. State: fixed.

**Found by** a tester (a model), on 250 small machines.

## How it showed

An etcd member came back from a cut with term 33 against 2. etcd had no leader for 5.6 s, the leading controller lost its
lease, and a failover just then stopped all writes for 7 s.

## Cause

etcd 3.4 raises its term at every election that it can't win, unless it has `--pre-vote`. Only `tercet local` gave that
flag.

## Fix

The manual's deployment and `deploy/host.sh` give it too. The changelog asks existing clusters to add it.

## Test

`test_every_way_to_start_etcd_has_pre_vote`.

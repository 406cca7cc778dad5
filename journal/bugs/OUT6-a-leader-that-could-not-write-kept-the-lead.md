# OUT6: A leader that could not write to etcd kept the lead

Area: control. Kind: bug. State: fixed.

**Found by** a tester (a model), from other stores' public bug reports.

## How it showed

One machine lost every packet of over 1,500 bytes. It had a write node and the leading controller. After a minute, 25 of
64 writes still failed, though two other controllers were sound.

## Cause

Keepalives and reads of the election key are small, and passed. `MetadataStore` repeated its transactions without end,
and the election never heard of that.

## Fix

Whoever retries without progress gives up its role. A leader whose writes have waited for four seconds with none stored
steps down, and stands back for four more. A slow etcd stretches that, as it does every wait of the election.

A full etcd does not count, since no successor could get a lease. A controller with no other that answers keeps the lead,
as it is then all that gives status and leases, and its `/health` names the cause.

## Tests

`Leadership.LeaderWhoseWritesDoNotReachEtcdMakesWay` and `Leadership.TheLastControllerKeepsTheLead*`.

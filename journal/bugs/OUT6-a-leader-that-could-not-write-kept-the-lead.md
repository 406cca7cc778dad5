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
sends etcd one small write. If that is prompt, the fault is its own: it steps down, and stands back for four more seconds.
The same goes for one that is elected and can't read the cluster's state.

The first version had neither that small write nor that last rule, and a second tester (a model) broke it both ways. With
every write taking 4.6 s it deposed a leader that was getting on, and no successor could start, where 0.6.0 failed over in
15 s (TA6). And a controller that was elected after the fault hung in its first read (TA3).

A full etcd does not count, since no successor could get a lease. A controller with no other that answers keeps the lead,
as it is then all that gives status and leases, and its `/health` names the cause.

## Tests

`Leadership.LeaderWhoseWritesDoNotReachEtcdMakesWay`, `Leadership.SoDoesOneThatIsElected*`,
`Leadership.LeaderStaysWhileEtcdIsSlow*` and `Leadership.TheLastControllerKeepsTheLead*`.

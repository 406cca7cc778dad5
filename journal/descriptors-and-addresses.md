# Descriptors and addresses

Area: control. Kind: decision. State: current.

## Idle clients

With a limit of 1,024 open files, 1,100 idle connections stopped every write node: the log could not open its next segment. The
limits on clients (32,768), undecided connections (16,384), handshakes (8,192) and cached files (2,048 a store) took no notice of the process's.

| Option | Outcome |
|---|---|
| Retry a failed `open` | Only reasoned. The node would live, and take no write for as long as the clients stayed. |
| Stop accepting near the limit | Only reasoned. Peers and health checks share the port, and would wait behind the clients. |
| Keep spare descriptors open, and give one up for each file | Only reasoned. Every `open` on every thread would need to know. |
| Give each kind that a stranger can cause a share of the limit | Chosen: `DescriptorShares`. The front door evicts the oldest silent connection, so a peer always gets in. |

## A wrong `--advertise`

A node dials the leader and its peers, and links work in both directions. So one with a wrong address was healthy in every way
but that clients were sent to a closed port.

| Option | Outcome |
|---|---|
| The node dials itself | Only reasoned. It passes for a loopback or a container's private address, and fails behind address translation that has no hairpin. |
| Its peers report failed dials | Only reasoned. They seldom dial a node that has dialled them first. |
| The leader dials it, and a new node asks again 100 ms later | Built. Joins took 100 ms longer, and five tests saw a healthy cluster without the newcomer. |
| The same, but the first report's answer waits for the dial | Chosen. A join takes one handshake longer. |

The finding is kept in etcd, or each new leader would give the node slots until it had dialled. The price is that a firewall must let
controllers connect to nodes. An address that works from the leader and not from clients is still not seen.

## Alerts

`absent()` is false while any cluster has the series, so a dead cluster hid behind a live one. A job now counts as a cluster if its name
starts with `tercet` or it has had a controller within a week. `increase()` can't see a series' first value, so events that alerts
need are counters of their own, present from zero. Refusals must recur for three minutes, so that one failover pages nobody.

## A name whose first address is silent

One name stood for three controllers, or three etcd members, and the machine at its first address lost power. The dialler went on to the next address only after a
refusal. Its caller gave up long before the kernel did, and began again at the first. So no owner was replaced, no node joined and status did not answer, with two of three alive.

Starting each dial at the next address would have been two lines, but every third dial would still have waited out its timeout. Now the next address is dialled
after 100 ms, beside the first, and the first to accept wins. `Names.WithASilentFirstAddressAreDialledAtTheNext` makes an address silent by filling its listener's queue.

# Addresses that nobody else could use went unexplained

Area: control. Kind: bug. State: fixed.

**Found by** a review of 0.4.0 against how real machines are set up. **Fixed.**

| How it showed | Cause | Fix |
|---|---|---|
| An admin command that named only a follower found no leader. | The leader listened on a wildcard with no `--advertise`, so the follower had no address to pass on. | The error says so, and gives both cures. |
| A process with `--listen db1:7380` could not be reached, and said nothing. | Debian maps a machine's own name to 127.0.1.1. | The process warns at its start, and names `/etc/hosts`. |

We did not let a controller guess its address from its route to etcd. Containers behind NAT would all guess the same one, and a controller takes a claim with its own address for its dead predecessor's.
The second case is not refused, since it works on one machine.

**Cost.** None. **Tests.** `tests/ops/test_own_address.py`.

**Seen to fail,** both of them, with the program of 72d5279e.

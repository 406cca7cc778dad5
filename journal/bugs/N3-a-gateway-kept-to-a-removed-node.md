# N3. A gateway kept to a removed node

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing [I4](I4-a-removed-node-passed-for-healthy.md).

**How it showed.** Two of the three nodes in a gateway's `--cluster` had been removed, and still ran. In three starts of four, every write got `-CLUSTERDOWN` after 10 s, while the gateway's `/health` gave 200.

**Cause.** A removed node welcomed the gateway's link and gave it an empty map. A gateway with an open link tries no other seed. A node that had restarted and reached no controller did the same.

**Fix.** A node that is not in its own map refuses the link, and says why. It does so before it checks the login, since a removed node may have an old password.

**Test.** `GatewaySeeds.*`.

**Cost.** None.

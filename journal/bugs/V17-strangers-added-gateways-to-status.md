# V17. Strangers could add lines to status

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester. It read in the manual that anyone who reaches a node can leave a gateway's note.

**Cause.** A gateway has no secret, so a note proved nothing.

**Fix.** A node keeps a note only from its own machine, from a host that has a link to it with an accepted login, or from one that it lists already. It answers the others as before, since a starting gateway needs the cluster's id, and adds a line that makes a gateway try another node next.

**Not chosen.** Sending notes over the links would leave out gateways of 0.4.0.

**Cost.** A gateway on another machine is listed only once a client has logged in through it. Whoever shares a host's address with a logged-in client can still leave notes in that host's name.

**Test.** `Keyrings.StatusListsOnlyGatewaysOfHostsThatHaveLoggedIn`.

**Seen to fail** in a build that keeps every note.

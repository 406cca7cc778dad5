# CM2. A gateway let other machines in as a `nopass` user

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester. Nodes listened on loopback with a `nopass` user, and a gateway on every address. From afar, `AUTH admin ""` passed.

**Cause.** Nodes allow `nopass` by their own address. The gateway asked only whether the default user needs a password.

**Fix.** `nopass` is now part of the rights that a node gives a gateway, so it also arrives whenever the file changes. The gateway refuses such a login from another machine, and closes a far connection whose user becomes one.

**Cost.** One new field. Nodes of 0.4.0 don't send it, so the guard needs nodes of 0.5.0. Taking their silence for `nopass` would shut every far client out during an upgrade.

**Test.** `Keyrings.AUserWithNoPasswordIsClosedToOtherMachines`.

**Seen to fail** in a build whose gateway ignores `nopass`: the far login got `OK`.

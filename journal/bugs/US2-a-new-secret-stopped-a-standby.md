# US2. A change of the secret stopped a standby

Area: archive. Kind: bug. State: fixed.

**Found by** a model that followed the manual's three steps on a standby, with its follower running.

**Cause.** `tercet restore` read the secret once, as other commands do, but a follower runs for months. The third step shut it out, and no status had warned of that. The standby then fell behind.
The follower would have given up after three minutes, and only then could a supervisor start it with the new secret.

**Fix.** The command watches its file through the `Keyring` that nodes use. `test_a_standby_has_all_of_a_checked_load_though_its_nodes_and_its_follower_are_killed` now changes the secret before it switches sites.

**What is left.** Other commands still read the secret once. The manual says to start them again.

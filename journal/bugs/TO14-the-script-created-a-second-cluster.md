# `cluster.sh up` created an empty cluster on hosts with a past

Area: tools. Kind: bug. State: fixed.

**Found by** a model that tested the operator's tools of 0.4.0. **Fixed.**

**How it showed.** The first `up` failed at one host, and the operator went on with `cluster.sh tercet create`. At a later `up` the data disks were not mounted, and all keys read as absent.

**Cause.** The file that carries the order to create over a failed start was removed only by `up`.

**Fix.** Both ways of creating go through one function, which removes it. A `tercet create` that bypasses the script still leaves it. **Cost.** None.

**Test.** `test_a_creation_by_hand_ends_the_order`.

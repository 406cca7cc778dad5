# TA2: A held node stayed held under a leader of an earlier release

Area: control. Kind: bug. State: fixed.

**Found by** a tester (a model) who tried to break a fix, on real processes. No release had it in this form.

**How it showed.** A node was held for its users file, and the controllers went back to 0.6.0. The node got shards and refused their clients, even once it had the right file.

**Cause.** An old leader sends no verdict, so the last one stood.

**Fix.** An answer with no verdict clears it.

**Test.** `test_a_node_that_was_held_for_its_users_is_ready*`.

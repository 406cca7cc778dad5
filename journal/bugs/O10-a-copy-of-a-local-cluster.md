# O10. `local down` of a copied folder killed the original cluster

Area: tools. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A running local cluster's folder was copied, and `tercet local down` was run on the copy. Every process of the original was killed. `remove --dir` would have drained the original's node.

**Cause.** `cluster.json` named processes and addresses, and nothing in it said which folder they belonged to.

**Fix.** It records the folder's device and inode. In a copy no process counts as running, and admin commands are refused until it has been started.

**Test.** `test_commands_on_a_copy_of_the_folder_leave_the_original_alone`.

**Cost.** None.

**What failed.** A model that tried to break the fix ran `local add` on the copy. The new node had a free port, joined the original, and lifted the guard. Nothing starts in a copy now while any of its ports is taken.

**Not chosen.** The folder's path would make a renamed cluster lose its processes. Comparing a process's stderr with the folder's log would do the same after logs are rotated.

# Scratch folders of killed commands stayed

Area: tools. Kind: bug. State: fixed.

**Found by** the model that built restores, which listed it as a limit.

**How it showed.** Each `restore` or `export --from` that was killed left a `tercet-scratch-*` with the data of some shards. A follower under a supervisor left one at each restart.

**Cause.** Only the command itself removed its folder.

**Fix.** A command locks a file in its folder, and first removes the folders beside it whose file it can lock. The runtime's lock on the folder itself would not do, since NFS keeps that on one machine. Folders of release 0.4.0 have no such file, and stay.

**Test.** `test_an_export_removes_the_scratch_folder_of_one_that_was_killed_and_not_of_one_that_runs`.

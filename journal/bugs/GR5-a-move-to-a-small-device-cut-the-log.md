# GR5. A move to a `--wal-dir` that was too small cut the log short

Area: log. Kind: bug. State: fixed.

**Found by** a model acting as tester. Three nodes moved 24 MB of log to devices of 20 MiB. Each move succeeded, and no shard served again.

**Cause.** `std::filesystem::copy_file` reported success for a copy that had run out of room. The move then removed the original.

**Fix.** The move writes each segment through our own file layer, which reports a short write.

**Test.** `WalFolder.AMoveThatRunsOutOfRoomInsideASegmentKeepsTheLog` guards the new code, but passed before the fix too: a limit on a file's size does not fool `copy_file` as a full ext4 does.
`test_a_move_to_a_device_that_is_too_small*` uses a real ext4, and fails without the fix. The tester's script now finds all 800 keys.

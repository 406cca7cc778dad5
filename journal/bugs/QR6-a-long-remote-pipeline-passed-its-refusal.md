# QR6. A long remote pipeline passed its refusal

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a tester (a model) of [exact repeats](../exact-repeats.md).

**How it showed.** A remote redis-py sent a refused write, 10 MB of others, and a write of the first one's slot. That
succeeded. 0.6.0 refused it.

**Cause.** Since [BL1](BL1-a-backlog-kept-its-own-bars-up.md), a bar ends 4 MiB after its refusal was read. Of another machine, only its arrival is
known.

**Fix.** For a remote redis-py, go-redis or Jedis, a bar ends only at a pause. They make one after each call.

**Test.** `NoWriteOfARemoteLibrarysLongPipelinePassesARefusedOne`.

**What remains.** A moment with no input passes for a pause, which is [V5](V5-writes-passed-refusals.md). In four more
runs of each, the write passed 3 times with 0.6.0, 4 times without the fix and 3 times with it. So the first comparison
was mostly chance. `test_a_remote_write_does_not_pass_a_refusal_that_its_library_has_yet_to_read` in `tests/known` shows it.

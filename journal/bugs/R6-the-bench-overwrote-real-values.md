# R6. `tercet bench` destroyed real values that its sample missed

**Found by** a model reading the project's records, and shown by a model testing the core.

**How it showed.** Meters 1 to 50 held 200 real values. `tercet bench --meters=1000 --threads=1` overwrote all of them, and exited with 0.

**Cause.** The guard read 16 meters for each thread.

**Fix.** It reads every key that the run could write, through the same windowed sweep as the preload. The sampling code is gone.

**Test.** `test_real_data_is_left_alone[one-*]`, with a single real value in a thousand meters.

**Cost.** One pass of reads before each run that writes, also with `--no-preload`. Not measured.

**Not chosen.** Keys of the bench's own, such as `{bench00000042}`, would also be safe beside meters that begin to write during the run. But they would void every saved `--state` file, and each
command in the manual that reads what the bench wrote.

**What is left.** A real counter named `count:{m00001234}`, in a cluster with no real register among the bench's meters, can't be told from the bench's own. A model that tried to break the fix showed that `--ops=incr` changes it.
`test_the_bench_changes_no_real_counter`, in `tests/known/test_tools.py`, is expected to fail.

# R6. `tercet bench` destroyed real values that its sample missed

Area: tools. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and shown by a model testing the core.

**How it showed.** Meters 1 to 50 held 200 real values. `tercet bench --meters=1000 --threads=1` overwrote all of them, and exited with 0.

**Cause.** The guard read 16 meters for each thread.

**Fix.** It reads every key that the run could write, through the same windowed sweep as the preload. The sampling code is gone.

**Test.** `test_real_data_is_left_alone[one-*]`, with a single real value in a thousand meters.

**Cost.** One pass of reads before each run that writes, also with `--no-preload`. Not measured.

**Not chosen.** Keys of the bench's own, such as `{bench00000042}`, would also be safe beside meters that begin to write during the run. But they would void every saved `--state` file, and each
command in the manual that reads what the bench wrote.

**Values that look generated.** The guard knows the bench's values by their repeated halves, and a tester showed that `000000000000` passed. A value must now also have 32 bytes and five distinct characters, as every generated one does.
A real value of that size whose first 256 bytes are one text twice would still pass.

**The counters.** A model that tried to break that fix showed that `--ops=incr` still changed a real counter named `count:{m00001234}`. A number can't say who wrote it, so no guard could tell. The bench's
counters are now named `bench-count:{m00001234}`, which `test_a_real_counter_is_left_alone` holds. A `--state` file of 0.2.0 still opens, and its counters start as unknown.

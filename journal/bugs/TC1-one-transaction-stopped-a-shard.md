# One legal transaction stopped a shard for good (TC1, TC5)

Area: speed. Kind: bug. State: fixed.

**Found by** a model that tested the core of 0.4.0. **Fixed.**

**How it showed.** A transaction of 60,000 `EXPIRE`s got `-UNCERTAIN`, and its shard then answered `-CLUSTERDOWN` with all nodes up. Restarts and salvages did not help. A `DELPREFIX` beside writers did the same in 2 of 7 runs.

**Cause.** The limit on a transaction counted its values and not its keys, and nothing counted the keys of a range. The record had 79 MB, which no link carries. It lay in the owner's log, and every later epoch waited for it.

**Fix.** Every decided write passes one place, which now refuses it if its entries pass 68 MiB. That leaves room for the framing of 64 MiB.
A `DELPREFIX` with too many bytes of keys gets an error of its own. It had been told to page with `AFTER`, which it does not have (TC5).

**Cost.** Writes of 68 to 72 MiB used to pass. A shard of 0.4.0 that is already stuck is freed by stopping that owner, and then salvaging.

**Tests.** `test_a_transaction_whose_record_no_link_could_carry_is_refused` and `test_a_deletion_of_too_many_long_keys_names_the_cure`.

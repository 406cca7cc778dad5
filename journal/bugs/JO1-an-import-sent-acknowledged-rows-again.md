# JO1: An import sent acknowledged rows again

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** Half of the shards were away for 14 s during an import. Clients read rows of the others, and overwrote or deleted them. All 50 of those keys then had the imported value again.

**Cause.** After one error, `import` and `delete` sent all later writes again, so that each key's last row would stay the last.

**Fix.** Only a write that got an error is sent again. A row waits until the one before it of the same key is acknowledged, so none can pass another.

**Other ways.** Sending a later row again only after an earlier one of its key has failed still undoes a client's write. Dropping the earlier row is wrong if it has the higher version, and with `--missing`, where the first row wins.

**Cost.** The rows of one key go at one for each round trip. Other keys' rows go on meanwhile, within the window of 16,384. In one run on a busy machine, 20,000 rows of one key took 8.5 s in place of 0.21 s, and as many distinct ones 0.28 s.

A row that got `-UNCERTAIN` is still sent again. It may have been applied, and a client may have changed its key as the shard came back. Stopping there would leave the operator the same choice, and no longer wait out a failover. `test_an_import_undoes_no_write_that_followed_an_uncertain_row` shows it.

**Test.** `test_after_a_refusal_no_acknowledged_row_is_sent_again_and_each_key_keeps_its_order`.

# JO1: An import sent acknowledged rows again

Area: tools. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** Half of the shards were away for 14 s during an import. Clients read rows of the others, and overwrote or deleted them. All 50 of those keys then had the imported value again.

**Cause.** After one error, `import` and `delete` sent all later writes again, so that each key's last row would stay the last.

**Fix.** Only a write that got an error is sent again. A row waits until the one before it of the same key is acknowledged, so none can pass another.

**Other ways.** Sending a later row again only after an earlier one of its key has failed still undoes a client's write. Dropping the earlier row is wrong if it has the higher version, and with `--missing`, where the first row wins.

**Cost.** The rows of one key go at one for each round trip. Other keys' rows go on meanwhile, within the window of 16,384. In one run on a busy machine, 20,000 rows of one key took 8.5 s in place of 0.21 s, and as many distinct ones 0.28 s.

**Test.** `test_after_a_refusal_no_acknowledged_row_is_sent_again_and_each_key_keeps_its_order`.

## Rows in doubt

**How it showed.** That fix still sent a row again after `-UNCERTAIN`. With both write nodes away for 13 s, 1,004 of 20,000 rows were run twice, which undoes a client's write in between.

**Fix.** A write that may have run is never sent again by the command. So that it still waits out a minute, it names its connection `tercet-transfer`, and a gateway then asks for the [receipt](../details/receipts.md) of such a write for a minute in place of its deadline.
If the doubt stays, the command stops. An import names those rows, and those with no reply, and prints two ways to go on: without them, and with them. An `-UNCERTAIN` that says that the write was not run is a plain refusal.

**Other ways.** Reading the key can't tell a row that never ran from one that a client has overwritten or deleted since, even with a read before the write. A version does not make a repeat harmless, since a plain `SET` clears it. A longer deadline for the command's own gateway does nothing for `--connect`.

**Cost.** The command stops where it used to repeat: if the owner has forgotten the receipt, as when only the gateway is cut off from it for 30 s, and after the plain deadline at a gateway of 0.4.0 or for a user who may not run `CLIENT SETNAME`. It waits 75 s in place of 60 for a server that is silent.

**Tests.** `test_an_import_undoes_no_write_that_followed_an_uncertain_row` and `test_an_import_waits_out_an_outage_that_outlasts_the_gateways_deadline_and_applies_each_row_once`. Both fail with the program of bcb0746b. `test_a_row_that_surely_did_not_run_is_sent_again` holds the other side.

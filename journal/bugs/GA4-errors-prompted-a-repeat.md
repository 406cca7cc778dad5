# GA4. Errors prompted a repeat

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** Default redis-py applied one `INCR` four times when its pipeline also got `-LOADING`. Another tester got the same from the `-CLUSTERDOWN` of `TTL` (TL13), and from one node's `-WRONGPASS` (TL2).

**Cause.** The library takes these words for a broken connection or cluster, and sends everything again. Only some `-CLUSTERDOWN` had the tab that hides the word.

**Fix.** `WriteError` in `gateway/orders.cc` puts a tab behind each such word as the reply leaves. `TTL` has it at the source, since its error may lie inside the reply of `EXEC`. One node's denial of a login that others accept is now an outage.

**Cost.** redis-py raises a plain `ResponseError` for `-LOADING` and `-READONLY`. A library that ends the word at any white space would still act on it; Ruby's `redis` 5 may, and was not run.

**Test.** `test_no_error_makes_a_library_send_its_pipeline_again`, `Keyrings.ANodeThatLacksAPasswordIsAnOutage`.

**Seen to fail** with the program of 72d5279e: the first test.

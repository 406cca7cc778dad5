# TB3: A failed deletion hinders a rollback

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in the fix of [KB1](KB1-a-rollback-revives-an-erased-key.md).

**How it shows.** `tercet delete` was refused its scan, and deleted nothing. A rollback then left all 100 live keys of its pattern with the mistake's value.

**Cause.** The announced pattern counted as a write of every key that fits. It only stands for the absent ones, since a live key gets a `DEL` of its own.

**Fix.** A pattern holds back only a key that the rollback finds absent. A live key goes back on condition that it still has its value, so a deletion that is under way still finds it. The command scans one page before it announces, and a later failure says that the announcement stays.

**What it costs.** One more page for each deletion. An interrupted deletion still keeps the absent keys deleted. A live key that has a deadline and needs its version back is left too, since that write would not fail if the key expired first.

**Test.** `test_a_deletion_by_pattern_that_failed_holds_back_no_live_key`.

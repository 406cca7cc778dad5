# KB4: A standby tore a huge transaction

Area: archive. Kind: bug. State: fixed.

**Found by** a model that read the manual, which stated it as a limit.

**How it showed.** If one slot took over 48 MiB in a second, a standby showed part of a transaction, and `promote --now` could keep that for good.

**Cause.** The follower cut such a second within the slot, so that each part fitted a message, and the owner showed each part as it came.

**Fix.** The shard serves no reads from the first part to the last, and can go back to what it had before. See [Whole seconds](../whole-seconds.md), which also gives the cost.

**Tests.** `LargeSeconds.*`, and `test_a_standby_shows_a_transaction_whole_though_no_request_of_its_follower_can_hold_it`.

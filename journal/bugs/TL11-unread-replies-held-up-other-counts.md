# TL11. Unread replies held up other counts

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** `DBSIZE` took 19 s while another client of that login read no replies.

**Cause.** A shared count ran in the name of that client, and waited for its room.

**Fix.** Such a client is passed over.

**Cost.** None.

**Test.** `test_clients_that_read_no_replies_hold_up_no_other_count`.

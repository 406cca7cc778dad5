# TL11. Unread replies held up other counts

**Found by** a model acting as tester. **Fixed.**

**How it showed.** `DBSIZE` took 19 s while another client of that login read no replies.

**Cause.** A shared count ran in the name of that client, and waited for its room.

**Fix.** Such a client is passed over.

**Cost.** None.

**Test.** `GatewayWaits.AClientThatTakesNoReplies*`.

# RV4. A take-over turned logged-in users into the default user

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester. 300 users were logged in on two threads, and a gateway with one thread took over. 45 connections then read a key that had given them `-NOPERM`. A second tester found it again (TL8).

**Cause.** A thread kept at most 256 logins, which no page said. Past that the search gave nothing, and the connection fell back to the anonymous login.

**Fix.** The search can't fail, so there is nothing to fall back from. An inherited login is checked at once, and its connection closes if the nodes refuse it.
The limit had two jobs. Bounding unchecked passwords is now [a queue's](CM7-wrong-passwords-shut-out-right-ones.md). Bounding links is left to the users file, except that one user may have 256 different passwords in use on a thread, since a `nopass` user could make any number. That limit refuses an `AUTH`, and never touches a connection that has its login.

**Cost.** A gateway with thousands of users opens links for all of them.

**Tests.** `Keyrings.ATakeOverKeepsEveryLoginHoweverManyThereAre`, which the old code fails already at the 256th login, and `Keyrings.OneUsersLoginsAreLimitedAndShutNoOtherOut`.

**Seen to fail** in a build in which a take-over falls back to the anonymous login past 256: a foreign key was read. The second test fails if the limit is for all users together.

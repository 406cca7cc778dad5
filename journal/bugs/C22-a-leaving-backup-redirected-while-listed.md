# C22. A backup that stopped in order failed redis-py's reads

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. Release 0.2.0 does the same.

**How it showed.** In 4 of 6 stops of the backup that was listed first, `get` raised "TTL exhausted".

**Cause.** On SIGTERM a backup redirected every read at once, while the map listed it for up to 0.5 s more. redis-py fetches the map at each `-MOVED` and begins its round again, so all 16 tries went to that backup.

**Fix.** A leaving backup tells the owners that it should not be listed, and answers until its own map agrees. With no controller it answers until just before its exit.

**Test.** `Leaving.ABackupAnswersForAsLongAsItsMapListsIt`. The case above passes, in eight stops.

**Cost.** Under reads, a backup takes up to 0.5 s longer to stop.

**What we set aside.** Answering to the very end. Clients would never be told to fetch the map, and would lose their connections.

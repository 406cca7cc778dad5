# CM4. A removed user went on reading new values

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester. A user with a scan rate had a pipeline of scans waiting at a node. 25 s after its removal they still showed new values.

**Cause.** A command is judged when it is taken, and nothing bounded its wait. The same held for writes behind the scans, and, when rights were only narrowed, through a gateway too.

**Fix.** When a user loses any right, the commands that were taken until then have one second. After that none of them starts a write or takes an answer. A gateway sends such a command again, so it is judged anew. A direct client gets `-NOPERM`. A revoked connection also closes like a killed one.

**Not chosen.** Judging each waiting command again at the node would need its words, which are gone by then.

**Cost.** A direct client may get `-NOPERM` for a long-waiting command that its new rights allow.

**Tests.** `Rights.WaitingCommandsDoNotOutlastTheRightsThatAllowedThem`, `Keyrings.WaitingScansAreJudgedAgainWhenRightsNarrow`.

**Seen to fail** in a build in which waiting commands keep their old rights: both tests.

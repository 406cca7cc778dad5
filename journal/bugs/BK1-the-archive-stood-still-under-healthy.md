# BK1: The archive stood still while status called it current

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

After an outage of S3, `restore --at latest` lacked 39,300 of 39,900 acknowledged writes. Status showed a lag of a second, `demote` said that the place had every write, and `snapshot verify` passed.

## Cause

Restarts had dropped the held log, so the stand-in began a new chain, whose base named the old chain's last second. The first backup still had the records in memory. It looked at the place just before that base landed, and went on with the old chain for good. Readers believed the base, and cut the old chain off.

## Fix

A successor's word is now only a lower bound, and a chain's own log says where it ends.

- The catalog takes the furthest section that it meets of any chain, and seeks a chain's end anew if it has a base after its supposed end. Chains that overlap in the log revoke none of each other's seconds. This needs no new field, so archives that the bug has touched are read whole.
- A backup resumes the chain that goes furthest, and not that of the latest base. Snapshots use the same choice.
- Before a backup gives a chain up for lack of records, it looks at the place once more.
- The search for an end took the first section that it met, which a replaced backup may have written late. It now goes on until the objects' names are earlier than the best second found.

## Other ways, and wrong guesses

A fence between shippers would need conditional writes, which folders and many S3 servers lack. Rival chains hold the same committed records, so it is enough that readers and later shippers take both. Seeking the end of every chain would read the whole log for each command.

## Cost

A reader opens about one more second of log objects. If two backups each began a chain after one hole, it walks back to the end of the abandoned one until that expires.

## Tests

`ArchiveHistory.AChainThatGoesOnBesideAStandIns*`. `ArchiveSeeds.*` now export the second that status calls the latest, eight times in each run.

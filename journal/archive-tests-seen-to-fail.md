# The archive's tests, seen to fail

Area: testing. Kind: check. State: of its time.

Most tests of the archive's first fixes were written after them. So we switched each fix off in a local build, and ran them.

| Bug | What was switched off | What failed |
|---|---|---|
| BK1 | The catalog lets a chain go on past the end that its successor names | `ArchiveHistory.AChainThatGoesOnBesideAStandIns*` |
| BK1 | A backup resumes the chain that goes furthest | The same |
| BK6, RV2 | A backup proves that its log has a chain's last record | `ArchiveHistory.AClusterThatWentBackToAColdCopy*`, `ArchiveHistory.ASalvagedCopy*` |
| RV2 | Readers notice two histories | `ArchiveHistory.TwoHistoriesInOneChain*` |
| RV3 | A plain `promote` needs the demotion | `Promotion.APlainOne*`, `Promotion.ASwitchThatIsCalledOff*` |
| BK5 | Requests to S3 go side by side | `test_with_many_shards_and_slow_requests_*` |

## S3 and HTTP

We also read the client for what S3 and HTTP allow a server to do, and found no way to a wrong answer. These end in an error, and none was tried on a real server:

- A ranged read that gets fewer bytes than it asked for makes the object seem damaged.
- A repeated completion of an upload gets `NoSuchUpload`, so the object is uploaded again.
- Redirects are not followed, and no `Content-MD5` is sent.
- The parts of a large log object differ in size, which some servers refuse.

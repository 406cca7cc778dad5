# S14. During an upgrade, a small page was refused as larger than 64 MiB

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the change that reads ranges in steps ([S4](S4-one-big-scan-gets-a-node-failed-over.md)), which caused it. No release has it.

**How it showed.** A new node owned 50,000 tiny keys, and a node of 0.2.0 owned five values of 14 MiB that came after them.
`PREFIX { LIMIT 45000` on the new node got `-ERR the reply would be larger than 64 MiB`, for a page of about 1 MiB.

**Cause.** An owner of 0.2.0 reads its piece whole, and says that it is too large. The remedy is a survey that narrows the range to the page.
But surveys now give up past 32,768 keys or behind many deletions, so the whole range was cut again, and the second refusal went to the client.

**Fix.** Once a piece has been too large, the scan's surveys do not give up. The error goes to the client only after such a survey.

**Test.** `ScanSteps.ALongPageIsServedBeforeTooLargeAPieceOfAnOwnerThatTakesNone`.

**Cost.** Such a survey keeps all the keys of the page and can be as slow as in 0.2.0. It takes an owner of that release. Not measured.

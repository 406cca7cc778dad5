# `.part` files stayed beside their finished copies

Area: storage. Kind: bug. State: fixed.

**Found by** a model acting as tester.

**Cause.** After a restart, a copy goes on in a new file, and the old part is removed a moment later. If the node stopped in that moment, the next start listed both. Nothing asks for a file that is there, so nothing ended the part until the file itself went.

**Fix.** A start drops any part of a file that it has whole. A repair that was under way then begins again.

**Test.** `KeptRoom.NoPartOfAFileStaysBesideItsFinishedCopy`.

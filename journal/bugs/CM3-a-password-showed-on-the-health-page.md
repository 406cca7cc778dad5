# CM3. A slip in the users file put a valid password in logs and on `/health`

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester. An operator wrote `-PASSWORD` to take a password away. The file was refused, so the password stayed valid, and the complaint quoted it.

**Cause.** The errors for an unknown command or category quoted the word. `/health` showed every trouble's text to anyone.

**Fix.** They name only the line and the word's number. A node's or controller's `/health` gives its causes only to those who may see status, and its code to all.

**Cost.** From another machine, `curl` needs a user to learn why a process is unwell.

**Tests.** `UsersFile.AMistakeNamesItsLineAndShowsNoPassword`, `Keyrings.AStrangerLearnsOnlyTheCodeOfHealth`.

**Seen to fail** in a build that quotes an unknown command, and shows `/health` to all: both tests.

# F1. A folder that is far from the leader never gets to claim its name

Area: control. Kind: bug. State: fixed.

**Found by** running the scripted tests on [shifted seeds](../tests-that-fail-now-and-then.md). Nothing was lost.

**How it shows.** Two processes run under one name. The later one should be stopped as a twin, or [get the name back](I3-an-empty-node-took-a-name.md) if its folder has the data.
At times neither happens. It keeps running, and both it and the controller log that one of the two must be stopped. If the earlier process is an empty folder that took the name, the shards that need the true folder
wait until an operator stops the empty one. On the simulator's ordinary network this takes a few draws in a hundred. With 2 ms more between the later process and the leader it happened on the first try.

**Cause.** Two layers settle the claim. The roster judges it once the later process has checked in. But the peer layer keeps links to one process of a name, and dials the listed address as soon as a second one
links up (`Contact::OnLinked`). The check-in needs one round trip to the later process, and the dial about two and a half to the earlier one. If the dial wins, the later process is deposed, and its links are refused
for as long as the earlier one runs. So the roster never hears of it.

**What was weighed first.**

| Idea | What is wrong with it |
|---|---|
| Stop a process whose link the leader refuses | It may be the folder with the data. |
| Put the leader's dial off | The earlier process has lost its link too, and dials by itself at once. |
| Let the deposed process try again now and then | Each try breaks the other's link, and one that is far enough loses every time. |
| Take one check-in from a deposed process before its link is closed | This looks right. It needs a link that delivers a message without becoming the node's link, which is a new state in the peer layer. |

**Fix.** We had guessed wrong that the last idea needs a new state. An answer already goes back over the link that asked, and a check-in names its own sender. So a controller gives a deposed process a contact of its own,
under an id that nobody sends to. It can ask and be answered for as long as it likes, while all that is sent to the node still goes to the other. The roster then judges between the two as before. Nodes still refuse such a link.

**What the tests' delay had also hidden.** With it gone, the name came back and two shards still waited for "a member's lost disk". The leader had given the name to the true folder at once, and the empty one ran for 20 ms more.
In that time it answered the seal that was meant for the other. The leader now stops it first, and passes the name on when it no longer answers.

**An older mistake beside it (GK6).** A folder that has lost its name can't take it back under the same leader. It was known by its first process, which an image shares with the true folder, so a tester got that one barred too. It is now known by the process that lost.

**Cost.** A name returns about 0.2 s later. No message changes.

**Tests.** `Namesake.IsStoppedThoughItIsFarFromTheLeader` and `GivesTheNameBackToAFolderThatIsFarFromTheLeader`. The other `Namesake.*` and `Resize.SecondProcessWithALiveNameIsRefused` have lost the 2 ms of delay that hid the bug.
The first two fail when a deposed process gets no contact of its own.

# R62. An orderly stop that could not hand over cut its writes off

Area: control. Kind: bug. State: fixed.

Found by a model reading the project's records.

**How it showed.** With the controller stopped, a write node got SIGTERM under load. It took writes for 4 s and exited, and every connection lost writes in flight with no answer. Libraries repeat such writes.

**Cause.** At its deadline the node stopped, whatever was in flight.

**Fix.** For the last half second the budget admits no write, and refuses with `-CLUSTERDOWN`. The writes that it has taken commit and are answered meanwhile.

**Test.** `Leaving.ANodeThatCannotHandOverAnswersEveryWriteThatItTook`.

**Cost.** Such a node's shards refuse writes half a second sooner.

**Not mended.** A write that needs over half a second to commit is still cut off. So is a pipeline whose client is still reading its replies at the deadline.

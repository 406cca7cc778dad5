# LD1. One lost input of a lost merge cost all the others

Area: storage. Kind: bug. State: fixed.

**Found by** a model reading the code while it tested the operator's tools.

**How it showed.** In a test of `Rescue`, a merge's output was lost, and a holder had two of its three inputs. The salvage kept neither. It was not tried on real processes.

**Cause.** An earlier manifest stood in for a run only if all its files in that part of the log were sound.

**Fix.** If the run's table is gone, and neither whole inputs nor the log make it good, inputs with any sound table stand in. Each is then rescued like any run, so only the damaged one is given up.

**Cost.** None outside a salvage. Older values can show under the lost input, as under [any lost table](R4-one-lost-value-brought-old-values-back.md).

**Test.** `Rescue.OneLostInputOfALostMergeCostsNoOther`.

The same lead found [LD12](LD12-two-plain-salvages-disowned-a-holder.md).

**Seen to fail** at a999a71e in a build in which no stand-in that lacks a file is taken.

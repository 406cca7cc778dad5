# GATE4. A refused `MULTI` swallowed later commands

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** A gateway that had reached no node refused `MULTI`. Later a `GET` returned `QUEUED`, and a `SET` was
never applied.

**Cause.** The refusal opened a spoilt transaction, of which the client knew nothing.

**Fix.** That `MULTI` gets `OK`, and its `EXEC` fails. Where a `MULTI` still gets an error, as in a pipeline that is cut
off, the commands behind it get errors until `EXEC` or `DISCARD`. See [exact repeats](../exact-repeats.md).

**Test.** `AMultiBeforeItsFirstNode*` and `BehindAMultiThatGotAnError*`.

**Cost.** None.

# OV2. A write behind WATCH passes one that a gateway's door refused

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the door, and then shown in the simulator. **Fixed** before any release.

**How it showed.** In an overload, the pipeline `SET k first`, `WATCH k`, `SET k second` got `-OVERLOADED`, `OK`, `OK`. A client that sent the first again would undo the second.

**Cause.** There were two. The door refused nothing on a connection that watched a key. And refusals ended once the connection's earlier commands were answered, which is just when the
input behind a command that runs alone, such as `WATCH`, is taken up.

**Fix.** A watch exempts nothing: a refused `EXEC` ends it as `DISCARD` does. Input that was held behind a refusal is refused too.

**Tests.** `Clients/OverloadedGateway.LetsNoWriteThatItHoldsBehindAWatchPassARefusal`.

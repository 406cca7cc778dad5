# TL10. A client that has a thread to itself is never refused

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** Small pipelines came faster than they were served. Waits grew past 30 s, and nothing was refused.

**Cause.** Each `WATCH` excused all waiting before it. And the door counts the age of input only if two connections wait.

**Fix.** [HI2](HI2-a-watch-made-slots-wait-for-each-other.md) removed the first cause: the longest wait was then 12.9 s. At a gateway, a connection that waits alone now counts too, once 32 small inputs have arrived behind its backlog. Without that condition, one long pipeline would be refused for its own length.
Ruby writes a pipeline command by command, and so met it for good (MG2, which the next tester found). So the latest such input must also be under 2 s old.
A node still spares a lone direct client, since its door has only 1.5 s of patience.

**A third cause** made `Overload.WhatCannotBeServed*` fail on one draw in four, with nothing refused and waits of 13 s. In an overload every connection stalls, and so its sender's other connections wait at the gate for a moment.
The door took any pause with room left for a wait behind the client's own command, which began its patience anew. A wait at the gate now counts as load.

**Tests.** `LoneClient.*`, `Clients/Overload.*`.

**Seen to fail** at a999a71e in a build in which old input counts too (`LoneClient.*`).

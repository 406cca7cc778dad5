# CM6. An export broke RESP3

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** Through a gateway, `EXPORTFROM` gave redis-py RESP2's nil after `HELLO 3`.

**Cause.** The gateway asked for pages in RESP2, and passed their rows on.

**Fix.** It asks in the client's protocol.

**Cost.** None.

**Test.** `test_an_export_has_the_nil_of_its_clients_protocol`.

**Seen to fail** with the program of 72d5279e.

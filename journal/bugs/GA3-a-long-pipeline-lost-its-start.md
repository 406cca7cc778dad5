# GA3. A long pipeline lost its start

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** Of 5,000 `INCR` that a busy program sent in pieces, thousands counted twice.

**Cause.** Each piece that was answered made a new start, and only eight were kept.

**Fix.** For [the sender's fence](../sender-fence.md), a connection keeps the slots that it has written. It forgets them only after 5 s, at rest, with no reply unread.

**Cost.** Up to 4 KiB for each connection that writes.

**Test.** `GatewayRepeats.APieceThatWasAnswered*`.

**Seen to fail** in a build that raises no fence.

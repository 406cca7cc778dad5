# LIM5. When a busy tag's owner died, the search for receipts stopped every other write node

Area: speed. Kind: bug. State: fixed.

**Found by** a tester (a model), who killed an owner with 200,000 writes of one tag in flight. The heirs stood still for 3 to
14 s and were found down in turn. Nearly all those writes got `-UNCERTAIN`.

**Cause.** For each write in doubt, `ReceiptBook::Find` decoded every run whose span of numbers covered it. Connections are
served out of the numbers' order, so all spans overlapped. Each sift also threw the index away.

**Fix.** The index maps a sender and a number to one receipt. It is built within [the turn's budget](../long-turns.md), and a
write's fate is not known until it is whole. A sift tells it where the runs have moved. It goes once nobody has asked between
two sifts.

**Tests.** `test_the_heir_of_a_busy_tag_finds_each_receipt_at_once`, in which the heir's loop took 11 to 17 s and now takes 0.5
to 0.8. `ReceiptBook.FindsEveryUnsettledReceiptThroughSifts`. The tester's case has no error and no other node found down, and
another client waits for 0.2 s.

**Cost.** About 40 bytes for each receipt of a shard, while gateways ask about it.

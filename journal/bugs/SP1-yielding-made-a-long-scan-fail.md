# SP1. A few writes made a long scan of far holders fail

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** With holders 20 ms away, 50 writes a second to another key turned a scan of 2.9 s into `-OVERLOADED`.

**Cause.** While writes arrive, scans [read 256 rows at a time](../scans-yield.md), and each page from the deep levels is a round trip. That is about thirty times as many.

**Fix.** A scan reads short pages only until it has waited for the deep levels for an eighth of `request_timeout`. It still takes turns with the writes, and pays for its work. Pages of the top grow too, since a step ends with the shorter of its two pages.

Sizing each page by the round trip was set aside: the wait includes the holder's work, which grows with the page.

**Cost.** The rest of such a scan makes turns of a few milliseconds. That was not measured.

**Test.** `ScanOfManyKeys.*`.

# Timing out on no progress

Area: log. Kind: decision. State: current.

**Problem.** A record that took over 2 s to fetch was asked for again for ever: one 64 MiB write at 400 Mbit/s kept a shard down for over three minutes. Each repeat also queued behind
the last. File chunks (3 s), seals with a long manifest (500 ms) and a large status had the same fault at other sizes.

| Option | Why, or why not |
|---|---|
| Fetch records in pieces | Mends one caller, and a piece still waits behind another's long frame. |
| Scale each timeout by the expected size | Needs the link's speed, and is again blind to the queue. |
| Extend every call while its link is busy | A call that the server dropped would never end on a link that is always busy. `OtherTrafficDoesNotKeepAnUnansweredCallAlive` holds that. |
| The server reports on each request that it has | Exact, but costs a table entry for every request, and a server with a hung disk would be waited for. |
| Marks that queue behind the request and the reply | Chosen. It is in `Calls`, so every caller has it. A call that is answered in half its time pays nothing. |

**Above the link,** three more clocks ran regardless of progress:
- The controller replaced a proposal after 2 s, and the new owner's fetch began again. Members now say that they are fetching.
- A seal waits for a sync. With syncs over 500 ms on a busy log, no answer was ever in time. Seals are still repeated, but any answer counts.
- Publishes, open records and deep reads were repeated into the queue that delayed them.

**A wrong guess.** The first tests failed at random, and we blamed the rule for silence. The simulator's slow link delivered a whole window at once, up to half a megabyte after
seconds of silence. It now trickles, as a real one does.

Left as it is: a client's request still gets an error after `request_timeout`, even if its value is on the way.

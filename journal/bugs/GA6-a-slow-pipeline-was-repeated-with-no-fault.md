# GA6. A slow pipeline was repeated with no fault

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** A client that limits a whole pipeline to 3 s made 4,065 `INCR` count 5,985.

**Cause.** The detector noticed only a gap of 0.4 s between replies, and these trickled.

**Fix.** Any hang-up with replies owed or unread raises [the sender's fence](../sender-fence.md), however short the wait was.

**Cost.** A program that cancels calls, or exits without reading, is fenced too.

**Test.** `test_a_repeat_is_refused_though_it_races_the_hang_up_to_another_thread`.

**Seen to fail** with the program of 72d5279e.

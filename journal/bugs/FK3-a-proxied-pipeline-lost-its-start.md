# FK3. A pipeline from afar or through a proxy lost its start

Area: gateway. Kind: bug. State: fixed.

**Found by** the model that wrote [the fence by key](../fence-by-key.md), and shown by another. **Fixed** before any release had it.

**How it showed.** Through HAProxy, redis-py wrote a pipeline in pieces, timed out and sent it again. All 6 counters counted twice.

**Cause.** A call was taken to be over once its replies were read, though a proxy reads at once. From another machine, any small piece was taken for a whole call.

**Fix.** A call goes back 5 to 10 s, unless its library's habits show its start.

**Cost.** The timeout of a library that gives no name fences all the keys of that time.

**Test.** `test_they_belong_to_it_also_if_a_proxy_has_read_their_replies` failed without the fix.

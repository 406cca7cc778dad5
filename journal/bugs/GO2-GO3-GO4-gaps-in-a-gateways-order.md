# GO2, GO3, GO4. Three gaps in a gateway's order

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that read the gateway before its release. Each has a test in `tests/whole/gateway_waits_test.cc` that failed before the fix.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| GO2 | A `SET` got `-OVERLOADED` at the deadline. Of 20,000 later writes to its slot, all sent 9 s before that, those from the 8,737th on were applied. On real processes, 8 writes passed a refusal so | The bar covered only the input that had been read, and a gateway stops reading at 8,192 commands. Only after `-CLUSTERDOWN` did it read on for 250 ms | It does so after every refusal at the deadline. A full disk's refusal comes at once, and still lets the next `DEL` through |
| GO3 | `SET k delayed` got `-UNCERTAIN`. The client sent `AUTH`, and then `SET k last`, which succeeded. When the network healed, `k` was `delayed` | Each login has links of its own, and a new link ends only the old one of the same login | Before `AUTH`, `HELLO` or `RESET` changes the login, the gateway probes the slots in doubt with the old one |
| GO4 | The reply to `SET k v nonsense` counted as the owner's word on how far the log had come. No wrong read was produced, but a deposed owner gives such a reply too, and it also ended the doubt about an uncertain write | The node put its last acknowledged position on every reply to a write, even one that never reached the log | Such a reply has no position |

**Later.** If the probes of GO3 failed too, the login changed all the same. [V6](V5-writes-passed-refusals.md#v6) ended that.

**Set aside.** The same reading showed that a write on a silent link is answered only after 3 s, when go-redis has already sent it again ([W41](W41-a-default-timeout-repeated-a-pipeline.md)).
[A patch](../patches/answers-before-a-timeout.patch) answers all of a client's commands at three quarters of its library's timeout, and passed its two tests. It helps only libraries that give their name and keep their default timeout, so it was left out.

# PG1. One slow sample made waiting clients pass for a stream

Area: speed. Kind: bug. State: fixed.

**Found by** a model that ran the simulator's tests under other seeds.

**How it showed.** `Pacing.ClientsThatWaitForTheirRepliesAreSeldomHeldBack` failed on 2 to 10% of draws. Sixteen clients that each waited for a reply ran at half their rate for up to 2 s.

**Cause.** `StreamGauge` tries waiting for beats, and goes on if three quarters of the rate remain. It took that rate from the one sample before the trial. In the traced draw the samples had about 8,000 writes a second, and the last had 5,317. So 4,000 passed for no loss, 64 samples running.
Our earlier guess, that it forgot its backoff, was not what happened there.

**Fix.** A slower sample moves the rate only a quarter of the way down. A faster one counts whole.

**Cost.** A stream that has just slowed down may fail one more trial.

**Test.** `StreamGauge.OneSlowSampleDoesNotMakeWaitingClientsPassForAStream`. The first test is unchanged, and passed 150 of 150 draws.

**Seen to fail** at a999a71e in a build in which one sample sets the rate.

# A second `archive start` cut the retention to a day

Area: archive. Kind: bug. State: fixed.

**Found by** a model that tested 0.4.0. **Fixed.**

**How it showed.** An archive kept 30 days. The operator ran `start` again to change only `--base-every`, and the archive then kept 24 h, with no word of it.

**Cause.** The command sent the defaults of the flags that were left out, and the controller stored them.

**Fix.** The request says which times are only defaults. The controller remembers the last times through a stop and through a snapshot that is taken while the archive is off, and prints both.
The limit on the number of bases moved to the controller, which alone knows both values.

**Turned down.** Sending zero for "as it was" is simpler, but a controller of 0.4.0 would store it, and sweep everything.

**Cost.** Two fields in the request and two in etcd's record, which an older program may drop.

**Test.** `test_a_later_start_keeps_the_times_that_it_leaves_out`.

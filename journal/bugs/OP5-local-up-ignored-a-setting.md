# `tercet local up --set` succeeded without making the setting

Area: tools. Kind: bug. State: fixed.

**Found by** a model that tested 0.4.0. **Fixed.**

**How it showed.** `up` gave `keep_versions_for=30d`, `config set` lowered it, and the same `up` again left it low. An old message then revived a deleted key.

**Cause.** `up` sent only the values that differed from what its folder remembered. That was meant to keep a repeated command from undoing a later change, but the command line said otherwise.

**Fix.** It sends each setting of the cluster that this command line gives. An `up` with no `--set` still changes nothing.

**Cost.** None.

**Test.** `test_up_makes_a_setting_though_an_earlier_up_gave_the_same`. Its first version passed without the fix, since `config get` also prints the flags that it ignores.

**Seen to fail** with the program of 72d5279e. The finder's script, on real processes, shows the bug at 72d5279e and not at ce4ff52a.

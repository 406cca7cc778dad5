# OUT11: systemd makes a gateway's folder look new

Area: gateway. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** The nodes and then a gateway were stopped in order, and its `pid` file was removed, as systemd does with a unit's `PIDFile=`. At its next start it refused all writes for 13 s. No real systemd was run.

**Cause.** `Home::Identify` takes a folder with no `pid` for a new one, though its `id` is sound.

**A fix, not yet tried.** Judge a folder by its `id`.

**Test.** `test_a_folder_is_not_new_when_systemd_has_removed_its_pid_file` in `tests/known/test_sidecars.py`.

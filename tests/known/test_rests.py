"""Runs the cases of rests_test.cc."""

from known.marks import known
from known.test_simulated import simulate_with_control


@known("OP6", seconds=1, strict=True)
def test_a_copy_from_images_has_every_write_from_before_the_first():
    simulate_with_control("HoldersAreImagedBeforeAHandOffAndMembersAfterItsTrim")


@known("K37", seconds=2, strict=True)
def test_a_restore_goes_on_with_its_second_however_long_it_was_stopped():
    simulate_with_control("ARestoreIsStoppedForLongerThanTheArchiveKeepsItsSecond")


@known("H9", seconds=1, strict=True)
def test_a_write_in_doubt_holds_up_no_scan_across_slots_that_leaves_its_key_out():
    simulate_with_control("AScanRunsBesideAWriteInDoubtOnAFullDisk")


@known("UC9", seconds=2, strict=True)
def test_expiring_keys_starve_no_scan_over_slow_links():
    simulate_with_control("KeysExpireInTheRangeOfAScanOverSlowLinks")

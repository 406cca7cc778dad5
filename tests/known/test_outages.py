"""Runs the cases of outages_test.cc, disks_test.cc and load_test.cc."""

from known.marks import known
from known.test_simulated import simulate_with_control


@known("V9", seconds=2, strict=True)
def test_a_third_slow_node_loses_its_duties_too():
    simulate_with_control("ThreeOfEightAreSlow")


@known("V10", seconds=1, strict=True)
def test_a_frozen_node_is_found_down_in_time_after_a_common_stall():
    simulate_with_control("ANodeFreezesAfterMostHaveStalledOnce")


@known("RB1", seconds=8, strict=True)
def test_a_rebuild_gets_no_sound_link_named_as_slow():
    simulate_with_control("ALostOneIsRebuiltOverThinLinks")


@known("TP3", seconds=2, strict=True)
def test_deleting_frees_a_holder_whose_reserve_another_program_took():
    simulate_with_control("KeysAreDeletedWhileAnotherProgramGoesOnFillingAHoldersDisk")


@known("H26", seconds=1, strict=True)
def test_an_expired_key_can_be_read_with_no_byte_free():
    simulate_with_control("AKeyExpiresWhileTheOnlyWriteNodeHasNoByteFree")


@known("FC3", seconds=1, strict=True)
def test_two_machines_show_no_old_value_though_the_controller_has_an_old_image():
    simulate_with_control("EtcdAndTheControllersFolderReturnOnOneOldImage")

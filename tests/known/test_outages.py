"""Runs the cases of outages_test.cc, disks_test.cc and load_test.cc."""

from known.marks import known
from known.test_simulated import simulate_with_control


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


@known("H25", seconds=10, strict=True)
def test_a_page_gets_past_any_number_of_runs_of_deleted_keys():
    simulate_with_control("APageSpansHundredsOfRunsOfDeletedKeys")


@known("TD1", seconds=3, strict=True)
def test_many_shards_on_tiny_disks_serve_reads_after_a_power_cut():
    simulate_with_control("ManyShardsStartOnTinyDisksWithNoByteFree")


@known("H5", seconds=1, strict=True)
def test_a_leader_that_lacks_the_heir_makes_way_for_one_that_lacks_more():
    simulate_with_control("TheLeaderLacksTheHeirAndTheOthersLackTwoIdleNodes")

"""Runs the cases of archive_test.cc."""

from known.marks import known
from known.test_simulated import simulate, simulate_with_control


@known("KN2", seconds=1, strict=True)
def test_a_source_stops_after_a_take_over_though_it_cannot_read_the_place():
    simulate("ASourceThatReachesNoPlaceIsTakenOver")


@known("RO3", seconds=2, strict=True)
def test_a_take_over_into_fewer_shards_keeps_the_last_seconds_that_were_archived():
    simulate_with_control("ASourceIsLostJustAfterSomeOfItsShards")


@known("SA3", seconds=3, strict=True)
def test_a_take_over_ends_though_the_clocks_were_set_back_while_some_shards_were_down():
    simulate_with_control("ASourceIsLostAfterItsClocksWereSetBackWithSomeShardsDown")


@known("SA4", seconds=3, strict=True)
def test_no_second_mixes_two_times_though_the_clocks_were_set_back_while_some_shards_were_down():
    simulate_with_control("TheClocksAreSetBackPastTheStartOfAnArchiveWithSomeShardsDown")


@known("ZA2", seconds=3, strict=True)
def test_an_archive_offers_new_seconds_though_some_shards_missed_a_leap_of_the_clocks():
    simulate_with_control("SomeShardsAreDownWhileTheClocksLeapAheadAndBack")


@known("XO3", seconds=1, strict=True)
def test_a_restore_leaves_a_shard_alone_that_was_open_and_comes_back_as_it_was_while_it_loaded():
    simulate("AnOpenShardComesBackAsItWasWhileItLoaded")


@known("ZA3", seconds=1, strict=True)
def test_an_unused_cluster_takes_a_restore_after_a_salvage_that_lost_nothing():
    simulate_with_control("AnUnusedClusterIsSalvagedWithNoLoss")

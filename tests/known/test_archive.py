"""Runs the cases of archive_test.cc."""

from known.marks import known
from known.test_simulated import simulate_with_control


@known("SA3", seconds=3, strict=True)
def test_a_take_over_ends_though_the_clocks_were_set_back_while_some_shards_were_down():
    simulate_with_control("ASourceIsLostAfterItsClocksWereSetBackWithSomeShardsDown")


@known("SA4", seconds=3, strict=True)
def test_no_second_mixes_two_times_though_the_clocks_were_set_back_while_some_shards_were_down():
    simulate_with_control("TheClocksAreSetBackPastTheStartOfAnArchiveWithSomeShardsDown")


@known("ZA2", seconds=3, strict=True)
def test_an_archive_offers_new_seconds_though_some_shards_missed_a_leap_of_the_clocks():
    simulate_with_control("SomeShardsAreDownWhileTheClocksLeapAheadAndBack")

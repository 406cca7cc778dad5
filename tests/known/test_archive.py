"""Runs the cases of archive_test.cc."""

from known.marks import known
from known.test_simulated import simulate_with_control


@known("ZA4", seconds=3, strict=True)
def test_an_archive_offers_new_seconds_though_the_time_fell_by_itself_before_the_upgrade():
    simulate_with_control("TheTimeFallsWithNoConfirmationWhileSomeShardsAreDown")


@known("TF1", seconds=1, strict=True)
def test_a_feeds_id_tells_any_two_chains_apart():
    simulate_with_control("TwoChainsHaveOneDigest")

"""Runs the cases of log_test.cc."""

from known.marks import known
from known.test_simulated import simulate, simulate_with_control


@known("D8", seconds=1, strict=True)
def test_a_shard_notices_that_every_member_has_gone_back_though_no_peer_has_a_mark():
    simulate("EveryMemberReturnsOnAnImageThatNoMarkShows")


@known("D7", seconds=1, strict=True)
def test_a_plain_salvage_notices_a_write_that_has_left_no_trace():
    simulate("APlainSalvageFollowsAWriteThatWasBlankedWithItsEndMark")


@known("R4", seconds=1, strict=True)
def test_a_lost_table_brings_no_older_value_back():
    simulate("EveryCopyOfATableIsLost")


@known("X31", seconds=1, strict=True)
def test_a_shard_serves_though_a_large_write_is_only_on_its_dead_owner_and_a_hung_log():
    simulate_with_control("AnOwnerDiesWhoseLastWriteIsOnlyInALogThatHangs")

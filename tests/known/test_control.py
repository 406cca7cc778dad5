"""Runs the cases of control_test.cc."""

from known.marks import known
from known.test_simulated import simulate_with_control


@known("UC3", seconds=1, strict=True)
def test_a_shard_with_two_members_in_the_other_zone_still_answers_reads():
    simulate_with_control("ItsNodesAreFoundDownOneAfterAnother")

"""Runs the cases of archive_test.cc."""

from known.marks import known
from known.test_simulated import simulate


@known("KN2", seconds=1, strict=True)
def test_a_source_stops_after_a_take_over_though_it_cannot_read_the_place():
    simulate("ASourceThatReachesNoPlaceIsTakenOver")

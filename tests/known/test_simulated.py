"""Runs the cases of simulated_test.cc. The simulator gives the same result on any machine, so they are strict."""

import subprocess
from pathlib import Path

from known.marks import known, promised
from support.cluster import TERCET


def simulate(case):
    program = Path(TERCET).parent / "tests/known_test"
    output = subprocess.run([program, f"--gtest_filter=*.{case}"], text=True, stdout=subprocess.PIPE).stdout
    assert "[  PASSED  ] 1 test." in output, output
    broken = [line for line in output.splitlines() if line.startswith("BROKEN: ")]
    promised(not broken, "\n".join(broken))


@known("R26", seconds=1, strict=True)
def test_a_shard_serves_though_a_second_member_dies_before_the_first_is_replaced():
    simulate("ASecondMemberDiesBeforeTheFirstIsReplaced")


@known("R36", seconds=1, strict=True)
def test_a_shard_serves_though_an_unacknowledged_record_is_damaged_and_the_owner_restarts():
    simulate("TheOnlyCopyOfAnUnacknowledgedRecordIsDamagedAndTheOwnerRestarts")


@known("D7", seconds=1, strict=True)
def test_a_plain_salvage_keeps_a_blanked_write_that_nobody_else_knew():
    simulate("APlainSalvageMeetsABlankedWriteThatNobodyElseKnew")


@known("H9", seconds=1, strict=True)
def test_reads_go_on_though_the_only_second_member_fills_under_a_large_write():
    simulate("TheSecondsDiskFillsUnderAWriteThatIsLargerThanItsReserve")


@known("H2", seconds=1, strict=True)
def test_a_plain_salvage_frees_a_log_of_two_that_lost_the_zone_of_a_member_and_the_witness():
    simulate("TheZoneOfAMemberAndTheWitnessIsDestroyed")

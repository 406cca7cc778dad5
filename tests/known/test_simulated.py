"""Runs the cases of simulated_test.cc. The simulator gives the same result on any machine, so they are strict."""

import os
import signal
import subprocess
from pathlib import Path

from known.marks import WrongReason, known, promised
from support.cluster import TERCET


def _broken_promises(case, **environment):
    done = subprocess.run([Path(TERCET).parent / "tests/known_test", f"--gtest_filter=*.{case}"], text=True,
                          stdout=subprocess.PIPE, env=os.environ | environment)
    assert done.returncode != -signal.SIGKILL, "it was killed, as for lack of memory"
    if "[  PASSED  ] 1 test." not in done.stdout:
        raise WrongReason(f"{case} fails apart from its promise, or does not exist\n{done.stdout}")
    return "\n".join(line for line in done.stdout.splitlines() if line.startswith("BROKEN: "))


def simulate(case, shifts=1):
    """A bug that only most seeds show needs several `shifts` of the seed."""
    for shift in range(shifts):
        broken = _broken_promises(case, **({"TERCET_SEED_SHIFT": str(shift)} if shift else {}))
        promised(not broken, broken)


def simulate_with_control(case, shifts=1):
    """For a case that asks `Triggered()`. Without its trigger, it must keep the promise."""
    if broken := _broken_promises(case, TERCET_NO_TRIGGER="1"):
        raise WrongReason(f"{case} fails without its trigger\n{broken}")
    simulate(case, shifts)


@known("O1", seconds=5, strict=True)
def test_an_owner_stops_though_a_second_control_plane_salvages_beside_the_first():
    simulate("ASecondControlPlaneSalvagesBesideALivingFirstThatItCannotReach")


@known("O1", seconds=1, strict=True)
def test_an_owner_stops_though_an_operator_wrongly_says_that_it_is_switched_off():
    simulate("NodesThatNobodyReachesAreSaidToBeSwitchedOff")


@known("R26", seconds=1, strict=True)
def test_a_shard_serves_though_a_second_member_dies_before_the_first_is_replaced():
    simulate("ASecondMemberDiesBeforeTheFirstIsReplaced")


@known("R25", seconds=1, strict=True)
def test_a_plain_salvage_frees_a_log_with_no_witness_that_lost_a_disk_in_a_blackout():
    simulate_with_control("ALogWithNoWitnessLosesADiskInABlackout")


@known("H2", seconds=1, strict=True)
def test_a_plain_salvage_frees_a_log_of_two_that_lost_the_zone_of_a_member_and_the_witness():
    simulate("TheZoneOfAMemberAndTheWitnessIsDestroyed")


@known("R35", seconds=1, strict=True)
def test_a_shard_fails_over_though_no_controller_runs():
    simulate("AnOwnerDiesWhileNoControllerRuns")


@known("R38", seconds=1, strict=True)
def test_an_owner_that_only_clients_cannot_reach_loses_its_shards():
    simulate("ClientsAloneCannotReachAnOwner")


@known("R71", seconds=1, strict=True)
def test_a_link_that_floods_at_once_is_named_within_six_seconds():
    simulate("ALinkFloodsSoFastThatItPassesForAnOutage")


@known("O52", seconds=3, strict=True)
def test_a_backup_sheds_the_files_that_its_link_is_too_thin_for():
    simulate("ABackupsLinkHoldsButIsTooThinForItsFiles")

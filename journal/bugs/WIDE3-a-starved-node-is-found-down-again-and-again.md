# WIDE3: A starved node is found down again and again

Area: control. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** A write node that stood still for 0.8 s once in 12 s was found down each time. On 250 machines, live write nodes were found down 265 times in one resize.

**Cause.** `Detector::Leeway` goes by the stalls of the last 10 s, so each rarer one is a first. A wrong verdict teaches it nothing.

**A fix, not yet tried.** Raise a node's leeway for minutes whenever it was wrongly found down.

**Test.** `test_a_starved_node_is_not_found_down_again_and_again` in `tests/known/test_wide.py`.

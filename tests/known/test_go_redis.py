"""What a gateway can't hide of a fault of go-redis 5."""

from clients.gateway.test_libraries import read_after_timeout
from known.marks import known, promised


@known("GC3", seconds=15)
def test_a_pipeline_that_timed_out_in_a_count_leaves_no_reply_to_a_later_command(tmp_path):
    promised(read_after_timeout(tmp_path, "DBSIZE") == "nil", "a read got another command's reply")

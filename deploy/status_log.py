"""Appends the cluster's status, with the time and a few fields of each node, as one line of JSON every few seconds.

Usage: status_log.py OUTPUT_FILE STATUS_COMMAND...
"""
import json
import subprocess
import sys
import time

# Building a status costs the controller time in proportion to the nodes.
INTERVAL_SECONDS = 5
NODE_FIELDS = ("shards", "writes_per_second", "commit_p99_us", "loop_delay_us", "link_delay_us", "disk_delay_us",
               "ailment", "capacity", "relief", "loop_busy_percent", "stolen_percent")


def main() -> None:
    with open(sys.argv[1], "a", buffering=1) as lines:
        while True:
            time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
            asked = subprocess.run(sys.argv[2:], capture_output=True)
            if asked.returncode == 0:
                status = json.loads(asked.stdout)
                status["nodes"] = {node["name"]: {field: node.get(field) for field in NODE_FIELDS}
                                   for node in status["nodes"]}
                print(json.dumps({"time": int(time.time()), **status}), file=lines)


if __name__ == "__main__":
    main()

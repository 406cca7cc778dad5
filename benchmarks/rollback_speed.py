#!/usr/bin/python3
"""Times `tercet rollback` and `export --match`, from a folder or from a mock of S3 whose streams are slow. Prints JSON.

    benchmarks/rollback_speed.py --dir /dev/shm --meters 300000 --changed 3000 --s3

Each meter has a setting and three readings, and one in a hundred has a large value. A rollout changes the setting of
some. The program is $TERCET, or else the release build.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "tests"))
from support.cluster import TERCET, Cluster  # noqa: E402
from support.mock_s3 import MockS3  # noqa: E402


def load(cluster: Cluster, rows: Iterable[tuple[str, str]]) -> None:
    text = "key,value\n" + "".join(f"{key},{value}\n" for key, value in rows)
    cluster.run("import", "-", "--overwrite", input=text, timeout=None)


def rows_of(meter: int) -> list[tuple[str, str]]:
    sizes = {"tariff": 8, "kwh:1": 50, "kwh:2": 50, "kwh:3": 50, **({"profile": 50_000} if meter % 100 == 0 else {})}
    return [(f"{{m{meter}}}:{name}", os.urandom(size).hex()) for name, size in sizes.items()]


def next_second() -> str:
    time.sleep(1.1)
    second = time.strftime("%FT%TZ", time.gmtime())
    time.sleep(0.2)
    return second


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--shards", type=int, default=256)
    parser.add_argument("--meters", type=int, default=300_000)
    parser.add_argument("--changed", type=int, nargs="+", default=[3000])
    parser.add_argument("--s3", action="store_true")
    options = parser.parse_args()

    def measure(name: str, *command: str) -> str:
        s3.file_requests.clear()
        began, requests = time.monotonic(), s3.requests
        peak_kib = 0
        with subprocess.Popen([TERCET, *command, f"--from={place}", *s3.flags], stdout=subprocess.PIPE) as process:
            while peak := Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split():
                peak_kib = int(peak[0])
                time.sleep(0.05)
            usage = os.wait4(process.pid, 0)[2]
            said = process.communicate()[0].decode()
        print(json.dumps({"what": name, "seconds": round(time.monotonic() - began, 1),
                          "cpu_seconds": round(usage.ru_utime + usage.ru_stime, 1), "peak_mib": peak_kib // 1024,
                          "requests": s3.requests - requests,
                          "file_mb": round(sum(size for _, _, size in s3.file_requests) / 1e6, 1)}), flush=True)
        return said

    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        os.chdir(folder)
        with MockS3() as s3, Cluster(Path(folder, "cluster"), {"hand_off_after": "2s"}, shards=options.shards,
                                     gateway=1, **dict(flag[2:].split("=") for flag in s3.flags)) as cluster:
            place = s3.place if options.s3 else "history"
            load(cluster, (row for meter in range(options.meters) for row in rows_of(meter)))
            cluster.wait_status(lambda status: status["debt_bytes"] == 0, timeout=300)
            cluster.run("archive", "start", f"--to={place}", *s3.flags, timeout=None)
            s3.delay, s3.stream_rate = 0.03, 90e6
            for count in options.changed:
                to = next_second()
                load(cluster, ((f"{{m{n * options.meters // count}}}:tariff", "bad") for n in range(count)))
                said = measure(f"rollback of {count}", "rollback", f"--to={to}", f"--until={next_second()}",
                               "--match=*}:tariff", f"--dir={cluster.dir}")
                assert said.startswith(f"Keys put back: {count}. "), said
            said = measure("export", "export", f"--at={to}", "--match=*}:tariff", "--out=out.jsonl")
            assert said == f"Rows exported: {options.meters}.\n", said


if __name__ == "__main__":
    main()

"""Frameworks that hide a refusal from their programs. Each test first shows what the manual says does work."""

import subprocess

from known.marks import known, promised
from support.cluster import Cluster

KEYV = """
const [url, tag] = process.argv.slice(1);
const store = new (require('keyv').default)(new (require('@keyv/redis').default)(url));
const keys = [...Array(20).keys()].map(number => tag + number);
store.setMany(keys.map(key => ({key, value: 1}))).then(async () => {
  console.log((await Promise.all(keys.map(key => store.get(key)))).filter(Boolean).length);
  await store.disconnect();
});
"""


def number_from(*command, **options):
    return int(subprocess.check_output(command, **options))


@known("FW2", seconds=15)
def test_keyv_stores_a_batch_or_raises_an_error(tmp_path):
    subprocess.run(["npm", "install", "--silent", "--prefix", tmp_path, "keyv@5.6.0", "@keyv/redis@5.1.6"], check=True)
    with Cluster(tmp_path / "cluster", gateway=1, shards=4) as cluster:
        url = f"redis://{cluster.host}:{cluster.port}"
        tagged, plain = (number_from("node", "-e", KEYV, url, tag, cwd=tmp_path) for tag in ("{a}", "a"))
    assert tagged == 20
    promised(plain == 20, f"{plain} of 20 keys were stored")

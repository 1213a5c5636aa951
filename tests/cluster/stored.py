"""A cluster of a release that is too old to build for the tests, out of tests/fixtures."""

import hashlib
import hmac
import re
import shutil
from pathlib import Path

from cluster import Cluster, run

FIXTURES = Path(__file__).parents[1] / "fixtures"
SHAPE: dict[str, object] = {"etcd": 1, "log_size": "8M", "pool_size": "64M"}


def become_one_before_encryption(cluster: Cluster) -> dict[str, bytes]:
    """Stops a new cluster of SHAPE, and gives it what 0.6.0 left: plain blocks, no checksums in the
    metadata, and no master key. Returns what each export must read as."""
    cluster.down()
    for name in ("etcd0", "node0", "node1", "node2"):
        cluster.wipe(name)
    run("tar", "--extract", "--no-same-owner", "--file", FIXTURES / "cluster-5.tar.xz",
        cwd=cluster.dir)
    (cluster.dir / "master.key").unlink()
    cluster.config.write_text(re.sub("(?m)^master_key_file.*\n", "", cluster.config.read_text()))
    stored = {path.name: path.read_bytes() for path in cluster.dir.glob("expected/*")}
    shutil.rmtree(cluster.dir / "expected")
    return stored


def derive_master_key(cluster: Cluster, cluster_key: str) -> None:
    """As 0.8.0 did from cluster.key, on an operator's own etcd: see docs/dev/formats/keys.md."""
    extracted = hmac.digest(bytes(32), cluster_key.strip().encode(), hashlib.sha256)
    file = cluster.dir / "master.key"
    file.touch(0o600)
    file.write_text(hmac.digest(extracted, b"millpond master:\1", hashlib.sha256).hex() + "\n")


def change_cluster_key(cluster: Cluster, key: str) -> None:
    """Of a stopped cluster. `dev up` then issues the hosts' credentials again."""
    (cluster.dir / "cluster.key").write_text(key)
    for credential in cluster.dir.glob("*.credential"):
        credential.unlink()

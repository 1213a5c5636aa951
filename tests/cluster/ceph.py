"""The smallest Ceph that Debian's `rbd` can use: one monitor, and one OSD that lives in memory."""

from __future__ import annotations

import contextlib
import socket
import subprocess
import uuid
from pathlib import Path
from typing import Callable, Iterator

from cluster import run

ADDRESS = "127.77.0.1"  # which no other test listens on
SETTINGS = """[global]
fsid = {fsid}
mon_host = [v2:{address}:{port}]
public_addr = {address}
cluster_addr = {address}
ms_bind_msgr1 = false
run_dir = {folder}
admin_socket =
crash_dir = {folder}
log_file = {folder}/$name.log
mon_cluster_log_file = {folder}/cluster.log
mon_data = {folder}/$name
osd_data = {folder}/$name
keyring = /dev/null
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
mon_data_avail_crit = 0
paxos_propose_interval = 0.001
paxos_min_wait = 0.001
osd_objectstore = memstore
osd_pool_default_size = 1
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
"""


@contextlib.contextmanager
def ceph(folder: Path) -> Iterator[Callable[..., object]]:
    """Gives a function that runs `rbd` on it."""
    with socket.create_server((ADDRESS, 0)) as trial:
        port = trial.getsockname()[1]
    fsid, osd, settings = uuid.uuid4(), uuid.uuid4(), folder / "ceph.conf"
    settings.write_text(SETTINGS.format(fsid=fsid, address=ADDRESS, port=port, folder=folder))

    def call(program: str, *words: object) -> object:
        return run(program, "--conf", settings, *words)

    with contextlib.ExitStack() as daemons:

        def start(program: str, name: str) -> None:
            daemon = daemons.enter_context(
                subprocess.Popen([program, "--conf", settings, "--foreground", "--id", name]))
            daemons.callback(daemon.kill)

        run("monmaptool", "--create", "--fsid", fsid, "--addv", "a", f"[v2:{ADDRESS}:{port}]",
            folder / "monmap")
        call("ceph-mon", "--mkfs", "--id", "a", "--monmap", folder / "monmap")
        start("ceph-mon", "a")
        call("ceph", "osd", "new", osd, 0)
        (folder / "osd.0").mkdir()
        call("ceph-osd", "--mkfs", "--id", 0, "--osd-uuid", osd)
        start("ceph-osd", "0")
        call("ceph", "osd", "pool", "create", "rbd", 1, 1)
        yield lambda *words: call("rbd", *words)

"""What the manual pages warn of: failed syncs, unsynced names, and what a process inherits."""

import os
import re
import resource
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import MIB, MILLPOND, PATIENCE, Cluster, assert_same, run
from test_setup import Site


def traced(
    cluster: Cluster, log: Path, options: list[str], *words: object, status: int = 0
) -> subprocess.CompletedProcess[str]:
    """LeakSanitizer cannot run in a process that is traced."""
    env = dict(cluster.env, ASAN_OPTIONS="detect_leaks=0")
    return run("strace", "-o", log, *options, *words, env=env, status=status)


@pytest.fixture(scope="module")
def pond(shared_cluster: Cluster) -> Cluster:
    shared_cluster.create("d", "4M")
    shared_cluster.write("d", 0, os.urandom(MIB))
    shared_cluster.cli("snapshot", "create", "d@s")
    return shared_cluster


@pytest.mark.parametrize(
    "command, name", [("export", "d.raw"), ("export", "d.vdi"), ("export-diff", "d.diff")]
)
def test_an_export_that_cannot_be_synced_fails(
    pond: Cluster, tmp_path: Path, command: str, name: str
) -> None:
    file = tmp_path / name
    file.write_text("the last good one")
    failing = ["-f", "-e", "inject=fsync,fdatasync:error=EIO"]
    words = [MILLPOND, "disk", command, "d@s", file, "--force"]
    assert "Input/output" in traced(pond, tmp_path / "log", failing, *words, status=1).stderr
    assert file.read_bytes() == b"the last good one"


def test_an_export_is_open_before_it_is_written(pond: Cluster, tmp_path: Path) -> None:
    """Only such a descriptor hears of a failed write-back that qemu-img has heard of too."""
    words = [MILLPOND, "disk", "export", "d@s", tmp_path / "d.qcow2"]
    traced(pond, tmp_path / "log", ["-y"], *words)
    opened_spawned_synced = r"= (\d+<\S+/d.qcow2>)\n.*CLONE_VFORK.*\nfsync\(\1\) += 0"
    assert re.search(opened_spawned_synced, (tmp_path / "log").read_text(), re.DOTALL)


def test_an_export_spares_a_device_that_is_in_use(pond: Cluster, tmp_path: Path) -> None:
    (tmp_path / "backing").write_bytes(b"x" * 4 * MIB)
    if os.geteuid() != 0 or run("losetup", "--find", status=None).returncode != 0:
        pytest.skip("no loop device can be made here")
    device = run("losetup", "--find", "--show", tmp_path / "backing").stdout.strip()
    try:
        with open(os.open(device, os.O_RDONLY | os.O_EXCL), "rb") as claimed:  # as a mount does
            assert "busy" in pond.refused("disk", "export", "d@s", device, "--force")
            assert claimed.read(4) == b"xxxx"
        pond.cli("disk", "export", "d@s", device, "--force")
        assert_same((tmp_path / "backing").read_bytes(), pond.read("d@s", 0, 4 * MIB))
    finally:
        run("losetup", "--detach", device)


def test_a_failed_copy_is_noticed_with_sigchld_ignored(pond: Cluster, tmp_path: Path) -> None:
    (tmp_path / "qemu-img").write_text("#!/bin/sh\necho no room >&2; exit 1\n")
    (tmp_path / "qemu-img").chmod(0o755)
    result = run(
        *[MILLPOND, "disk", "export", "d@s", tmp_path / "d.raw"],
        env=dict(pond.env, PATH=f"{tmp_path}:{os.environ['PATH']}"),
        preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN),
        status=1,
    )
    assert "no room" in result.stderr


def test_a_copy_that_is_ended_by_a_nameless_signal_says_so(pond: Cluster, tmp_path: Path) -> None:
    (tmp_path / "qemu-img").write_text("#!/bin/sh\nkill -40 $$\n")
    (tmp_path / "qemu-img").chmod(0o755)
    env = dict(pond.env, PATH=f"{tmp_path}:{os.environ['PATH']}")
    result = run(MILLPOND, "disk", "export", "d@s", tmp_path / "d.raw", env=env, status=1)
    assert "ended by signal 40" in result.stderr


def test_a_limit_on_the_size_of_files_is_an_error(pond: Cluster, tmp_path: Path) -> None:
    result = run(
        *[MILLPOND, "disk", "export-diff", "d@s", tmp_path / "d.diff"],
        env=pond.env,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096)),
        status=1,
    )
    assert "too large" in result.stderr and not list(tmp_path.iterdir())


def test_a_role_stops_although_its_parent_blocked_the_signal(cluster: Cluster) -> None:
    cluster.kill("host0")
    with subprocess.Popen(
        [MILLPOND, "host", "--name", "host0"],
        env=cluster.env,
        preexec_fn=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]),
    ) as host:
        try:
            host.terminate()
            host.wait(PATIENCE)
        finally:
            host.kill()


def test_no_file_takes_the_place_of_a_closed_stderr(pond: Cluster, tmp_path: Path) -> None:
    closing = ["sh", "-c", 'exec "$@" 2>&-', "sh"]
    words = [MILLPOND, "disk", "export-diff", "d@s", tmp_path / "d.diff"]
    traced(pond, tmp_path / "log", ["-y"], *closing, *words)
    assert not re.search(r"= 2<\S+/d.diff>", (tmp_path / "log").read_text())


def test_set_up_syncs_every_name_that_it_makes(tmp_path: Path) -> None:
    site = Site(tmp_path / "new" / "folders")
    founders = [f"{name}={site.addresses[name]}" for name in "abc"]
    words = [MILLPOND, "init", *founders, *site.options("a")]
    traced(site.machines["a"], tmp_path / "log", ["-y", "-s", "999", "-z"], *words)
    unsynced, changes = set[Path](), 0
    for line in (tmp_path / "log").read_text().splitlines():
        if call := re.match(r'(mkdir|link|rename|f?chmod)\w*\(.*"(.+)"', line):
            unsynced.add(Path(call[2]) if "chmod" in call[1] else Path(call[2]).parent)
            changes += 1
        elif call := re.match(r"fsync\(\d+<(.+)>", line):
            unsynced.discard(Path(call[1]))
    assert changes > 10 and not unsynced

"""Imports and exports outlast a restart of the host that they go through."""

import contextlib
import fcntl
import os
import shutil
import socket
import subprocess
from pathlib import Path
from typing import Callable, Iterator

import pytest

from cluster import MIB, MILLPOND, PATIENCE, Cluster, assert_same

DATA = os.urandom(MIB) * 96


@pytest.fixture
def lone(make_cluster: Callable[..., Cluster]) -> Cluster:
    """With one host, which a transfer must then use, and the snapshot d@s of DATA."""
    made = make_cluster(hosts=1)
    made.create("d", len(DATA))
    made.cli("snapshot", "create", "d@empty")
    for offset in range(0, len(DATA), 32 * MIB):
        made.write("d", offset, DATA[offset : offset + 32 * MIB])
    made.cli("snapshot", "create", "d@s")
    return made


def through_a_pipe(cluster: Cluster, meanwhile: Callable[[], None], *words: str
                   ) -> subprocess.CompletedProcess[bytes]:
    """Runs `meanwhile` once the export has begun, and waits for room in the pipe."""
    with subprocess.Popen([MILLPOND, *words], env=cluster.env, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, bufsize=0) as export:
        first = b""
        while len(first) < MIB // 8:
            assert (more := export.stdout.read(MIB // 8))
            first += more
        meanwhile()
        rest, said = export.communicate(timeout=PATIENCE)
    return subprocess.CompletedProcess(words, export.returncode, first + rest, said)


def test_an_export_to_a_pipe(lone: Cluster) -> None:
    done = through_a_pipe(lone, lone.restart_host, "disk", "export", "d@s", "-")
    assert done.returncode == 0, done.stderr
    assert_same(done.stdout, DATA)


@contextlib.contextmanager
def export_whose_host_dies(cluster: Cluster, to: Path | str, output: Path
                           ) -> Iterator[tuple[subprocess.Popen[bytes], Callable[[], Path]]]:
    """A socket that hangs up stands in for the host, which the managers take to be up.

    Gives the export once it has met that, and a function that brings the host back.
    """
    path = Path(cluster.socket("host0"))
    aside = path.rename(path.with_suffix(".aside"))
    with socket.socket(socket.AF_UNIX) as dying, output.open("wb") as file:
        dying.bind(str(path))
        dying.listen()
        dying.settimeout(PATIENCE)
        with subprocess.Popen([MILLPOND, "disk", "export", "d@s", to], env=cluster.env,
                              stdout=file, stderr=subprocess.PIPE) as export:
            for _ in ("its look at whether a host listens", "its connection"):
                dying.accept()[0].close()
            dying.close()
            yield export, lambda: aside.rename(path)


@pytest.mark.parametrize("piped", [False, True])
def test_an_export_that_begins_while_its_host_restarts(lone: Cluster, tmp_path: Path,
                                                       piped: bool) -> None:
    file, output = tmp_path / "d.raw", tmp_path / "output"
    with export_whose_host_dies(lone, "-" if piped else file, output) as (export, bring_back):
        bring_back()
        assert export.wait(PATIENCE) == 0, export.stderr.read()
    assert_same((output if piped else file).read_bytes(), DATA)


def test_an_export_that_waits_for_its_host_can_be_stopped(lone: Cluster, tmp_path: Path) -> None:
    with export_whose_host_dies(lone, tmp_path / "d.raw", tmp_path / "output") as (export, _):
        export.terminate()
        assert b"interrupted" in export.communicate(timeout=PATIENCE)[1]


def test_a_backup_and_its_import(lone: Cluster) -> None:
    done = through_a_pipe(lone, lone.restart_host, "disk", "export-diff", "d@s", "-",
                          "--from", "d@empty")
    assert done.returncode == 0, done.stderr
    most = len(done.stdout) - MIB
    with subprocess.Popen([MILLPOND, "disk", "import-diff", "copy", "-"], env=lone.env,
                          stdin=subprocess.PIPE) as importing:
        importing.stdin.write(done.stdout[:most])
        importing.stdin.flush()
        lone.restart_host()
        importing.communicate(done.stdout[most:], timeout=PATIENCE)
    assert importing.returncode == 0
    assert_same(lone.read("copy"), DATA)


def test_a_backup_does_not_reconnect_to_a_namesake_of_its_base(lone: Cluster) -> None:
    def replace_base() -> None:
        lone.cli("snapshot", "rm", "d@empty", "--force")
        lone.cli("snapshot", "create", "d@empty")
        lone.restart_host()

    done = through_a_pipe(lone, replace_base, "disk", "export-diff", "d@s", "-",
                          "--from", "d@empty")
    assert done.returncode == 1 and b"was replaced" in done.stderr


@pytest.mark.parametrize("verb", ["import", "export"])
def test_a_conversion(lone: Cluster, tmp_path: Path, verb: str) -> None:
    """qemu-img traces its requests to a pipe, and so stands still while nobody reads that."""
    trace, file, wrapper = tmp_path / "trace", tmp_path / "d.raw", tmp_path / "qemu-img"
    os.mkfifo(trace)
    wrapper.write_text(f"""#!/bin/sh
[ "$1" = convert ] && exec {shutil.which("qemu-img")} -T 'nbd_*' -T 'bdrv_*' "$@" 2>{trace}
exec {shutil.which("qemu-img")} "$@"
""")
    wrapper.chmod(0o755)
    if verb == "import":
        file.write_bytes(DATA)
    env = {**lone.env, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    name = "copy" if verb == "import" else "d@s"
    holder = os.open(trace, os.O_RDONLY | os.O_NONBLOCK)
    fcntl.fcntl(holder, fcntl.F_SETPIPE_SZ, 4096)
    with subprocess.Popen([MILLPOND, "disk", verb, name, file], env=env) as command:
        with trace.open("rb") as lines:
            os.close(holder)
            assert any(b"nbd_send_request" in line for line in lines)
            lone.restart_host()
            assert b"nbd_send_request" in lines.read()[4 * 4096 :]
        assert command.wait(PATIENCE) == 0
    assert_same(lone.read("copy") if verb == "import" else file.read_bytes(), DATA)

"""What imports and exports leave behind when they are killed, paused or lose their cluster."""

from __future__ import annotations

import contextlib
import os
import shutil
import signal
import socket
import struct
import subprocess
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from cluster import MIB, MILLPOND, PATIENCE, Cluster, assert_same, wait_until


def names(cluster: Cluster, *listing: str) -> list[str]:
    return [each["name"] for each in cluster.json(*(listing or ("disk", "ls")))]


def begin(
    cluster: Cluster, *words: object, stdout: Any = None, **env: str
) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        [MILLPOND, "disk", *map(str, words)],
        env=dict(cluster.env, **env),
        stdin=subprocess.PIPE,
        stdout=stdout,
        stderr=subprocess.PIPE,
    )


def stalled(
    cluster: Cluster, folder: Path, *words: object, connected: bool = False
) -> subprocess.Popen[bytes]:
    """Returns once the command has started qemu-img, which waits for the file `folder`/go. If it is
    `connected`, it has its target open meanwhile."""
    folder.mkdir()
    (folder / "wait").write_text(
        f"echo $$ >{folder}/new; mv {folder}/new {folder}/pid\n"
        f"while [ -d {folder} -a ! -e {folder}/go ]; do sleep 0.1; done\n"
    )
    wait = f". {folder}/wait"
    if connected:
        (folder / "connect.py").write_text(
            "import json, nbd, os, sys\n"
            "target, handle = json.loads(sys.argv[1].removeprefix('json:'))['file'], nbd.NBD()\n"
            "handle.set_export_name(target['export'])\n"
            "handle.connect_unix(target['server']['path'])\n"
            f"os.system('{wait}')\n"
        )
        wait = f'/usr/bin/python3 {folder}/connect.py "$target"'
    (folder / "qemu-img").write_text(
        "#!/bin/sh\n"
        f'if [ "$1" = convert ]; then for target; do :; done; {wait}\n'
        "fi\n"
        'PATH=${PATH#*:} exec qemu-img "$@"\n'
    )
    (folder / "qemu-img").chmod(0o755)
    work = begin(cluster, *words, PATH=f"{folder}:{os.environ['PATH']}")
    wait_until((folder / "pid").exists, "qemu-img")
    return work


def is_running(pid_file: Path) -> bool:
    try:
        return bool(Path(f"/proc/{int(pid_file.read_text())}/cmdline").read_bytes())
    except OSError:
        return False


def test_only_what_dead_commands_made_is_removed(cluster: Cluster, tmp_path: Path) -> None:
    data, image, out = os.urandom(MIB), tmp_path / "image.raw", tmp_path / "out"
    image.write_bytes(data)
    out.mkdir()
    own = "importing-00000000"
    cluster.cli("disk", "import", own, image)
    cluster.cli("snapshot", "create", f"{own}@exporting-00000000")
    cluster.cli("disk", "export-diff", f"{own}@exporting-00000000", tmp_path / "full")
    backup = (tmp_path / "full").read_bytes()

    slow = stalled(cluster, tmp_path / "slow", "import", "slow", image)
    slow_export = stalled(cluster, tmp_path / "slow-export", "export", own, out / "slow")
    holding = stalled(cluster, tmp_path / "holding", "import", "holding", image, connected=True)
    disks, snapshots = names(cluster), names(cluster, "snapshot", "ls", own)
    paused = stalled(cluster, tmp_path / "paused", "export", own, out / "paused")
    for work in (holding, paused):
        work.send_signal(signal.SIGSTOP)
    killed = stalled(cluster, tmp_path / "killed", "import", "killed", image)
    killed_export = stalled(cluster, tmp_path / "killed-export", "export", own, out / "killed")
    failed = begin(cluster, "import-diff", "failed", "-")
    assert failed.stdin
    failed.stdin.write(backup[: len(backup) // 2])
    failed.stdin.flush()
    wait_until(lambda: sum(d["connected"] for d in cluster.json("disk", "ls")) > 1, "import-diff")
    for work in (killed, killed_export):
        work.kill()
        work.communicate(timeout=PATIENCE)
    wait_until(lambda: not is_running(tmp_path / "killed" / "pid"), "the end of qemu-img")

    processes = list(cluster.processes())
    cluster.kill_all()
    assert b"left to the cluster" in failed.communicate(timeout=PATIENCE)[1]
    assert failed.returncode == 1
    cluster.start(*processes)
    cluster.wait_for_health("ok")
    wait_until(lambda: names(cluster) == disks, lambda: names(cluster))
    wait_until(lambda: names(cluster, "snapshot", "ls", own) == snapshots, "the snapshot")

    cluster.cli("disk", "export", own, out / "next")
    for work in (holding, paused):
        work.send_signal(signal.SIGCONT)
    for folder in ("holding", "paused", "slow", "slow-export"):
        (tmp_path / folder / "go").touch()
    assert b"paused" in paused.communicate(timeout=PATIENCE)[1] and paused.returncode == 1
    for work in (holding, slow, slow_export):
        errors = work.communicate(timeout=PATIENCE)[1]
        assert work.returncode == 0, errors
    assert names(cluster) == ["holding", own, "slow"]
    assert_same(cluster.read("slow"), data)
    assert {path.name: path.read_bytes() for path in out.iterdir()} == {"slow": data, "next": data}


def test_an_export_spares_a_file_that_appears_meanwhile(cluster: Cluster, tmp_path: Path) -> None:
    cluster.create("d", "1M")
    export = stalled(cluster, tmp_path / "bin", "export", "d", tmp_path / "d.raw")
    (tmp_path / "d.raw").write_text("another's")
    (tmp_path / "bin" / "go").touch()
    assert b"--force" in export.communicate(timeout=PATIENCE)[1] and export.returncode == 1
    assert (tmp_path / "d.raw").read_text() == "another's"
    assert names(cluster, "snapshot", "ls", "d") == []


def test_a_copier_that_is_killed_or_missing_is_named(cluster: Cluster, tmp_path: Path) -> None:
    cluster.create("d", "1M")
    export = stalled(cluster, tmp_path / "bin", "export", "d", tmp_path / "d.raw")
    os.kill(int((tmp_path / "bin" / "pid").read_text()), signal.SIGKILL)
    assert b"qemu-img was ended by SIGKILL" in export.communicate(timeout=PATIENCE)[1]
    export = begin(cluster, "export", "d", tmp_path / "d.raw", PATH=str(tmp_path))
    assert b"qemu-img is not installed" in export.communicate(timeout=PATIENCE)[1]


@contextlib.contextmanager
def late_to_open(
    cluster: Cluster, *words: object, stdout: Any = None
) -> Iterator[subprocess.Popen[bytes]]:
    """The command's first NBD connection reaches the only host as the block ends."""
    path = cluster.socket()
    os.rename(path, path + "x")
    with socket.socket(socket.AF_UNIX) as door:
        door.bind(path)
        door.listen()
        door.settimeout(PATIENCE)
        work = begin(cluster, *words, stdout=stdout)
        door.accept()[0].close()  # it only looks for a socket that is open to it
        connection = door.accept()[0]
    os.rename(path + "x", path)
    with connection:
        yield work
        (cluster.dir / "relay").symlink_to(str(shutil.which("socat")))  # A host refuses socat.
        relay = [cluster.dir / "relay", "STDIO", f"UNIX-CONNECT:{path}"]
        subprocess.run(relay, stdin=connection, stdout=connection, timeout=PATIENCE)


@pytest.mark.parametrize("command", ["import", "import-diff"])
def test_a_late_import_spares_a_disk_of_its_temporarys_name(
    make_cluster: Callable[..., Cluster], tmp_path: Path, command: str
) -> None:
    cluster, source = make_cluster(hosts=1), tmp_path / "source"
    cluster.create("d", "1M")
    cluster.write("d", 0, b"imported" * 512)
    cluster.cli("snapshot", "create", "d@s")
    cluster.cli("disk", command.replace("import", "export"), "d@s", source)
    with late_to_open(cluster, command, "new", source) as late:
        name = names(cluster)[1]
        cluster.cli("disk", "rm", name)
        cluster.create(name, "1M")
    assert b"is gone" in late.communicate(timeout=PATIENCE)[1] and late.returncode == 1
    assert_same(cluster.read(name), bytes(MIB))


@pytest.mark.parametrize("connected", [False, True])
def test_an_imports_copier_writes_to_no_disk_but_its_temporary(
    cluster: Cluster, tmp_path: Path, connected: bool
) -> None:
    (tmp_path / "image").write_bytes(b"imported" * 512)
    work = stalled(cluster, tmp_path / "bin", "import", "new", tmp_path / "image",
                   connected=connected)
    try:
        [name] = names(cluster)
        if connected:
            assert "in use" in cluster.refused("disk", "rm", name)
        else:
            cluster.cli("disk", "rm", name)
            cluster.create(name, "4K")
    finally:
        (tmp_path / "bin" / "go").touch()
        said = work.communicate(timeout=PATIENCE)[1]
    if connected:
        assert_same(cluster.read("new"), b"imported" * 512)
    else:
        assert b"is gone" in said and work.returncode == 1
        assert names(cluster) == [name]
        assert_same(cluster.read(name), bytes(4096))


@pytest.mark.parametrize("replaced", ["d@base", "d@s"])
def test_a_piped_backup_has_no_end_if_a_snapshot_is_replaced(
    make_cluster: Callable[..., Cluster], tmp_path: Path, replaced: str
) -> None:
    cluster = make_cluster(hosts=1)
    cluster.create("d", "1M")
    cluster.cli("snapshot", "create", "d@base")
    cluster.cli("clone", "d@base", "standby")
    cluster.write("d", 0, b"new!" * 1024)
    cluster.cli("snapshot", "create", "d@s")
    with (tmp_path / "piped").open("wb") as piped:
        words = ["export-diff", "d@s", "-", "--from", "base"]
        with late_to_open(cluster, *words, stdout=piped) as export:
            cluster.cli("snapshot", "rm", replaced)
            cluster.cli("snapshot", "create", replaced)
    assert b"was replaced" in export.communicate(timeout=PATIENCE)[1]
    with (tmp_path / "piped").open("rb") as piped:
        assert piped.read()[-8:-4] != struct.pack("<I", 3), "it has its end record"


def test_an_export_is_not_published_if_its_snapshot_is_replaced(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.create("d", "1M")
    cluster.cli("snapshot", "create", "d@s")
    export = stalled(cluster, tmp_path / "bin", "export", "d@s", tmp_path / "d.raw")
    assert "in use on host0 by millpond" in cluster.refused("snapshot", "rm", "d@s")
    cluster.cli("snapshot", "rm", "d@s", "--force")
    cluster.cli("snapshot", "create", "d@s")
    (tmp_path / "bin" / "go").touch()
    assert b"was replaced" in export.communicate(timeout=PATIENCE)[1]
    assert not (tmp_path / "d.raw").exists()


def test_an_export_is_kept_if_its_disk_is_renamed_meanwhile(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.create("d", "1M")
    cluster.write("d", 0, b"kept" * 1024)
    cluster.cli("snapshot", "create", "d@s")
    # It says more than a pipe holds, so the command has seen its progress by the time it waits.
    (tmp_path / "qemu-img").write_text(
        '#!/bin/sh\nPATH=${PATH#*:} qemu-img "$@" || exit\n'
        f"printf %200000s; touch {tmp_path}/copied\n"
        f"while [ -d {tmp_path} -a ! -e {tmp_path}/go ]; do sleep 0.1; done\n"
    )
    (tmp_path / "qemu-img").chmod(0o755)
    file = tmp_path / "d.raw"
    export = begin(cluster, "export", "d@s", file, PATH=f"{tmp_path}:{os.environ['PATH']}")
    wait_until((tmp_path / "copied").exists, "qemu-img")
    cluster.cli("disk", "rename", "d", "e")
    (tmp_path / "go").touch()
    said = export.communicate(timeout=PATIENCE)[1]
    assert export.returncode == 0, said
    assert file.read_bytes() == (b"kept" * 1024).ljust(1 << 20, b"\0")


def test_an_export_is_no_more_readable_than_its_file(cluster: Cluster, tmp_path: Path) -> None:
    cluster.create("d", "1M")
    file = tmp_path / "d.raw"
    export = stalled(cluster, tmp_path / "bin", "export", "d", file)
    modes = [folder.stat().st_mode & 0o777 for folder in tmp_path.glob(".millpond-export*")]
    (tmp_path / "bin" / "go").touch()
    export.communicate(timeout=PATIENCE)
    assert modes == [0o700] and file.stat().st_mode & 0o777 == 0o600
    file.chmod(0o640)
    if os.geteuid() == 0:
        os.chown(file, 1, 2)
    before = file.stat()
    cluster.cli("disk", "export", "d", file, "--force")
    for field in ("st_mode", "st_uid", "st_gid"):
        assert getattr(file.stat(), field) == getattr(before, field)

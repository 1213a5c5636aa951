"""What imports and exports leave behind when they are killed, paused or lose their cluster."""

from __future__ import annotations

import os
import signal
import subprocess
from pathlib import Path

from cluster import MIB, MILLPOND, PATIENCE, Cluster, assert_same, wait_until


def names(cluster: Cluster, *listing: str) -> list[str]:
    return [each["name"] for each in cluster.json(*(listing or ("disk", "ls")))]


def begin(cluster: Cluster, *words: object, **env: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        [MILLPOND, "disk", *map(str, words)],
        env=dict(cluster.env, **env),
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )


def stalled(cluster: Cluster, folder: Path, *words: object) -> subprocess.Popen[bytes]:
    """Returns once the command has started qemu-img, which waits for the file `folder`/go."""
    folder.mkdir()
    (folder / "qemu-img").write_text(
        "#!/bin/sh\n"
        f'if [ "$1" = convert ]; then echo $$ >{folder}/new; mv {folder}/new {folder}/pid\n'
        f"  while [ -d {folder} -a ! -e {folder}/go ]; do sleep 0.1; done\n"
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
    disks, snapshots = names(cluster), names(cluster, "snapshot", "ls", own)
    paused = stalled(cluster, tmp_path / "paused", "import", "paused", image)
    paused.send_signal(signal.SIGSTOP)
    killed = stalled(cluster, tmp_path / "killed", "import", "killed", image)
    killed_export = stalled(cluster, tmp_path / "killed-export", "export", own, out / "killed")
    failed = begin(cluster, "import-diff", "failed", "-")
    assert failed.stdin
    failed.stdin.write(backup[: len(backup) // 2])
    failed.stdin.flush()
    wait_until(lambda: any(disk["owner"] for disk in cluster.json("disk", "ls")), "import-diff")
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
    paused.send_signal(signal.SIGCONT)
    for folder in ("paused", "slow", "slow-export"):
        (tmp_path / folder / "go").touch()
    assert b"paused" in paused.communicate(timeout=PATIENCE)[1] and paused.returncode == 1
    for work in (slow, slow_export):
        errors = work.communicate(timeout=PATIENCE)[1]
        assert work.returncode == 0, errors
    assert names(cluster) == [own, "slow"]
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

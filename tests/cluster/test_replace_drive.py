"""`node replace-drive`: one command adds a drive, and empties and removes another."""

import os
import signal
import struct
import subprocess
from pathlib import Path
from typing import Callable

import pytest

from cluster import MIB, PATIENCE, Cluster, assert_same, run, wait_until
from guest import finish, start_guests
from test_drives import device_with_4k_sectors, name_drive, problems

SIZES = ("--log-size", "8M", "--pool-size", "256M")
DATA = os.urandom(16 * MIB)


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    made = make_cluster(log_size="8M", pool_size="256M", drives=2)
    made.create("cold", len(DATA))
    made.write("cold", 0, DATA)
    made.cli("disk", "detach", "cold")
    return made


def folder(cluster: Cluster, name: str) -> Path:
    (cluster.dir / name).mkdir()
    return cluster.dir / name


def drives_of_node0(cluster: Cluster) -> dict[str, bool]:
    """Whether each is draining."""
    nodes = cluster.json("node", "ls")
    return {each["name"]: each["draining"] for each in nodes if each["name"].startswith("node0")}


def assert_whole(cluster: Cluster) -> None:
    cluster.wait_for_health("ok")
    assert cluster.json("check")["faults"] == []
    cluster.kill("node1")
    assert_same(cluster.read("cold"), DATA)


def test_sound_drives_are_replaced_under_load(cluster: Cluster) -> None:
    guests = start_guests(cluster, 2)
    before = cluster.processes()
    for old, new in (("node0.1", "node0.2"), ("node0", "node0.3")):
        said = cluster.cli("node", "replace-drive", old, folder(cluster, new), *SIZES).stderr
        assert f"{new} has replaced {old}" in said
    assert drives_of_node0(cluster) == {"node0.2": False, "node0.3": False}
    assert cluster.processes() == before
    finish(guests)

    cluster.kill("node0")
    cluster.wipe("node0")
    cluster.start("node0")
    assert list(drives_of_node0(cluster)) == ["node0.2", "node0.3"]
    assert_whole(cluster)


def test_a_failed_device_is_replaced_by_another(cluster: Cluster, tmp_path: Path) -> None:
    with (device_with_4k_sectors(tmp_path / "old") as old,
          device_with_4k_sectors(tmp_path / "new") as new):
        name_drive(cluster, "node0", "2", old)
        cluster.wait_for_member("node0.2", up=True)
        guests = start_guests(cluster, 2)
        run("blockdev", "--setro", old)
        try:
            wait_until(lambda: "node node0.2 is" in problems(cluster), "status naming the drive")
            cluster.cli("node", "replace-drive", "node0.2", new)
        finally:
            run("blockdev", "--setrw", old)
        assert list(drives_of_node0(cluster)) == ["node0", "node0.1", "node0.3"]
        finish(guests)
        assert_whole(cluster)
        cluster.down()


def test_the_old_drive_stays_while_it_is_needed_and_the_command_can_be_repeated(
    cluster: Cluster
) -> None:
    words = ["node", "replace-drive", "node0.1", str(folder(cluster, "new")), *SIZES]
    cluster.kill("node1", "node2")
    with subprocess.Popen(
        [cluster.program, *words], env=cluster.env, stderr=subprocess.PIPE, text=True
    ) as command:
        assert command.stderr and any("Emptying node0.1" in line for line in command.stderr)
        command.send_signal(signal.SIGKILL)
    assert list(cluster.settings()["node"]["node0"]["drive"]) == ["1", "2"]
    assert "is the path of" in cluster.refused(*words[:3], cluster.dir / "node0" / "drive1")
    cluster.start("node1", "node2")
    cluster.config.write_text(cluster.config.read_text(), newline="\r\n")
    for _ in range(2):
        cluster.cli(*words)
        assert drives_of_node0(cluster) == {"node0": False, "node0.2": False}
    assert_whole(cluster)


def test_a_wrong_name_or_path_changes_nothing(cluster: Cluster, tmp_path: Path) -> None:
    text = cluster.config.read_text()
    own = cluster.dir / "node0" / "drive1"
    for name, path, cause in (
        ("node0.7", folder(cluster, "new"), "no drive node0.7"),
        ("node0.1", cluster.dir / "absent", "nor an empty directory"),
        ("node0.1", cluster.dir / "logs", "nor an empty directory"),
        ("node0.1", own, "just reload the node"),
        ("node0", own, "is the path of drive node0.1"),
    ):
        assert cause in cluster.refused("node", "replace-drive", name, path, *SIZES)
        assert cluster.config.read_text() == text

    with device_with_4k_sectors(tmp_path / "theirs") as device:
        with open(device, "wb") as theirs:
            theirs.write(b"theirs" * MIB)
        assert "so node0.1 stays" in cluster.refused("node", "replace-drive", "node0.1", device)
        assert Path(device).read_bytes().startswith(b"theirs" * MIB)
    assert cluster.config.read_text() == text
    assert drives_of_node0(cluster) == {"node0": False, "node0.1": False}


def test_a_stopped_nodes_device_is_refused_unwritten(cluster: Cluster, tmp_path: Path) -> None:
    backing, link = tmp_path / "theirs", tmp_path / "link"
    with device_with_4k_sectors(backing) as device:
        try:
            cluster.cli("node", "replace-drive", "node1.1", device)
            cluster.kill("node1")
            cluster.create("later")  # a start would note this change on the device
            before = backing.read_bytes()
            link.symlink_to(device)
            said = cluster.refused("node", "replace-drive", "node0.1", link)
            assert "belongs to the node node1.2" in said
            assert_same(backing.read_bytes(), before)
            cluster.start("node1")
            assert_whole(cluster)
        finally:
            cluster.down()


def test_a_refused_directory_is_left_empty(cluster: Cluster) -> None:
    words = ["node", "replace-drive", "node0.1", folder(cluster, "new")]
    assert "too small" in cluster.refused(*words, "--pool-size", "1M")
    assert os.listdir(cluster.dir / "new") == []
    cluster.cli(*words, *SIZES)


def test_another_machine_may_have_a_failed_drive_at_the_same_path(
    cluster: Cluster, tmp_path: Path
) -> None:
    text = cluster.config.read_text()
    with device_with_4k_sectors(tmp_path / "new") as device:
        theirs = f'path = "{device}"\nlog_size = "1G"\n'
        cluster.config.write_text(f"{text}[node.node1.drive.7]\n{theirs}")
        cluster.signal(signal.SIGHUP, "node1")
        wait_until(lambda: "node1.7 cannot be used" in problems(cluster), "that drive failing")
        cluster.freeze("node0")
        far = '[node.far]\naddress = "192.0.2.1:7420"\n[node.far.drive.1]\n'
        cluster.config.write_text(text + far + theirs)
        with subprocess.Popen(
            [cluster.program, "node", "replace-drive", "node0.1", device],
            env=cluster.env, stderr=subprocess.PIPE, text=True,
        ) as command:
            try:
                assert command.stderr and "to start" in command.stderr.readline()
                cluster.thaw("node0")
                assert command.wait(PATIENCE) == 0
            finally:
                command.kill()
                cluster.down()


def test_the_configuration_keeps_its_mode_and_owner(cluster: Cluster) -> None:
    cluster.config.chmod(0o640)
    if os.geteuid() == 0:
        os.chown(cluster.config, 1234, 4321)
    before = cluster.config.stat()
    cluster.cli("node", "replace-drive", "node0.1", folder(cluster, "new"), *SIZES)
    after = cluster.config.stat()
    assert (after.st_mode, after.st_uid, after.st_gid) == (0o100640, before.st_uid, before.st_gid)


def test_the_configuration_keeps_its_access_list(cluster: Cluster) -> None:
    # What `setfacl -m u:1234:r` makes of mode 600: the owner, a user, the group, the mask, others.
    entries = ((1, 6, -1), (2, 4, 1234), (4, 0, -1), (16, 4, -1), (32, 0, -1))
    name = "system.posix_acl_access"
    listed = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *each) for each in entries)
    try:
        os.setxattr(cluster.config, name, listed)
    except OSError:
        pytest.skip("needs a file system with access lists")
    cluster.cli("node", "replace-drive", "node0.1", folder(cluster, "new"), *SIZES)
    assert name in os.listxattr(cluster.config) and os.getxattr(cluster.config, name) == listed

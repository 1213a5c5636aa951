"""A cluster on one machine, and its processes."""

import os
import signal
import socket
import subprocess
from pathlib import Path
from typing import Callable

import pytest

from cluster import MIB, MILLPOND, Cluster, assert_same, run, wait_until


def pids(cluster: Cluster) -> dict[str, int | None]:
    return {name: process["pid"] for name, process in cluster.processes().items()}


def test_up_down_and_start_keep_the_data(cluster: Cluster) -> None:
    assert {name: process["role"] for name, process in cluster.processes().items()} == {
        "etcd0": "etcd",
        "manager0": "manager",
        "node0": "node",
        "node1": "node",
        "node2": "node",
        "host0": "host",
        "host1": "host",
    }
    data = os.urandom(MIB)
    cluster.create("kept", "1M")
    cluster.write("kept", 0, data)

    before = pids(cluster)
    cluster.kill("node1", number=signal.SIGTERM)
    assert "stopping on SIGTERM" in cluster.log("node1")
    cluster.start("node0")
    cluster.up()
    assert [name for name, pid in pids(cluster).items() if pid != before[name]] == ["node1"]

    cluster.freeze("node2")
    cluster.down()
    cluster.down()
    assert not any(pids(cluster).values())
    assert cluster.status()["health"] == "unavailable"
    cluster.start(*reversed(before))
    assert_same(cluster.read("kept"), data)
    assert "node7" in cluster.refused("dev", "start", cluster.dir, "node7")


def test_by_default_no_one_folder_has_all_the_metadata(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "pond")
    try:
        cluster.cli("dev", "up", cluster.dir, "--log-size=8M")
        data = os.urandom(MIB)
        cluster.create("kept", "1M")
        cluster.write("kept", 0, data)
        cluster.kill_all()
        cluster.wipe("etcd0")
        cluster.up()
        assert_same(cluster.read("kept"), data)
    finally:
        cluster.destroy()


def test_start_at_once_after_a_kill(cluster: Cluster) -> None:
    for name in ["node0", "host0", "manager0", "etcd0"] * 2:
        old = pids(cluster)[name]
        cluster.signal(signal.SIGKILL, name)
        cluster.start(name)
        assert pids(cluster)[name] not in (None, old)
    cluster.wait_for_health("ok")


def test_growing(cluster: Cluster) -> None:
    before = pids(cluster)
    with cluster.config.open("a") as file:
        file.write("# a note\n")
    cluster.up(nodes=4, hosts=3, tls="true")
    assert cluster.settings()["cluster"]["encrypt_locally"] is True
    assert before.items() <= pids(cluster).items()
    status = cluster.status()
    assert [len(status["nodes"]), len(status["hosts"])] == [4, 3]
    assert len({node["log"]["capacity_bytes"] for node in status["nodes"]}) == 1
    assert "# a note" in cluster.config.read_text()
    assert "--copies 2" in cluster.refused("dev", "up", cluster.dir, "--copies", 3)


def test_a_long_and_odd_directory(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster('it\'s a "long" one, 100% & more/' + "x" * 120)
    cluster.create("far", "1M")
    assert (
        run("nbdinfo", "--size", cluster.cli("disk", "attach", "far").stdout.strip()).stdout
        == f"{MIB}\n"
    )
    cluster.cli("disk", "export", "far", cluster.dir / "far.raw")


@pytest.mark.parametrize("name", ["a b%&,", "a b#?,"])
def test_a_socket_path_that_needs_escaping(make_cluster: Callable[..., Cluster], name: str) -> None:
    cluster = make_cluster(name)
    cluster.create("near", "1M")
    run("qemu-img", "info", cluster.cli("disk", "attach", "near").stdout.strip())
    cluster.cli("disk", "export", "near", cluster.dir / "near.raw")


def test_a_failure_names_the_process_and_its_cause(cluster: Cluster) -> None:
    cluster.kill("node1")
    host, port = cluster.settings()["node"]["node1"]["log_address"].split(":")
    with socket.create_server((host, int(port))):
        message = cluster.refused("dev", "up", cluster.dir)
    assert "node1 exited with status 1" in message and port in message
    cluster.start("node1")


def test_a_new_cluster_that_fails_leaves_nothing_running(tmp_path: Path) -> None:
    message = run(
        MILLPOND, "dev", "up", tmp_path, "--log-size=8M", "--etcd=1", status=1, env={"PATH": ""}
    ).stderr
    assert "etcd0" in message and "etcd is not installed" in message
    assert not any(pids(Cluster(tmp_path)).values())


def test_a_reused_pid_is_left_alone(cluster: Cluster) -> None:
    cluster.kill("host1")
    pid_file = cluster.dir / "run" / "host1.pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger:
        pid_file.write_text("\n".join([str(stranger.pid), *pid_file.read_text().split()[1:]]))
        assert pids(cluster)["host1"] is None
        cluster.down()
        assert stranger.poll() is None


def test_processes_are_detached_and_inherit_nothing(cluster: Cluster) -> None:
    cluster.kill("host1")
    ours, theirs = os.pipe()
    run(MILLPOND, "dev", "start", cluster.dir, "host1", pass_fds=[theirs])
    os.close(theirs)
    os.set_blocking(ours, False)
    assert os.read(ours, 1) == b""
    os.close(ours)
    assert all(pid and os.getsid(pid) == pid for pid in pids(cluster).values())


def test_a_benchmarks_processes_stay_in_its_session(cluster: Cluster) -> None:
    assert "--one-session true" in run(MILLPOND, "bench", "size", "--desktops=30").stdout
    weight = Path("/proc/self/autogroup")
    before = weight.exists() and weight.read_text()
    cluster.kill("node2")
    run(MILLPOND, "dev", "up", cluster.dir, "--one-session", "true")
    pid = pids(cluster)["node2"]
    assert pid and os.getsid(pid) == os.getsid(0) and os.getpgid(pid) == pid
    assert (weight.exists() and weight.read_text()) == before


def test_a_frozen_process_stays_frozen_when_its_starter_ends(cluster: Cluster) -> None:
    # With the manager frozen, the starter waits for the node to be listed.
    cluster.kill("node2")
    cluster.freeze("manager0")
    with subprocess.Popen([MILLPOND, "dev", "start", cluster.dir, "node2"]) as starter:
        stat = Path(f"/proc/{wait_until(lambda: pids(cluster)['node2'], 'the node')}/stat")
        cluster.freeze("node2")
        wait_until(lambda: ") T " in stat.read_text(), "the node being frozen")
        assert starter.poll() is None
        starter.kill()
    assert ") T " in stat.read_text()


def test_processes_outlast_their_terminal(cluster: Cluster) -> None:
    cluster.kill("host1")
    master, slave = os.openpty()
    script = '"$0" dev start "$1" host1 >/dev/null && echo started && exec sleep 600'
    # A suite that a script starts in the background ignores Ctrl-C, and so would its children.
    terminal = ["env", "--default-signal=INT", "setsid", "--ctty"]
    command = [*terminal, "sh", "-c", script, MILLPOND, cluster.dir]
    with subprocess.Popen(command, stdin=slave, stdout=subprocess.PIPE, text=True) as shell:
        os.close(slave)
        assert shell.stdout and shell.stdout.readline() == "started\n"
        before = pids(cluster)
        os.write(master, b"\x03")  # Ctrl-C
        assert shell.wait() == -signal.SIGINT
        os.close(master)

    cluster.create("disk", "1M")
    cluster.write("disk", 0, b"x" * MIB, "host1")
    assert pids(cluster) == before


def test_a_wiped_or_old_directory_is_taken_back(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(etcd=3, repair_delay="1s")
    cluster.create("kept", "4M")
    cluster.kill("node0", "etcd0")
    old = {name: cluster.save(name) for name in ("node0", "etcd0")}
    cluster.up()
    data = os.urandom(4 * MIB)
    cluster.write("kept", 0, data)
    cluster.cli("disk", "detach", "kept")

    for name in ("node0", "etcd0", "node1", "etcd1", "host0", "manager0"):
        cluster.kill(name)
        cluster.restore(name, old[name]) if name in old else cluster.wipe(name)
        cluster.start(name)
        wait_until(
            lambda: cluster.cli("check", status=None).returncode == 0, f"a check after {name}"
        )
        cluster.wait_for_health("ok")
    assert_same(cluster.read("kept"), data)

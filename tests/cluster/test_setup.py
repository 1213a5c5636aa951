"""init, invite and join, with each machine played by a directory and a run of loopback ports."""

import contextlib
import json
import os
import signal
import ssl
import subprocess
from pathlib import Path
from typing import Iterator

import pytest

from cluster import MIB, MILLPOND, PATIENCE, Cluster, assert_same, run, wait_until
from ports import free_ports

PORTS_A_MACHINE = 6


class Site:
    def __init__(self, root: Path) -> None:
        first = free_ports(4 * PORTS_A_MACHINE)
        self.machines = {name: Cluster(root / name) for name in "abcd"}
        self.addresses = {
            name: f"127.0.0.1:{first + PORTS_A_MACHINE * i}" for i, name in enumerate("abcd")
        }

    def options(self, name: str) -> list[object]:
        home = self.machines[name].dir
        return [
            "--data",
            home / "data",
            "--socket",
            home / "nbd.sock",
            "--log-size=16M",
            "--pool-size=1G",
        ]

    def init(self, status: int = 0) -> str:
        founders = [f"{name}={self.addresses[name]}" for name in "abc"]
        result = self.machines["a"].cli("init", *founders, *self.options("a"), status=status)
        return result.stdout + result.stderr

    def join(self, name: str, *options: object, status: int = 0, inviter: str = "a",
             as_member: bool = False) -> str:
        machine = f"{name}={self.addresses[name]}" if as_member else name
        invitation = self.machines[inviter].cli("invite", machine).stdout
        command = [MILLPOND, "join", *self.options(name), *options]
        result = run(*command, input=invitation, env=self.machines[name].env, status=status)
        return result.stdout + result.stderr

    @contextlib.contextmanager
    def running(self, name: str, role: str, *wrapper: str) -> Iterator[None]:
        with subprocess.Popen([*wrapper, MILLPOND, role], env=self.machines[name].env) as process:
            try:
                yield
                process.terminate()
                assert process.wait(PATIENCE) == (-signal.SIGTERM if role == "etcd" else 0)
            finally:
                process.kill()


def test_init_passes_its_socket_group_on(tmp_path: Path) -> None:
    site = Site(tmp_path)
    founders = [f"{name}={site.addresses[name]}" for name in "abc"]
    result = site.machines["a"].cli("init", *founders, *site.options("a"), "--socket-group=users")
    assert "invite b | sudo millpond join --socket-group users\n" in result.stdout


def test_the_printed_lines_make_the_hosts_folders(tmp_path: Path) -> None:
    site, folder = Site(tmp_path), f"/run/{tmp_path.name}"
    site.init()
    invitation = site.machines["a"].cli("invite", "d").stdout
    told = run(MILLPOND, "join", "--no-node", "--address", site.addresses["d"],
               "--data", tmp_path / "ssd", f"--socket={folder}/nbd.sock",
               input=invitation, env=site.machines["d"].env).stdout
    assert f"install -d -o millpond {tmp_path / 'ssd'}\n" in told
    assert f"install -d -o millpond {folder}\n" in told
    assert f'd "{folder}" - millpond' in told


def test_the_units_of_roles_that_take_devices_do_not_hide_them() -> None:
    for role in ("node", "host"):
        unit = Path(MILLPOND).parent / "packaging" / f"millpond-{role}.service"
        assert "PrivateDevices" not in unit.read_text()


def test_three_machines_and_then_a_fourth(tmp_path: Path) -> None:
    site = Site(tmp_path)
    assert "millpond invite b" in site.init()
    for name in "bc":
        assert "millpond-etcd millpond-manager millpond-node millpond-host" in site.join(name)

    with contextlib.ExitStack() as processes:
        for role in ("etcd", "manager", "node", "host"):
            for name in "abc":
                processes.enter_context(site.running(name, role))
        b, d = site.machines["b"], site.machines["d"]
        b.wait_for_health("ok")
        b.wait_for_member("b", up=True)
        data = os.urandom(MIB)
        b.create("disk", "1M")
        b.write("disk", 0, data, host="b")

        assert "--now millpond-node millpond-host" in site.join(
            "d", "--address", site.addresses["d"]
        )
        for role in ("node", "host"):
            processes.enter_context(site.running("d", role))
        wait_until(lambda: len(d.status()["nodes"]) == len(d.status()["hosts"]) == 4, "d joining")
        assert [node["domain"] for node in d.json("node", "ls")] == list("abcd")
        assert d.json("disk", "attach", "disk")[0]["host"] == "d"
        assert_same(d.read("disk", host="d"), data)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")
def test_every_machine_imports_though_all_sockets_have_one_path(tmp_path: Path) -> None:
    site, common = Site(tmp_path), tmp_path / "run"
    site.init()
    for name in "bc":
        site.join(name)
    common.mkdir()

    def on(name: str) -> list[str]:
        mount = f'mount --bind "{tmp_path / name}" "{common}" && exec "$@"'
        return ["unshare", "--mount", "sh", "-c", mount, "sh"]

    with contextlib.ExitStack() as processes:
        for name in "abc":
            file = site.machines[name].config
            file.write_text(file.read_text().replace(f"/{name}/nbd.sock", "/run/nbd.sock"))
            for role in ("etcd", "manager", "node", "host"):
                processes.enter_context(site.running(name, role, *on(name)))
        for name in "abc":
            site.machines[name].wait_for_member(name, up=True)
        site.machines["a"].wait_for_health("ok")
        image, copy = tmp_path / "image.raw", tmp_path / "copy.raw"
        image.write_bytes(bytes(512) + os.urandom(MIB))
        for name in "abc":
            disk, env = [*on(name), MILLPOND, "disk"], site.machines[name].env
            run(*disk, "import", name, image, "--format=raw", env=env)
            run(*disk, "export", name, copy, "--force", env=env)
            assert_same(copy.read_bytes(), image.read_bytes())


def test_machines_whose_packets_leave_from_another_address_found_a_cluster(tmp_path: Path) -> None:
    """What is sent to any address of loopback comes from 127.0.0.1."""
    site = Site(tmp_path)
    for number, name in enumerate("abc", 2):
        site.addresses[name] = site.addresses[name].replace("127.0.0.1", f"127.0.0.{number}")
    site.init()
    for name in "bc":
        site.join(name)
    with contextlib.ExitStack() as processes:
        for role in ("etcd", "manager", "node", "host"):
            for name in "abc":
                processes.enter_context(site.running(name, role))
        site.machines["a"].wait_for_health("ok")


def test_certificates_hold_on_a_clock_that_is_behind(tmp_path: Path) -> None:
    Site(tmp_path).init()
    trusted = ssl.create_default_context(cafile=tmp_path / "a/certs/ca.crt")
    assert ssl.cert_time_to_seconds(trusted.get_ca_certs()[0]["notBefore"]) < 0


def test_a_machine_gets_only_the_secrets_that_it_needs(tmp_path: Path) -> None:
    site = Site(tmp_path)
    site.init()
    site.join("b")
    site.join("d", "--no-node")
    keys = {name: sorted(key.name for key in (tmp_path / name).rglob("*.key")) for name in "bd"}
    assert keys == {
        "b": ["ca.key", "client.key", "cluster.key", "master.key", "member-b.key"],
        "d": [],
    }
    for name in "abd":
        assert (tmp_path / name / "host.credential").stat().st_mode & 0o777 == 0o600
    assert not any(key.stat().st_mode & 0o077 for key in tmp_path.rglob("*.key"))
    assert "[node." not in site.machines["d"].config.read_text()


def test_set_up_never_replaces_what_is_there(tmp_path: Path) -> None:
    site = Site(tmp_path)
    site.init()
    assert "already set up" in site.init(status=1)
    site.join("b")
    site.join("b")
    assert "already set up" in site.join("b", "--no-host", status=1)
    assert "/dev/no-such-disk" in site.join("c", "--pool", "/dev/no-such-disk", status=1)
    c = site.machines["c"]
    keyless = json.loads(site.machines["a"].cli("invite", "c").stdout) | {"secrets": {}}
    for text in ("hello", '{"millpond_invitation": 1}', json.dumps(keyless)):
        refusal = run(MILLPOND, "join", "--no-node", input=text, env=c.env, status=1).stderr
        assert "not an invitation" in refusal
    assert "1, 3 or 5" in c.refused("init", "a=127.0.0.1:7400", "b=127.0.0.1:7500")
    assert not c.dir.exists()


def test_a_node_refuses_a_file_that_holds_something_else(tmp_path: Path) -> None:
    site, a = Site(tmp_path), tmp_path / "a"
    site.init()
    (a / "data").mkdir()
    for name in ("log", "pool"):
        precious = os.urandom(MIB) * 128
        (a / "data" / name).write_bytes(precious)
        assert str(a / "data" / name) in site.machines["a"].refused("node")
        assert (a / "data" / name).read_bytes() == precious
        (a / "data" / name).unlink()


def test_a_server_with_ten_drives(tmp_path: Path) -> None:
    site = Site(tmp_path)
    a = site.machines["a"]
    drives = [tmp_path / f"nvme{number}" for number in range(10)]
    told = a.cli("init", f"a={site.addresses['a']}", *site.options("a"), "--drives", *drives).stdout
    assert all(f"install -d -o millpond {drive}\n" in told for drive in drives)
    site.join("b", "--drives", tmp_path / "only", as_member=True)
    assert list(site.machines["b"].settings()["node"]) == ["b"]

    with contextlib.ExitStack() as processes:
        for name, role in (("a", "etcd"), ("a", "manager"), ("a", "node"), ("b", "node")):
            processes.enter_context(site.running(name, role))
        wait_until(lambda: sum(node["up"] for node in a.status()["nodes"]) == 11, "every drive")
        nodes = {node["name"]: node for node in a.status()["nodes"]}
        assert nodes["a.10"]["drive"] == f"{drives[9]}/pool" and nodes["a.10"]["domain"] == "a"
        for cancel, draining in (([], 10), (["--cancel"], 0)):
            a.cli("node", "drain", "a", *cancel)
            assert sum(node["draining"] for node in a.json("node", "ls")) == draining

"""No set-up leaves every disk to one machine: the way to three members of etcd, and three keys."""

import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from typing import Iterator

import pytest

from cluster import MIB, MILLPOND, PATIENCE, Cluster, assert_same, run, wait_until
from stored import derive_master_key
from test_setup import Site
from test_upgrade import RELEASE

ROLES = ("etcd", "manager", "node", "host")
DATA = os.urandom(MIB)
needs_release = pytest.mark.skipif(not RELEASE.exists(), reason="run scripts/build-release")


class RunningSite(Site):
    """Each machine has an address of its own."""

    def __init__(self, root: Path) -> None:
        super().__init__(root)
        self.root = root
        self.processes: dict[tuple[str, str], subprocess.Popen[bytes]] = {}
        for number, name in enumerate("abcd", 2):
            self.addresses[name] = self.addresses[name].replace("127.0.0.1", f"127.0.0.{number}")

    def use(self, program: object) -> None:
        for machine in self.machines.values():
            machine.program = str(program)

    def init_alone(self) -> Cluster:
        self.machines["a"].cli("init", f"a={self.addresses['a']}", *self.options("a"))
        return self.machines["a"]

    def start(self, names: str, *roles: str, config: str = "millpond.toml") -> None:
        for name, role in ((name, role) for name in names for role in roles or ROLES):
            machine = self.machines[name]
            with open(self.root / f"{name}.{role}.log", "ab") as log:
                self.processes[name, role] = subprocess.Popen(
                    [machine.program, "--config", machine.dir / config, role], stderr=log)

    def stop(self, names: str, *roles: str) -> None:
        for role in roles:
            stopping = [self.processes.pop((name, role)) for name in names]
            for process in stopping:
                # A node would first wait for its log to be destaged.
                process.send_signal(SIGKILL if role == "node" else SIGTERM)
            for process in stopping:
                process.wait(PATIENCE)

    def kill(self, names: str) -> None:
        for key in [key for key in self.processes if key[0] in names]:
            process = self.processes.pop(key)
            process.kill()
            process.wait()

    def lose(self, name: str) -> None:
        self.kill(name)
        shutil.rmtree(self.machines[name].dir)

    def await_problem(self, name: str, text: str) -> None:
        def problems() -> str:
            return str(self.machines[name].status()["problems"])

        wait_until(lambda: text in problems(), problems)

    def await_machines(self, name: str, count: int) -> None:
        """So many run every role."""
        machine = self.machines[name]

        def has_all() -> bool:
            status = machine.status()
            kinds = ("managers", "nodes", "hosts")
            return all(sum(each["up"] for each in status[kind]) == count for kind in kinds)

        wait_until(has_all, machine.status)

    def recover(self, name: str, *options: object, moved: str = "") -> None:
        """The machine `moved` has a new address and new drives."""
        with ThreadPoolExecutor() as threads:
            command = threads.submit(self.machines[name].cli, "metadata", "recover", *options)
            while not wait([command], timeout=0.2).done:
                for (machine, role), process in list(self.processes.items()):
                    if process.poll() is not None:
                        if (machine, role) == (moved, "node"):
                            self.machines[name].cli("node", "remove", moved, status=None)
                        self.start(machine, role)  # as systemd would
            command.result()

    def store(self, name: str) -> None:
        machine = self.machines[name]
        wait_until(lambda: machine.status()["health"] != "unavailable", machine.status)
        machine.create("disk", MIB)
        client = machine.open(machine.attach("disk", name), name)
        client.pwrite(DATA, 0)
        client.shutdown()

    def assert_stored(self, name: str) -> None:
        machine = self.machines[name]
        assert_same(machine.read(machine.attach("disk", name), host=name), DATA)


@pytest.fixture
def site(tmp_path: Path) -> Iterator[RunningSite]:
    made = RunningSite(tmp_path)
    yield made
    made.kill("abcd")
    for log in sorted(tmp_path.glob("*.log")):
        print(f"--- {log.name}", *log.read_text().splitlines()[-20:], sep="\n")


def grow_to_two(site: RunningSite) -> None:
    a = site.init_alone()
    site.start("a")
    site.await_problem("a", "it has only one")
    assert "`millpond invite b=ADDRESS`" in a.refused("invite", "b")
    assert "millpond-etcd millpond-manager" in site.join("b", as_member=True)
    site.start("b")
    site.await_machines("a", 2)
    site.await_problem("a", "it has two")
    site.store("a")
    assert a.status()["health"] == "degraded"


def test_a_cluster_that_grew_from_one_machine_outlasts_it(site: RunningSite) -> None:
    grow_to_two(site)
    assert "`millpond invite c=ADDRESS`" in site.machines["a"].refused("invite", "c")
    site.join("c", as_member=True)
    site.start("c")
    site.await_machines("c", 3)
    b = site.machines["b"]
    wait_until((b.dir / "certs/members").exists, "b hearing of c")
    b.wait_for_health("ok")
    assert "--now millpond-node millpond-host" in site.join(
        "d", "--address", site.addresses["d"], inviter="b")

    # What is left is b's manager and master key, and a member that b's file does not list.
    site.lose("a")
    site.stop("bc", "manager")
    site.start("b", "manager")
    b.wait_for_member("a", up=False)
    site.assert_stored("b")


@pytest.mark.parametrize("lost, left, moves", [(*"ab", False), (*"ba", False), (*"ba", True)])
def test_either_of_two_machines_may_be_lost(
    site: RunningSite, lost: str, left: str, moves: bool
) -> None:
    grow_to_two(site)
    site.lose(lost)
    site.await_problem(left, "set it up again with `millpond invite`")
    if moves:
        site.addresses[lost] = site.addresses[lost].replace("127.0.0.3:", "127.0.0.9:")
        notes = site.machines[left].dir / "certs/members"
        notes.write_text(notes.read_text().replace("127.0.0.3:", "127.0.0.9:"))
        site.stop(left, "manager", "etcd")
        site.start(left, "etcd", "manager")
    site.join(lost, inviter=left)
    site.start(lost)
    site.recover(lost, moved=lost if moves else "")
    if not moves:
        site.await_machines(left, 2)
    site.assert_stored(left if moves else lost)


def test_a_reinstalled_manager_founds_no_cluster_in_an_empty_etcd(site: RunningSite) -> None:
    site.init()
    for name in "bc":
        site.join(name)
    site.start("abc")
    site.await_machines("a", 3)
    site.store("a")
    site.kill("abc")
    site.lose("b")
    site.join("b")
    for name in "ac":
        shutil.rmtree(site.machines[name].dir / "data/etcd")
        (site.machines[name].dir / f"certs/member-{name}.founded").unlink()

    site.start("abc", "etcd")
    site.start("b", "manager")
    site.await_problem("b", "etcd lacks the metadata")
    site.start("abc", "node", "host")
    site.recover("b")
    site.assert_stored("c")


@pytest.mark.parametrize("others", ["stop", "run on"])
def test_a_cluster_that_was_founded_by_mistake_gives_way(site: RunningSite, others: str) -> None:
    site.init()
    for name in "bc":
        site.join(name)
    site.start("abc")
    site.await_machines("a", 3)
    site.store("a")
    if others == "stop":
        site.stop("abc", "host", "node")
    site.stop("abc", "manager", "etcd")
    for name in "abc":
        shutil.rmtree(site.machines[name].dir / "data/etcd")
    for mark in site.root.glob("*/certs/*.founded"):
        mark.unlink()  # as in a copy from before the first start
    running = list(site.processes.values())
    for process in running:
        process.send_signal(SIGSTOP)
    site.start("abc", "etcd", "manager")
    wait_until(lambda: len(list(site.root.glob("*/certs/*.founded"))) == 6, "a new cluster")
    for process in running:
        process.send_signal(SIGCONT)
    if others == "stop":
        site.start("abc", "host", "node")
    everyone = dict(site.processes)

    for name in "abc":
        site.await_problem(name, "a node runs whose pool is of an earlier cluster")
    site.recover("a")
    site.assert_stored("c")
    site.await_machines("a", 3)
    assert site.processes == everyone


def test_nodes_say_how_to_undo_a_cluster_that_has_a_node_of_its_own(site: RunningSite) -> None:
    def empty_etcd() -> None:
        for name in "abc":
            shutil.rmtree(site.machines[name].dir / "data/etcd")

    site.init()
    for name in "bc":
        site.join(name)
    site.start("abc")
    site.await_machines("a", 3)
    site.store("a")
    site.kill("abc")
    empty_etcd()
    site.lose("b")
    site.join("b")
    for mark in site.root.glob("*/certs/*.founded"):
        mark.unlink()
    site.start("abc", "etcd", "manager")
    site.start("b", "node")
    wait_until(lambda: site.machines["b"].status().get("nodes"), "a new cluster's node")
    site.start("a", "node")
    assert site.processes["a", "node"].wait(PATIENCE) == 1
    advice = (site.root / "a.node.log").read_text()
    assert "metadata recover" in advice and "erase" not in advice

    site.kill("abc")
    empty_etcd()
    site.lose("b")  # Its pool is of the new cluster.
    site.join("b")
    site.start("abc")
    wait_until(lambda: sum(each["up"] for each in site.machines["a"].status()["managers"]) == 3,
               "the managers")
    site.recover("a")
    site.assert_stored("c")


def test_the_managers_unit_lets_it_note_that_the_cluster_exists() -> None:
    unit = Path(MILLPOND).parent / "packaging" / "millpond-manager.service"
    assert "ReadWritePaths=-/etc/millpond/certs\n" in unit.read_text()


def join_as_released(site: RunningSite, name: str, *options: object) -> None:
    invitation = site.machines["a"].cli("invite", name).stdout
    run(RELEASE, "join", *site.options(name), *options, input=invitation,
        env=site.machines[name].env)


@needs_release
def test_the_last_releases_lone_member_gets_two_more(site: RunningSite) -> None:
    site.use(RELEASE)
    a = site.init_alone()
    for name in "bc":
        join_as_released(site, name, "--address", site.addresses[name], "--lone-etcd")
    site.start("a")
    site.start("bc", "node", "host")
    a.wait_for_member("b", up=True)
    site.store("b")

    site.use(MILLPOND)
    for name, role in list(site.processes):
        site.stop(name, role)
        site.start(name, role)
    site.await_problem("a", "`millpond invite NAME=ADDRESS`")
    for name in "bc":
        own = site.machines[name].settings()["node"]
        site.join(name, "--domain=another", as_member=True)
        assert site.machines[name].settings()["node"] == own
        site.start(name, "etcd", "manager")
    site.await_machines("a", 3)
    a.wait_for_health("ok")
    site.lose("a")
    site.machines["c"].wait_for_member("a", up=False)
    site.assert_stored("c")


@needs_release
def test_a_cluster_leaves_its_operators_etcd_with_a_key_that_0_8_0_derived(
    site: RunningSite
) -> None:
    site.use(RELEASE)
    a = site.init_alone()
    former_key = os.urandom(32).hex()
    derive_master_key(a, former_key)
    shutil.copy(a.config, a.dir / "operator.toml")
    endpoints = f'[cluster]\netcd_endpoints = ["{a.settings()["etcd"]["a"]["address"]}"]\n'
    text = re.sub(r"\[etcd\.a\][^[]*|master_key_file.*\n", "", a.config.read_text())
    a.config.write_text(text.replace("[cluster]\n", endpoints))
    for name in "bc":
        join_as_released(site, name, "--address", site.addresses[name])
    site.start("a", "etcd", config="operator.toml")
    site.start("a", "manager")
    site.start("abc", "node", "host")
    a.wait_for_member("b", up=True)
    site.store("b")
    assert "Leaving your own etcd" in run(MILLPOND, "node", env=a.env, status=1).stderr

    # The steps of docs/etcd.md.
    site.stop("abc", "host")
    a.cli("metadata", "backup", backup := site.root / "metadata.db")
    site.stop("abc", "node")
    site.stop("a", "manager", "etcd")
    shutil.rmtree(a.dir / "data/etcd")
    (a.dir / "certs").rename(a.dir / "former-certs")
    for name in "abc":
        # Only 0.8.0 made a keystore with the master key that the cluster's key gives.
        (site.machines[name].dir / "cluster.key").write_text(former_key)
        site.machines[name].config.unlink()
    site.use(MILLPOND)
    site.init()
    (a.dir / "certs/client.founded").touch()
    for name in "bc":
        site.join(name)
    site.start("abc", "etcd", "manager", "node")
    site.await_problem("a", "etcd lacks the metadata")
    wait_until(lambda: sum(each["up"] for each in a.status()["managers"]) == 3, a.status)
    site.recover("a", "--from", backup)
    for name in "abc":
        run(MILLPOND, "join", "--keys", input=a.cli("invite", name).stdout,
            env=site.machines[name].env)
    site.start("abc", "host")
    site.await_machines("a", 3)
    a.cli("check")
    a.cli("resume-deletion")
    site.assert_stored("c")
    site.await_problem("a", "cluster.key")

"""A hypervisor's life: with the cluster's key, with its own credential, and revoked."""

import contextlib
import json
import os
import shutil
from pathlib import Path

import pytest

from cluster import MIB, MILLPOND, Cluster, assert_same, run, wait_until
from test_setup import Site

ROLES = {"a": ["manager", "node", "host"], "b": ["manager", "node"],
         "c": ["manager", "node", "host"], "d": ["host"]}


class RunningSite(Site):
    """The machine d is only a host. With `is_old` it has joined as under 0.8.4."""

    def __init__(self, root: Path, cleanup: contextlib.ExitStack, is_old: bool = False) -> None:
        super().__init__(root)
        self.addresses["d"] = self.addresses["d"].replace("127.0.0.1", "127.0.0.4")
        self.a, self.d = self.machines["a"], self.machines["d"]
        self.init()
        self.join("b", "--no-host")
        self.join("c")
        invitation = json.loads(self.a.cli("invite", "d").stdout)
        if is_old:
            del invitation["secrets"]["credential"]
        run(MILLPOND, "join", "--no-node", "--address", self.addresses["d"], *self.options("d"),
            input=json.dumps(invitation), env=self.d.env)
        for name in "abc":
            cleanup.enter_context(self.running(name, "etcd"))
        self.processes = {name: cleanup.enter_context(contextlib.ExitStack()) for name in ROLES}
        for name in ROLES:
            self.restart(name)
        self.a.wait_for_health("ok")

    def restart(self, name: str) -> None:
        self.processes[name].close()
        for role in ROLES[name]:
            self.processes[name].enter_context(self.running(name, role))

    def pass_keys(self, name: str, *options: str) -> None:
        invitation = self.a.cli("invite", name, *options).stdout
        run(MILLPOND, "join", "--keys", input=invitation, env=self.machines[name].env)

    def warns(self) -> bool:
        return any("key is on host d" in each["what"] for each in self.a.status()["problems"])

    def uri_on(self, host: str) -> str:
        words = ["disk", "attach", "disk", "--host", host]
        return str(wait_until(lambda: self.a.cli(*words, status=None).stdout.strip(), words))

    def move_about(self) -> None:
        """Writes on the hypervisor, and reads on the other hosts."""
        file = self.a.dir / "contents"
        data = os.urandom(MIB)
        file.write_bytes(data)
        run("nbdcopy", file, self.uri_on("d"))
        for host in "ac":
            file.unlink()
            run("nbdcopy", self.uri_on(host), file)
            assert_same(file.read_bytes(), data)


def test_a_machine_that_is_only_a_host_reaches_only_its_own_disks(tmp_path: Path) -> None:
    with contextlib.ExitStack() as cleanup:
        site = RunningSite(tmp_path, cleanup)
        a, d = site.a, site.d
        key = (a.dir / "cluster.key").read_bytes().strip()
        assert not any(key in file.read_bytes() for file in d.dir.iterdir() if file.is_file())
        a.create("disk", "1M")
        site.move_about()
        assert "has only its own credential" in d.refused("disk", "rm", "disk")
        assert not site.warns()


@pytest.mark.parametrize("earlier", [["add"], ["add", "use"]], ids=" ".join)
@pytest.mark.parametrize("is_reinstalled", [False, True])
def test_a_change_of_key_after_an_unfinished_one_keeps_no_known_key(
    tmp_path: Path, earlier: list[str], is_reinstalled: bool
) -> None:
    site = Site(tmp_path)
    site.init()
    a = site.machines["a"]
    for step in earlier:
        a.cli("cluster-key", step)
    stolen = (a.dir / "cluster.key").read_text().split()
    if is_reinstalled:
        (a.dir / "cluster.key.changing").unlink()
    for step in ("add", "use", "drop"):
        a.cli("cluster-key", step)
    [kept] = (a.dir / "cluster.key").read_text().split()
    assert kept not in stolen


def test_a_host_gives_up_the_key_which_is_then_changed_and_is_revoked(tmp_path: Path) -> None:
    with contextlib.ExitStack() as cleanup:
        site = RunningSite(tmp_path, cleanup, is_old=True)
        a, d = site.a, site.d
        wait_until(site.warns, "the warning")
        assert "has the cluster's key" in a.refused("host", "revoke", "d")
        assert "runs more than a host" in a.refused("invite", "c", "--host-only")
        keyless = json.loads(a.cli("invite", "c").stdout)
        del keyless["secrets"]["cluster_key"]
        assert "runs more than a host" in run(MILLPOND, "join", "--keys", input=json.dumps(keyless),
                                              env=site.machines["c"].env, status=1).stderr
        before = Cluster(tmp_path / "before")
        before.dir.mkdir()
        for name in ("millpond.toml", "cluster.key"):
            shutil.copy(d.dir / name, before.dir)

        (tmp_path / "image").write_bytes(os.urandom(MIB))
        a.cli("disk", "import", "image", tmp_path / "image")
        a.cli("snapshot", "create", "image@v1")
        a.cli("disk", "detach", "image")
        snapshot = a.cli("disk", "attach", "image@v1", "--host", "d").stdout.strip()
        site.pass_keys("d", "--host-only")
        assert not (d.dir / "cluster.key").exists()
        site.restart("d")
        wait_until(lambda: not site.warns(), "the end of the warning")
        run("qemu-img", "compare", snapshot, tmp_path / "image")
        a.create("disk", "1M")
        for command in (["disk", "rm", "disk"], ["disk", "ls"]):
            refusal = d.refused(*command)
            assert "has only its own credential" in refusal and "0x" not in refusal
        before.cli("disk", "ls")

        assert "cluster-key add" in a.refused("cluster-key", "use")
        for step in ("add", "use", "drop"):
            for _ in range(2):
                a.cli("cluster-key", step)
            site.restart("a")
            for name in "bc":
                site.pass_keys(name)
                site.restart(name)
            site.move_about()
            site.pass_keys("d")
            assert not (d.dir / "cluster.key").exists()
            site.restart("d")
        site.move_about()
        assert "same key" in before.refused("disk", "ls")

        a.cli("host", "revoke", "d")
        site.processes["d"].close()
        wait_until(lambda: "has been revoked" in str(a.status()["problems"]), "the cause")
        assert "revoked" in d.refused("host")
        shutil.rmtree(d.dir)
        invitation = a.cli("invite", "d", "--host-only").stdout
        assert (a.dir / "cluster.key").read_text().strip() not in invitation
        options = ["--address", site.addresses["d"], *site.options("d")]
        run(MILLPOND, "join", *options, input=invitation, env=d.env)
        site.restart("d")
        site.move_about()

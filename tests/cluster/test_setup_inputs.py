"""Places where data would not last, and configurations that no person wrote."""

import os
import ssl
import tempfile
import tomllib
from pathlib import Path
from typing import Any, Iterator

import pytest

from cluster import MILLPOND, run
from test_setup import Site

# With no folder of its own, nothing can be written even if `init` goes ahead.
SYSTEM_FILE = "/proc/millpond/millpond.toml"


@pytest.fixture
def in_memory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


def refusal(*words: object, **options: object) -> str:
    return run(MILLPOND, "--config", SYSTEM_FILE, *words, status=1, **options).stderr


@pytest.mark.parametrize("option", ["--data", "--log", "--pool"])
@pytest.mark.parametrize(
    "place, cause",
    [
        ("/var/tmp/pond", "lost at a restart"),
        ("/srv/../tmp", "lost at a restart"),
        ("/dev/shm/pond", "in memory"),
        ("/home/ann/pond", "do not see"),
        ("/root/pond", "do not see"),
        ("/usr/local/pond", "may not write"),
        ("/etc/millpond/data", "may not write"),
    ],
)
def test_init_refuses_a_place_that_the_units_cannot_keep(
    option: str, place: str, cause: str
) -> None:
    assert cause in refusal("init", "a=127.0.0.1", option, place)


@pytest.mark.parametrize("option", ["--pool", "--log", "--drives"])
def test_init_takes_no_size_for_a_path(option: str) -> None:
    assert "looks like a size" in refusal("init", "a=127.0.0.1", option, "2T")


@pytest.mark.skipif(os.geteuid() != 0, reason="loop devices need root")
@pytest.mark.parametrize("option", ["--drives", "--pool"])
def test_init_keeps_a_pool_within_the_largest_file(tmp_path: Path, option: str) -> None:
    """With blocks of 1 KiB and no extents that is 16 GiB, where it is usually 16 TiB."""
    image, drive, config = tmp_path / "ext4", tmp_path / "drive", tmp_path / "etc" / "pond.toml"
    drive.mkdir()
    run("truncate", "-s", "40G", image)
    lean = ["-N", "1000", "-O", "^extent,^64bit,^has_journal,^resize_inode,sparse_super2"]
    run("mkfs.ext4", "-q", "-b", "1024", *lean, image)
    mounted = ["unshare", "-m", "sh", "-c", f'mount -o loop,noinit_itable {image} {drive} && "$@"']
    if run(*mounted, "sh", "true", status=None).returncode != 0:
        pytest.skip("loop devices cannot be mounted")
    init = [*mounted, "sh", MILLPOND, "--config", config, "init", "a=127.0.0.1", "--no-host"]
    init += ["--data", tmp_path / "data", option, drive]
    assert "can hold only 16G" in run(*init, "--pool-size", "20G", status=1).stderr
    assert "stays unused" in run(*init).stderr
    node = tomllib.loads(config.read_text())["node"]["a"]
    assert node.get("drive", {"1": node})["1"]["pool_size"] == "16G"


def test_a_socket_that_guests_would_not_find() -> None:
    assert "do not see" in refusal("init", "a=127.0.0.1", "--socket", "/tmp/nbd.sock")


def test_a_place_that_lasts_is_not_refused() -> None:
    assert "/proc/millpond" in refusal("init", "a=127.0.0.1", "--data", "/var/tmpfiles/pond")


def test_join_follows_links_and_relative_paths(tmp_path: Path, in_memory: Path) -> None:
    site = Site(tmp_path)
    site.init()
    invitation = site.machines["a"].cli("invite", "b").stdout
    assert "in memory" in refusal("join", "--data", "pond", input=invitation, cwd=in_memory)
    with (in_memory / "file").open("w") as file:
        link = f"/proc/{os.getpid()}/fd/{file.fileno()}"
        assert "in memory" in refusal("join", "--pool", link, input=invitation)


@pytest.mark.parametrize("role", ["node", "etcd", "host"])
def test_a_role_keeps_nothing_in_a_private_tmp(role: str, in_memory: Path) -> None:
    """As after an edit of the file. The mount is the one that systemd's PrivateTmp makes."""
    if run("unshare", "-Urm", "true", status=None).returncode != 0:
        pytest.skip("mount namespaces are not allowed")
    site, private = Site(in_memory), in_memory / "systemd-private-1-millpond.service-x" / "tmp"
    site.init()
    config = site.machines["a"].config
    config.write_text(config.read_text().replace(str(config.parent), "/var/tmp/pond"))
    private.mkdir(parents=True)
    script = 'mount --bind "$0" /var/tmp && exec "$@"'
    words = ["unshare", "-Urm", "sh", "-c", script, private, MILLPOND, "--config", config, role]
    assert "systemd removes" in run(*words, status=1).stderr
    assert list(private.iterdir()) == []


@pytest.mark.parametrize("role", ["node", "etcd"])
def test_a_role_keeps_nothing_in_memory(role: str, tmp_path: Path, in_memory: Path) -> None:
    """As after an edit of the file, which is itself in a place that lasts."""
    if run("unshare", "-Urm", "true", status=None).returncode != 0:
        pytest.skip("mount namespaces are not allowed")
    site = Site(tmp_path)
    site.init()
    config = site.machines["a"].config
    config.write_text(config.read_text().replace(str(config.parent / "data"), str(in_memory)))
    script = 'mount --bind "$0" /mnt && exec timeout 20 "$@"'
    words = [config.parent, MILLPOND, "--config", f"/mnt/{config.name}", role]
    assert "is in memory" in run("unshare", "-Urm", "sh", "-c", script, *words, status=1).stderr
    assert not any(path.is_file() for path in in_memory.rglob("*"))


DOTTED = ".".join(["a"] * 100_000)
NESTED = ".".join(["a"] * 100) + " = [\n{"


@pytest.mark.parametrize(
    "line, cause",
    [
        (f'[manager.z]\naddress = "{"a" * 200_000}:1"', "too long"),
        (f'[manager.z]\naddress = "[{":" * 200_000}]:1"', "too long"),
        (f"{DOTTED} = 1", "dotted parts"),
        (f"[{DOTTED}]", "dotted parts"),
        (f"[[{DOTTED}]]", "dotted parts"),
        (f"a = {{{DOTTED} = 1}}", "dotted parts"),
        (NESTED * 127 + "}]" * 127, "unknown key"),
        (NESTED * 5000, "depth"),
        ("a = " + "[" * 200_000, "depth"),
        ('[host.z]\naddress = "a:1"\nsocket = "/run/a\\u0000b"', "control characters"),
        ("#" * 5_000_000, "too long"),
    ],
    ids=lambda value: value[:16],
)
def test_an_absurd_configuration_is_refused(tmp_path: Path, line: str, cause: str) -> None:
    config = tmp_path / "millpond.toml"
    start = '[etcd.a]\naddress = "127.0.0.1:1"\npeer_address = "127.0.0.1:3"\ndir = "etcd"\n'
    start += '[manager.a]\naddress = "127.0.0.1:2"\n'
    config.write_text(start + line + "\n")
    assert cause in run(MILLPOND, "--config", config, "disk", "ls", status=1).stderr


def test_other_absurd_text_is_refused() -> None:
    assert "not an address" in refusal("init", "a=" + "x" * 100_000)
    assert "too long" in run(MILLPOND, "--config", "/dev/zero", "disk", "ls", status=1).stderr
    assert "not an invitation" in refusal("join", input="[" * 1_000_000)
    with open("/dev/zero") as endless:
        assert "too long" in refusal("join", stdin=endless)


@pytest.mark.parametrize("exists", [False, True])
def test_init_hands_over_no_folder_that_was_not_named(tmp_path: Path, exists: bool) -> None:
    site, shared = Site(tmp_path), tmp_path / "shared"
    shared.mkdir()
    places = [shared / "mill-log", shared / "mill-pool"]
    for place in places if exists else []:
        place.touch()
    words = ["init", "a=127.0.0.1", *site.options("a"), "--log", places[0], "--pool", places[1]]
    steps = [line.split() for line in site.machines["a"].cli(*words).stdout.splitlines()]
    given = {Path(step[-1]) for step in steps if step[1:2] in (["install"], ["chown"])}
    assert given == {*places, tmp_path / "a" / "data"}


@pytest.mark.parametrize(
    "key, command",
    [
        ("cluster.key", "invite b"),
        ("certs/member-b.key", "invite b"),
        ("certs/member-a.key", "etcd"),
        ("certs/client.key", "manager"),
    ],
)
def test_a_key_that_others_can_read_is_refused(tmp_path: Path, key: str, command: str) -> None:
    site = Site(tmp_path)
    site.init()
    (tmp_path / "a" / key).chmod(0o644)
    assert f"{key} is open to other users" in site.machines["a"].refused(*command.split())


@pytest.mark.parametrize("again", ["init", "invite"])
def test_a_corrected_address_gets_its_certificate(tmp_path: Path, again: str) -> None:
    site = Site(tmp_path)
    right, a = site.addresses["b"], site.machines["a"]
    site.addresses["b"] = right.replace("127.0.0.1", "127.0.0.9")
    site.init()
    site.addresses["b"] = right
    if again == "init":
        a.config.unlink()
        site.init()
    else:
        a.config.write_text(a.config.read_text().replace("127.0.0.9", "127.0.0.1"))
        a.cli("invite", "b")
    certificate = ssl.PEM_cert_to_DER_cert((tmp_path / "a/certs/member-b.crt").read_text())
    assert b"\x87\4\x7f\0\0\1" in certificate, "it does not list 127.0.0.1"


def test_a_member_refuses_a_certificate_for_another_address(tmp_path: Path) -> None:
    site = Site(tmp_path)
    site.init()
    a = site.machines["a"]
    a.config.write_text(a.config.read_text().replace("127.0.0.1", "127.0.0.9"))
    assert "member-a.crt is not for 127.0.0.9" in a.refused("etcd")


def test_a_name_that_means_loopback_here_is_refused(tmp_path: Path) -> None:
    if run("unshare", "-Urm", "true", status=None).returncode != 0:
        pytest.skip("mount namespaces are not allowed")
    site, hosts = Site(tmp_path), tmp_path / "hosts"
    founders = [f"{name}={name}.example" for name in "abc"]

    def on(name: str, *words: object, **options: Any) -> Any:
        others = [f"192.0.2.{ord(other)} {other}.example\n" for other in "abc" if other != name]
        hosts.write_text("".join([f"127.0.1.1 {name}.example\n", *others]))
        private = ["unshare", "-Urm", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"']
        return run(*private, hosts, MILLPOND, *words, env=site.machines[name].env, **options)

    assert "means 127.0.1.1" in on("a", "init", *founders, *site.options("a"), status=1).stderr
    on("a", "init", "a=127.0.0.1", *founders[1:], *site.options("a"))
    invitation = site.machines["a"].cli("invite", "b").stdout
    said = on("b", "join", *site.options("b"), input=invitation, status=1).stderr
    assert "means 127.0.1.1" in said

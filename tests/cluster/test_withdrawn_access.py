"""Access that an operator has withdrawn, from a token or from a host."""

import json
from typing import Iterator, NamedTuple

import pytest
from api import Api
from cluster import Cluster, wait_until
from conftest import SMALL
from recovery import back_up, lose_all_metadata, start_but_hosts, start_with_new_credentials


class Restored(NamedTuple):
    pond: Cluster
    revoked_token: str
    said: str
    patterns_left: list[str]
    problems: str


@pytest.fixture(scope="module")
def restored(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Restored]:
    folder = tmp_path_factory.mktemp("withdrawn")
    pond = Cluster(folder / "pond")
    try:
        pond.up(**{**SMALL, "hosts": 5})
        operator = Api.operator(pond)
        for number in range(130):  # more than one commit can erase
            operator.post("tokens", name=f"t{number}", role="reader")
        pond.cli("host", "allow", "host0", "*")
        back_up(pond, folder / "backup")
        pond.cli("token", "rm", "operator", "--all-tenants")
        pond.cli("host", "allow", "host0", "*", "--remove")
        pond.cli("host", "revoke", "host1")
        lose_all_metadata(pond)
        start_but_hosts(pond)
        said = pond.cli("metadata", "recover", "--from", folder / "backup").stderr
        left = patterns(pond, "host0")
        pond.cli("dev", "start", pond.dir, "host1", status=None)
        wait_until(lambda: not pond.processes()["host1"]["pid"], "the revoked host's end")
        problems = str(pond.status()["problems"])
        start_with_new_credentials(pond)
        yield Restored(pond, operator.token, said, left, problems)
    finally:
        pond.destroy()


def patterns(pond: Cluster, host: str) -> list[str]:
    return pond.cli("host", "allow", host).stdout.split()


def test_a_restore_ends_every_token_and_says_so(restored: Restored) -> None:
    pond = restored.pond
    assert pond.json("token", "ls") == []
    assert Api(pond, restored.revoked_token).refused("GET", "disks").code == "unauthenticated"
    assert "every API token" in restored.said
    new = Api.operator(pond)
    pond.kill("manager0")
    pond.start("manager0")
    assert len(pond.json("token", "ls")) == 1
    assert new.names("disks") == []


def test_a_restore_brings_back_no_pattern(restored: Restored) -> None:
    assert restored.patterns_left == []


def test_a_restore_brings_back_no_credential(restored: Restored) -> None:
    assert "host1 cannot come back" in restored.problems


@pytest.mark.parametrize("command, host", [("revoke", "host2"), ("remove", "host3")])
def test_patterns_end_with_their_host(restored: Restored, command: str, host: str) -> None:
    pond = restored.pond
    pond.cli("host", "allow", host, "*")
    assert patterns(pond, host) == ["*"]
    pond.kill(host)
    pond.wait_for_member(host, up=False)
    pond.cli("host", command, host)
    assert patterns(pond, host) == []


def test_status_tells_a_revoked_host_from_one_that_is_down(restored: Restored) -> None:
    pond = restored.pond
    pond.kill("host4")
    pond.wait_for_member("host4", up=False)
    pond.cli("host", "revoke", "host4")
    (problem,) = (each for each in pond.status()["problems"] if "host4" in each["what"])
    assert problem["what"] == "host host4 cannot come back"
    assert "start" not in json.dumps(problem)


def test_the_audit_log_names_the_command_and_the_host(restored: Restored) -> None:
    pond = restored.pond
    pond.cli("host", "allow", "invited", "lab-*")
    pond.cli("host", "revoke", "invited", "--force")
    wait_until(lambda: "force: true" in pond.cli("audit").stdout, "the entry")
    log = pond.cli("audit").stdout
    assert '  host allow  host/invited  name: "invited" patterns: "lab-*"\n' in log
    assert '  host revoke  host/invited  name: "invited" force: true\n' in log

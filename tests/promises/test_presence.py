"""The checker finds listings that were wrong about who is up."""

import json

import pytest

from .findings import Promise
from .presence import FRESH, GRACE
from .record import (AWAY, DONE, DRAINED, EMPTIED, NO_SOCKET, REFUSED, UNKNOWN, UNREADABLE, Command,
                     Fault)
from .story import Story, both

NODES = {"node0": True, "node1": True, "node2": True}


def ask(story: Story, at: float, line: str, nodes: dict[str, bool], hosts: dict[str, bool],
        health: str = "degraded", problem: str = "") -> None:
    lists = {role: [{"name": name, "up": up} for name, up in said.items()]
             for role, said in (("nodes", nodes), ("hosts", hosts))}
    status = {"health": health, "problems": [{"what": problem}], **lists}
    answer = status if line == "status" else lists[f"{line.split()[0]}s"]
    story.events.append(Command([*line.split(), "--json"], at, at + 1, DONE, json.dumps(answer)))


def seen_whole(*faults: Fault) -> Story:
    story = Story()
    ask(story, 10, "status", NODES, {"host0": True}, "ok")
    story.events += faults
    return story


@both
@pytest.mark.parametrize("line", ["status", "host ls"])
@pytest.mark.parametrize("hosts", [{}, {"host0": False}])
def test_running_host_is_missed_by_a_new_manager(planted: bool, line: str,
                                                 hosts: dict[str, bool]) -> None:
    story = seen_whole(Fault("power loss", ["manager0", "etcd0"], 90, 99),
                       Fault(AWAY, ["manager0", "host1" if planted else "host0"], 90, 99))
    ask(story, 100, line, NODES, hosts)
    story.expect(Promise.PRESENCE, planted)


@both
def test_node_stays_down_after_it_is_back(planted: bool) -> None:
    story = seen_whole(Fault(AWAY, ["node0"], 90, 100))
    story.events.append(Command("disk ls a".split(), 200, 201, DONE))
    ask(story, 100 + GRACE + (0.1 if planted else -0.1), "node ls", NODES | {"node0": False}, {})
    story.expect(Promise.PRESENCE, planted)


@both
def test_node_that_is_back_waits_for_no_etcd(planted: bool) -> None:
    story = seen_whole(Fault(AWAY, ["node0"], 90, 100),
                       Fault("kill", ["etcd0"], 110 if planted else 90, 120))
    ask(story, 115, "node ls", NODES | {"node0": False}, {})
    story.expect(Promise.PRESENCE, planted)


@both
def test_node_stays_down_after_the_metadata_is_recovered(planted: bool) -> None:
    story = seen_whole(Fault(AWAY, ["node0"], 90, 100),
                       Fault(EMPTIED, ["etcd0"], 90, 101 if planted else 140))
    ask(story, 130, "node ls", NODES | {"node0": False}, {})
    story.expect(Promise.PRESENCE, planted)


@both
@pytest.mark.parametrize("flaw", ["not wiped", "wiped before", "own errors", "late", "left out"])
def test_blank_node_waits_for_no_partner(planted: bool, flaw: str) -> None:
    flaw *= planted
    at = 70 if flaw == "wiped before" else 91
    story = seen_whole(Fault(AWAY, ["node0"], 69, 100),
                       Fault("wipe", ["node2" if flaw == "not wiped" else "node0"], at, at + 1),
                       Fault(UNREADABLE, ["node0" if flaw == "own errors" else "node1"], 90, 110))
    story.events.append(Command("disk ls a".split(), 200, 201, DONE))
    own = {} if flaw == "left out" else {"node0": False}
    ask(story, 110 + GRACE + (0.1 if flaw == "late" else -0.1), "node ls",
        {"node1": True, "node2": True, **own}, {})
    story.expect(Promise.PRESENCE, planted)


@both
@pytest.mark.parametrize("kind", ["kill", "freeze"])
def test_stopped_host_is_called_up(planted: bool, kind: str) -> None:
    story = seen_whole(Fault(kind, ["host0"], 100 - FRESH - (0.1 if planted else -0.1), 120))
    ask(story, 100, "host ls", {}, {"host0": True})
    story.expect(Promise.PRESENCE, planted)


@both
@pytest.mark.parametrize("flaw", ["short cut", "later cut", "lasting cut", "cut new", "no cut",
                                  "restart", "power loss", "again", "first start", "slow start",
                                  "added"])
def test_late_heartbeat_has_no_cut_to_explain_it(planted: bool, flaw: str) -> None:
    flaw *= planted
    cuts = {"short cut": (92, 94), "later cut": (97, 99), "lasting cut": (70, 110)}
    others = {"cut new": Fault("cut new", ["host0", "from", "manager0"], 70.1, 89.9),
              "no cut": Fault("freeze", ["host0"], 70.1, 89.9),
              "added": Fault("add node", ["host0"], 89, 91),
              "restart": Fault("kill", ["host0"], 91, 92)}
    story = seen_whole(Fault(AWAY, ["host0"], *cuts.get(flaw, (70, 90))),
                       Fault("power loss" if flaw == "power loss" else "kill", ["host0"], 95, 120),
                       Fault(AWAY, ["host0"], 94.9, 120.1))
    story.events += [others[flaw]] if flaw in others else []
    story.events += [Fault(AWAY, ["host0"], 0, 70 if flaw == "slow start" else 1)] * (
        flaw != "first start")
    for at in (100, 103 if flaw == "again" else 101):
        ask(story, at, "host ls", {}, {"host0": True})
    story.expect(Promise.PRESENCE, planted)


@both
def test_health_is_ok_with_no_node_to_spare(planted: bool) -> None:
    story = seen_whole(Fault("kill", ["node0"], 90, 120), Fault(AWAY, ["node0"], 90, 120),
                       Fault(AWAY, ["node0"], 60, 89), Fault(AWAY, ["node0"], 0, 1))
    ask(story, 100, "status", NODES | {"node0": False}, {"host0": True},
        "ok" if planted else "degraded")
    story.expect(Promise.PRESENCE, planted)


@both
@pytest.mark.parametrize("flaw", ["no outage", "not said"])
def test_status_knows_nobody(planted: bool, flaw: str) -> None:
    flaw *= planted
    story = seen_whole(Fault("kill", ["etcd0"], 50, 85))
    if flaw == "no outage":
        story.events.append(Command("disk ls a".split(), 90, 91, DONE))
    ask(story, 100, "status", {}, {}, "unavailable", "" if flaw == "not said" else UNKNOWN)
    story.expect(Promise.PRESENCE, planted)


@both
def test_export_finds_no_host(planted: bool) -> None:
    story = seen_whole(Fault(AWAY, ["host0"], 50, 60 if planted else 120))
    story.events.append(Command("disk export a@s f".split(), 100, 101, REFUSED, NO_SOCKET))
    story.expect(Promise.PRESENCE, planted)


@both
def test_health_is_ok_with_every_host_down(planted: bool) -> None:
    story = seen_whole(Fault(AWAY, ["host0"], 90, 110))
    ask(story, 100, "status", NODES, {"host0": False}, "ok" if planted else "unavailable")
    story.expect(Promise.PRESENCE, planted)


@both
def test_running_node_is_left_out(planted: bool) -> None:
    story = seen_whole(Fault(DRAINED, ["node1" if planted else "node0"], 99, 100.5))
    ask(story, 100, "node ls", {"node1": True, "node2": True}, {})
    story.expect(Promise.PRESENCE, planted)

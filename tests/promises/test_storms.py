"""The checker finds storms that failed, or left disks, with no outage to explain it."""

import json

import pytest

from .findings import Promise
from .record import (AWAY, DONE, NO_ETCD, NO_HOST, NO_MANAGER, NO_SPACE, NO_STORE, Command, Fault,
                     Storm)
from .story import Story, both

EVERYONE = "etcd0 etcd1 etcd2 manager0 manager1 host0 host1 host2 node0"
MANAGERS = ["manager0", "manager1"]
REMAIN = [f"storm: disks remain: {NO_MANAGER}"]


def failed(failure: str, *faults: Fault) -> tuple[Story, Storm]:
    """The storm gives up at 130, and has removed its disks at 160."""
    story = Story()
    storm = Storm(1, 100, 160, ["host0", "host1"], stopped=130, failures=[failure])
    story.events += [storm, Fault("kill all", EVERYONE.split(), 50, 51), *faults]
    if NO_SPACE in failure:
        story.status(110, 0.9)
    return story, storm


def lapsed(error: str, fault: Fault) -> Story:
    """The storm boots from 101 to 130, and one of its commands runs from 110 to 112."""
    story, storm = failed("", fault)
    storm.booted, storm.failures, storm.lapses = 101, [], [(110, 112, error)]
    return story


def list_left(story: Story, *storms: tuple[str, int], prefix: str = "storm-") -> None:
    disks = [{"name": f"{name}-0-image0", "created": made} for name, made in storms]
    story.events.append(
        Command(["disk", "ls", prefix, "--json"], 200, 201, DONE, json.dumps(disks)))


@both
def test_storm_reads_a_wrong_byte(planted: bool) -> None:
    story = Story()
    story.events.append(Storm(1, 0, wrong=["b: the sector at byte 0 holds zeros"] * planted))
    story.expect(Promise.STORM, planted)


@both
def test_storm_that_is_cut_short_has_read_a_wrong_byte(planted: bool) -> None:
    story, storm = failed(NO_SPACE)
    storm.remarks = ["storm: wrong bytes, first in b"] * planted
    story.expect(Promise.STORM, planted)


@both
@pytest.mark.parametrize("failure", ["a request to b failed: Input/output error", "it hung"])
def test_storm_fails(planted: bool, failure: str) -> None:
    story, _ = failed(failure if planted else f"a request to b failed: {NO_SPACE}",
                      Fault("kill all", EVERYONE.split(), 120, 140))
    story.expect(Promise.STORM, planted)


@both
@pytest.mark.parametrize("words, targets, lately", [(NO_HOST, "host0 host1", 120),
                                                    (NO_MANAGER, "manager0 manager1", 105),
                                                    (NO_ETCD, "etcd0 etcd1", 105)])
@pytest.mark.parametrize("flaw", ["booted", "other role", "earlier", "later"])
def test_storm_gives_up_with_no_excuse(planted: bool, words: str, targets: str, lately: float,
                                       flaw: str) -> None:
    flaw *= planted
    start, end = {"earlier": (90, lately), "later": (131, 150)}.get(flaw, (90, 129))
    story, storm = failed(
        words, Fault("kill", ["node0"] if flaw == "other role" else targets.split(), start, end))
    storm.booted = 101 * (flaw == "booted")
    story.expect(Promise.STORM, planted)


@both
@pytest.mark.parametrize("words, enough, too_few", [
    (NO_MANAGER, "etcd0 etcd1", "etcd0"),
    (NO_MANAGER, "etcd0, etcd1 from etcd2", "etcd0 from etcd1 etcd2"),
    (NO_MANAGER, "manager0 manager1 from etcd0 etcd1 etcd2", "manager0 manager1 from etcd0"),
    (NO_MANAGER, "manager1, etcd0 etcd1 etcd2 from manager0", "etcd0 etcd1 etcd2 from manager0"),
    (NO_MANAGER, "etcd0 etcd1 from etcd2, etcd0", "etcd0 etcd1 from etcd2"),
    (NO_HOST, "host0 host1", "host0 host2"),
    (NO_HOST, "host0 host1", "manager0 manager1 etcd0 etcd1 etcd2"),
    (NO_HOST, "manager0 manager1 from host0 host1", "host0 host1 host2 from manager0"),
    (NO_HOST, "manager1, host0 host1 from manager0", "host0 host1 from host0 host1"),
    (NO_HOST, "host0, host1 from manager0 manager1", "node0 from host0 host1 manager0")])
def test_storm_blames_a_small_fault(planted: bool, words: str, enough: str, too_few: str) -> None:
    story, _ = failed(words, *(Fault("cut" if "from" in targets else "freeze", targets.split(), 90,
                                     135)
                               for targets in (too_few if planted else enough).split(",")))
    story.expect(Promise.STORM, planted)


@both
@pytest.mark.parametrize("flaw", ["other error", "earlier", "later"])
@pytest.mark.parametrize("what", ["clone", "snapshot b@storm"])
def test_storms_command_fails_with_no_excuse(planted: bool, flaw: str, what: str) -> None:
    flaw *= planted
    start, end = {"earlier": (100, 105), "later": (113, 125)}.get(flaw, (100, 115))
    story = lapsed(f"{what}: {'exists' if flaw == 'other error' else NO_MANAGER}",
                   Fault("kill", MANAGERS, start, end))
    story.expect(Promise.STORM, planted)


@both
@pytest.mark.parametrize("flaw", ["served", "long ago", "only managers"])
def test_storms_command_blames_etcds_recovery(planted: bool, flaw: str) -> None:
    flaw *= planted
    story = lapsed(f"clone: {NO_MANAGER}",
                   Fault("kill", MANAGERS if flaw == "only managers" else ["etcd0", "etcd1"], 60,
                         87 if flaw == "long ago" else 100))
    story.events.append(
        Command("snapshot create a@s".split(), 105, 106 if flaw == "served" else 115, DONE))
    story.expect(Promise.STORM, planted)


@both
@pytest.mark.parametrize("flaw", ["other host", "other time", "one manager", "one host"])
def test_storms_snapshot_blames_a_host(planted: bool, flaw: str) -> None:
    flaw *= planted
    cut = [*MANAGERS[flaw == "one manager" :], "from", *["host0", "host1"][flaw == "one host" :]]
    story = lapsed(f"snapshot b@storm: host host{1 + (flaw == 'other host')} is down; start",
                   Fault("cut out", cut, 100, 104 if flaw == "other time" else 115))
    story.expect(Promise.STORM, planted)


@both
@pytest.mark.parametrize("flaw", ["other time", "one manager", "one host"])
def test_storms_snapshot_finds_no_host(planted: bool, flaw: str) -> None:
    flaw *= planted
    cut = [*MANAGERS[flaw == "one manager" :], "from", *["host0", "host1"][flaw == "one host" :]]
    story = lapsed(f"snapshot b@storm: {NO_HOST}; start one",
                   Fault("cut out", cut, 100, 104 if flaw == "other time" else 115))
    story.expect(Promise.STORM, planted)


@both
@pytest.mark.parametrize("named", [False, True])
def test_one_storms_outage_excuses_anothers_disks(planted: bool, named: bool) -> None:
    story = Story()
    list_left(story, ("storm-1f", 101) if planted else ("storm-2e", 111))
    story.events += [Storm(1, 100, 110, name="storm-1f" * named, stopped=108, remarks=REMAIN),
                     Storm(1, 110, 120, name="storm-2e" * named, stopped=118, remarks=REMAIN),
                     Fault("kill", MANAGERS, 115, 125)]
    story.expect(Promise.SPACE, planted)


@both
@pytest.mark.parametrize("flaw", ["silent", "served", "booted", "long ago", "only managers"])
def test_storm_leaves_its_disks_when_etcd_is_back(planted: bool, flaw: str) -> None:
    story, flaw = Story(), flaw * planted
    list_left(story, ("storm-1f", 101))
    story.events += [
        Storm(1, 100, 150, name="storm-1f", booted=145 if flaw == "booted" else 102,
              remarks=REMAIN * (flaw != "silent")),
        Fault("kill", MANAGERS if flaw == "only managers" else ["etcd0"], 105,
              120 if flaw == "long ago" else 142),
        Command("snapshot create a@s".split(), 145, 146 if flaw == "served" else 149, DONE)]
    story.expect(Promise.SPACE, planted)


@both
@pytest.mark.parametrize("words", [NO_ETCD, NO_STORE])
def test_storm_blames_etcd_for_its_disks(planted: bool, words: str) -> None:
    story = Story()
    list_left(story, ("storm-1f", 101), prefix="storm-1f")
    story.events += [Storm(1, 100, 120, name="storm-1f", remarks=[f"millpond: {words}"]),
                     Fault("kill", MANAGERS if planted else ["etcd0"], 115, 125)]
    story.expect(Promise.SPACE, planted)


@both
def test_one_storm_excuses_the_disks_of_two(planted: bool) -> None:
    story = Story()
    list_left(story, ("storm-1f", 101), *[("storm-2e", 101)] * planted)
    story.events += [Storm(1, 100, 110, stopped=108, remarks=REMAIN),
                     Storm(1, 100, 120, stopped=118, remarks=REMAIN),
                     Fault("kill", MANAGERS, 115, 125)]
    story.expect(Promise.SPACE, planted)


@both
@pytest.mark.parametrize("words, enough, too_little", [
    (NO_ETCD, Fault("kill", ["etcd0", "etcd1"], 120, 135), Fault("kill", MANAGERS, 120, 135)),
    (NO_HOST, *(Fault(kind, [*MANAGERS, "from", "host0", "host1"], 120, 135)
                for kind in ("cut", "cut new")))])
def test_storm_blames_another_fault(planted: bool, words: str, enough: Fault,
                                    too_little: Fault) -> None:
    story, _ = failed(words, too_little if planted else enough)
    story.expect(Promise.STORM, planted)


@both
def test_storm_blames_members_that_are_slow_to_stop(planted: bool) -> None:
    story, _ = failed(NO_ETCD, Fault("stop", ["etcd0", "etcd1"], 135, 140),
                      Fault(AWAY, ["etcd0"], 131 if planted else 129, 141))
    story.expect(Promise.STORM, planted)

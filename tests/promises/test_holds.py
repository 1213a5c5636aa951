"""The checker finds a disk that stays in use when its client has gone."""

import json

import pytest

from .findings import Promise
from .holds import LETTING_GO
from .record import HOLD, IN_USE, REFUSED, SLOW, Fault
from .story import Story, both


def vanished() -> Story:
    story = Story()
    story.vm.end, story.vm.vanished = story.now(), True
    return story


def refuse(story: Story, after: float, host: str = "host0",
           line: str = "disk attach a --host host1") -> None:
    refusal = story.command(line, REFUSED, f"disk a is {IN_USE} on {host}")
    refusal.start = refusal.end = story.vm.end + after


@both
def test_vanished_client_holds_its_disk(planted: bool) -> None:
    story = vanished()
    refuse(story, HOLD + (1 if planted else -1))
    story.expect(Promise.VANISHED, planted)


@both
def test_vanished_client_keeps_its_disk_after_a_restart(planted: bool) -> None:
    story = vanished()
    killed = story.vm.end + HOLD + (1 if planted else -1)
    story.events.append(Fault("kill", ["host0"], killed, killed + 1))
    refuse(story, HOLD + 10)
    story.expect(Promise.VANISHED, planted)


@both
@pytest.mark.parametrize("kind", ["freeze", "cut", "flip cache live", SLOW])
def test_other_faults_excuse_it_only_if_the_disk_moved(planted: bool, kind: str) -> None:
    story = vanished()
    story.events.append(Fault(kind, ["host0"], story.vm.end, story.vm.end + 5))
    story.command("disk info a --json", output=json.dumps(
        {"name": "a", "size": 4096, "limits": {"weight": 1, "iops": None},
         "owner": "host0" if planted else "host2"}))
    refuse(story, HOLD + 10)
    story.expect(Promise.VANISHED, planted)


@both
@pytest.mark.parametrize("how", ["closed", "forced", "elsewhere"])
def test_client_that_was_cut_off_keeps_its_disk(planted: bool, how: str) -> None:
    story, how = Story(), how if planted else ""
    story.vm.end, story.vm.dropped = story.now(), how != "closed"
    if how == "forced":
        story.command("disk detach a --force")
    refuse(story, HOLD + 10, "host2" if how == "elsewhere" else "host0")
    story.expect(Promise.VANISHED, planted)


@both
@pytest.mark.parametrize("line", ["disk rm a", "disk detach a", "disk attach a --host host1"])
def test_client_that_closed_lets_go_at_once(planted: bool, line: str) -> None:
    story = Story()
    story.vm.end = story.now()
    refuse(story, LETTING_GO + (1 if planted else -1), line=line)
    story.expect(Promise.VANISHED, planted)


@both
def test_host_may_stop_before_it_has_recorded_a_close(planted: bool) -> None:
    story = Story()
    story.vm.end = story.now()
    killed = story.vm.end + LETTING_GO + (1 if planted else -1)
    story.events.append(Fault("kill", ["host0"], killed, killed + 1))
    refuse(story, HOLD + 10, line="disk rm a")
    story.expect(Promise.VANISHED, planted)


@both
def test_client_that_came_back_and_closed_lets_go(planted: bool) -> None:
    story = Story()
    story.vm.end, story.vm.dropped = story.now(), True
    back = story.open("a", "host0")
    back.start += LETTING_GO
    back.opened, back.end, back.dropped = back.start + 1, back.start + 2, not planted
    refuse(story, HOLD + 10)
    story.expect(Promise.VANISHED, planted)


@both
def test_token_lets_go_by_a_goodbye(planted: bool) -> None:
    story = Story()
    story.vm.end, story.vm.token, story.vm.let_go = story.now(), "t", planted
    refuse(story, LETTING_GO + 1)
    story.expect(Promise.VANISHED, planted)


@both
def test_forced_attach_spares_only_the_client_that_runs_it(planted: bool) -> None:
    story = Story()
    story.vm.end, story.vm.dropped, story.vm.token = story.now(), True, "t" * planted
    story.command("disk attach a --host host0 --force")
    refuse(story, HOLD + 10)
    story.expect(Promise.VANISHED, planted)

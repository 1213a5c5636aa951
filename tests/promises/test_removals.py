"""The checker finds a snapshot that is removed under a reader."""

import pytest

from .findings import Promise
from .record import IN_USE, MISSING, REFUSED, UNANSWERED, Connection, Fault
from .stamp import ZERO
from .story import Story, both


def being_read() -> tuple[Story, Connection]:
    story = Story()
    story.command("snapshot create a@s")
    return story, story.open("a@s", "host1")


@both
def test_only_force_removes_it_under_a_reader(planted: bool) -> None:
    story, reader = being_read()
    story.command("snapshot rm a@s" + " --force" * (not planted))
    story.read(reader, ZERO)
    story.expect(Promise.READ, planted)


@both
def test_reader_may_have_been_leaving(planted: bool) -> None:
    story, reader = being_read()
    story.read(reader, ZERO)
    story.command("snapshot rm a@s")
    reader.end, reader.dropped, reader.left = story.now(), True, not planted
    story.expect(Promise.READ, planted)


@both
def test_removal_that_was_not_answered_counts_once_it_shows(planted: bool) -> None:
    story, reader = being_read()
    story.command("snapshot rm a@s", UNANSWERED)
    story.command("snapshot rm a@s", REFUSED, MISSING if planted else IN_USE)
    story.read(reader, ZERO)
    story.expect(Promise.READ, planted)


@both
def test_only_the_silence_of_its_own_host_excuses_it(planted: bool) -> None:
    story, reader = being_read()
    removal = story.command("snapshot rm a@s")
    story.events.append(Fault("freeze", ["host2" if planted else "host1"], 0, removal.end))
    story.read(reader, ZERO)
    story.expect(Promise.READ, planted)


@both
@pytest.mark.parametrize("elsewhere", [False, True])
def test_reader_outlasts_a_restart_until_it_has_returned(planted: bool, elsewhere: bool) -> None:
    story, reader = being_read()
    reader.end, reader.dropped = story.now(), True
    if elsewhere or not planted:
        story.open("a@s", "host2" if planted else "host1").end = story.now()
    story.command("snapshot rm a@s")
    story.expect(Promise.READ, planted)


@both
def test_refused_removal_excuses_no_error(planted: bool) -> None:
    story, reader = being_read()
    story.command("snapshot rm a@s", REFUSED if planted else UNANSWERED, IN_USE * planted)
    story.read(reader).outcome = "EIO"
    story.expect(Promise.NO_ERRORS, planted)

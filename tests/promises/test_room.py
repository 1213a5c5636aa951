"""The checker finds an ENOSPC in a pool that had room."""

from .findings import Promise
from .record import NO_SPACE, Storm
from .story import Story, both


@both
def test_storm_is_refused_with_room(planted: bool) -> None:
    story = Story()
    story.events.append(Storm(1, 100, 160, stopped=130, failures=[f"a request: {NO_SPACE}"]))
    for at, fill in (50, 0.9), (110, 0.2), (129, 0.3 if planted else 0.9), (140, 0.2), (200, 0.9):
        story.status(at, fill)
    story.expect(Promise.STORM, planted)


@both
def test_write_is_refused_with_room(planted: bool) -> None:
    story = Story()
    story.status(story.write(story.vm, 1, "ENOSPC").end + 60, 0.3 if planted else 0.9)
    story.expect(Promise.OVERLOAD, planted)


@both
def test_write_is_refused_long_after_room_was_made(planted: bool) -> None:
    story = Story()
    sent = story.write(story.vm, 1, "ENOSPC").start
    story.status(sent - 20, 0.9)
    story.status(sent - (6 if planted else 4), 0.3)
    story.expect(Promise.OVERLOAD, planted)


@both
def test_one_full_pool_refuses_what_two_others_could_take(planted: bool) -> None:
    story = Story()
    story.status(story.write(story.vm, 1, "ENOSPC").end, 0.9, 0.3, 0.3 if planted else 0.9)
    story.expect(Promise.OVERLOAD, planted)


@both
def test_room_that_is_kept_back_explains_a_refusal_only_if_the_rest_is_full(planted: bool) -> None:
    story = Story()
    fill = 0.4 if planted else 0.6
    story.status(story.write(story.vm, 1, "ENOSPC").end, fill, fill, fill, kept_back=100)
    story.expect(Promise.OVERLOAD, planted)


@both
def test_nothing_shows_that_a_storm_lacked_room(planted: bool) -> None:
    story = Story()
    story.events.append(Storm(1, 100, 160, stopped=130, failures=[f"a request: {NO_SPACE}"]))
    if not planted:
        story.status(129, 0.9)
    story.expect(Promise.STORM, planted)

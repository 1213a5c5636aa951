"""The checker finds a desktop's own write in a host's cache file."""

from .findings import Promise
from .record import Cached
from .stamp import ZERO, payload, stamps_in
from .story import Story, both


@both
def test_a_write_after_the_last_snapshot_is_cached(planted: bool) -> None:
    story = Story()
    story.write(story.vm, 1)
    story.snapshot("a@image", 1)
    story.write(story.vm, 2)
    story.events.append(Cached("host0", stamps_in(bytes(payload(1 + planted, 0, 8)))))
    story.expect(Promise.PRIVATE, planted)


@both
def test_a_snapshot_of_a_clone_is_cached(planted: bool) -> None:
    story = Story()
    story.snapshot("a@image", ZERO)
    story.command("clone a@image b" if planted else "disk create b --size 4096")
    story.write(story.open("b", "host0"), 1)
    story.snapshot("b@own", 1)
    story.events.append(Cached("host0", [1]))
    story.expect(Promise.PRIVATE, planted)

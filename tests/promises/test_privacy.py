"""The checker finds a desktop's own write in a host's cache file."""

from pathlib import Path

from .demands import demand_health
from .dev import DevPond
from .findings import Promise
from .guest import sweep
from .pond import PROGRAM
from .record import DONE, Cached, Recorder, Request, load
from .sightings import CACHE_BYTES, note_packed_caches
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


def test_every_write_in_a_real_cache_file_is_seen(tmp_path: Path) -> None:
    record = tmp_path / "record.jsonl"
    pond = DevPond(PROGRAM, tmp_path / "pond", Recorder(record), marked=False, volatile=False)
    try:
        pond.make(3, f"--hosts 2 --log-size 16M --host-cache {CACHE_BYTES}".split())
        pond.start(pond.names())
        demand_health(pond)
        assert pond.command("disk", "create", "a", "--size", "4M").outcome == DONE
        assert sweep(pond, "a", "host0", "write", lambda: False) == DONE
        assert pond.command("snapshot", "create", "a@image").outcome == DONE
        assert pond.command("image", "warm", "a@image").outcome == DONE
    finally:
        pond.down()
    note_packed_caches(pond)

    events = load(record)
    written = {event.stamp for event in events if isinstance(event, Request)} - {ZERO}
    seen = [written & set(event.stamps) for event in events if isinstance(event, Cached)]
    assert len(written) == 4
    assert seen == [written, written]

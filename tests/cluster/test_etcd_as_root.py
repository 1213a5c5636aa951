"""A member of etcd that an operator starts with sudo, in place of its service."""

import os
import pwd
import tempfile
from pathlib import Path

import pytest

from cluster import run, wait_until
from test_setup import Site


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
def test_a_member_that_root_starts_leaves_every_file_to_its_owner() -> None:
    # pytest's folders are closed to other users.
    with tempfile.TemporaryDirectory() as folder:
        site = Site(Path(folder))
        a = site.machines["a"]
        a.cli("init", f"a={site.addresses['a']}", *site.options("a"))
        (a.dir / "data").mkdir()
        run("chown", "-R", "nobody", folder)
        with site.running("a", "etcd"):
            wait_until((a.dir / "certs/member-a.founded").exists, "its vote")
        assert {path.stat().st_uid for path in a.dir.rglob("*")} == {pwd.getpwnam("nobody").pw_uid}

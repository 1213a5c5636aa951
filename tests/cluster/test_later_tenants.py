"""A site that follows every tenant, while the other makes and removes them."""

from cluster import wait_until
from test_site_restores import SIZE, Pair, new_tenant, pair  # noqa: F401


def test_a_later_tenant_is_followed_or_else_no_promotion_succeeds(pair: Pair) -> None:  # noqa: F811
    first, second = pair.first, pair.second
    new_tenant(pair, "early")
    pair.add("early:db")
    second.cli("backup", "follow", *pair.key)

    new_tenant(pair, "later")
    first.create("later:db", SIZE)
    data = pair.snapshot("later:db@mon")
    wait_until(lambda: "later" in second.cli("tenant", "ls").stdout, "the new tenant")
    pair.wait_for_standbys("later", db="mon")

    second.cli("tenant", "create", "clash")
    new_tenant(pair, "clash")
    pair.add("clash:db")
    assert "a tenant clash" in second.refused("backup", "promote")
    pair.wait_for_standbys("later", db="mon")
    second.cli("tenant", "rm", "clash")

    new_tenant(pair, "last")
    last = pair.add("last:db")
    first.kill_all()
    second.cli("backup", "promote")
    assert (pair.contents("later"), pair.contents("last")) == ({"db": data}, {"db": last})
    assert list(pair.disks("clash")) == ["db"]
    assert "Nothing follows" in second.cli("backup", "promote").stderr

"""Open bugs of restores through the API. Each test ends with what should hold."""

import pytest

from api import Api
from cluster import Cluster
from test_restore import OpenBug, require
from test_restore_faults import BACKED_UP, is_done_soon, point, restart_without_hosts  # noqa: F401


@pytest.mark.xfail(strict=True, raises=OpenBug, reason="known issue 75")
def test_a_disk_is_restored_though_no_manager_has_a_host(
    strict: Cluster, point: str  # noqa: F811
) -> None:
    restart_without_hosts(strict)
    api = Api.operator(strict)
    api.post("restores", point=point, name="again")
    require(is_done_soon(api, "again"), "no host takes the restore")
    assert strict.read("again", 0, len(BACKED_UP)) == BACKED_UP

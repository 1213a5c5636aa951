"""The HTTP API against its description. api.py validates every answer."""

import http.client
import json
import os
import pwd
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterator

import nbd
import pytest
from api import OPERATIONS, SUCCEEDED, Api, Refused, read_answer
from cluster import KIB, MIB, Cluster, wait_until
from conftest import SMALL
from s3 import Bucket, Server


@pytest.fixture(scope="module")
def pond(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    made = Cluster(tmp_path_factory.mktemp("api") / "pond")
    try:
        made.up(**SMALL, managers=2)
        Bucket(Server(made.dir), "never-started").configure(made.config, retry_for="1s")
        made.down()
        made.up()
        yield made
    finally:
        made.destroy()


@pytest.fixture(scope="module")
def operator(pond: Cluster) -> Api:
    return Api.operator(pond)


@pytest.fixture
def api(operator: Api, request: pytest.FixtureRequest) -> Api:
    """The admin of a tenant that is this test's alone."""
    return operator.new_tenant(request.node.name[5:40])


def fields_of(schema: Any) -> list[str]:
    return [name for part in schema.get("allOf", [schema]) for name in part["properties"]]


def test_routes_and_description_match_both_ways(operator: Api) -> None:
    served = {
        (r["method"], r["path"]): (r["role"], r["all_tenants"], sorted(r["takes"]))
        for r in operator.get("/v1")["routes"]
    }
    described = {}
    for route, operation in OPERATIONS.items():
        takes = [p["name"] for p in operation.get("parameters", []) if p["in"] == "query"]
        if "requestBody" in operation:
            takes += fields_of(operation["requestBody"]["content"]["application/json"]["schema"])
        described[route] = (operation["x-role"], "x-all-tenants" in operation, sorted(takes))
    assert served == described
    assert len({each["operationId"] for each in OPERATIONS.values()}) == len(OPERATIONS)


def test_every_route_checks_scope_and_role(operator: Api, api: Api) -> None:
    roles = ["reader", "user", "admin"]
    bearers = {role: api.bearer(role, role) for role in roles}
    nobody = Api(api.cluster, "")
    for (method, pattern), operation in OPERATIONS.items():
        own = re.sub("{.*?}", "x", pattern.replace("{tenant}", api.tenant))
        assert nobody.refused(method, own).code == "unauthenticated"
        for role in roles[: roles.index(operation["x-role"])]:
            assert bearers[role].refused(method, own).code == "forbidden"
        if "x-all-tenants" in operation:
            assert api.refused(method, own).code == "forbidden"
        elif "{tenant}" not in pattern:
            assert (method, pattern) in {("GET", "/v1"), ("GET", "/v1/cluster")}
        for other in ("default", "absent") if "{tenant}" in pattern else ():
            assert api.refused(method, own.replace(api.tenant, other)).code == "forbidden"
        assert method == "GET" or operation["x-role"] != "reader"


def write(api: Api, disk: str, data: bytes) -> None:
    export = api.post(f"disks/{disk}/attach", host="host0", kind="tool")["export"]
    api.cluster.write(export, 0, data)


def read(api: Api, path: str) -> bytes:
    export = api.post(f"disks/{path}/attach", host="host0", kind="tool")["export"]
    return api.cluster.read(export, 0, KIB)


def test_a_tool_has_one_connection_unless_it_asks_for_more(api: Api) -> None:
    api.post("disks", name="d", size=MIB)
    name = api.post("disks/d/attach", host="host0", kind="tool")["export"]
    only = api.cluster.open(name)
    assert not only.can_multi_conn()
    with pytest.raises(nbd.Error):
        api.cluster.open(name)
    only.shutdown()
    name = api.post("disks/d/attach", host="host0", kind="tool", multi_conn=True)["export"]
    one, other = api.cluster.open(name), api.cluster.open(name)
    one.pwrite(b"1" * KIB, 0)
    assert other.pread(KIB, 0) == b"1" * KIB
    assert api.refused("POST", "disks/d/attach", kind="vm", multi_conn=True).code == "invalid"


def test_a_disk_s_life(operator: Api, api: Api) -> None:
    made = api.post("disks", name="d", size=MIB - 1)
    assert (made["name"], made["size"], made["owner"]) == ("d", MIB, None)
    assert api.refused("POST", "disks", name="d", size=MIB).code == "exists"
    write(api, "d", b"a" * KIB)
    assert api.post("disks/d/snapshots", name="s") == api.get("disks/d/snapshots/s")
    write(api, "d", b"b" * KIB)
    assert read(api, "d/snapshots/s") == b"a" * KIB
    assert api.post("clones", snapshot="d@s", name="c") == {"names": ["c"]}
    assert api.get("disks/c")["parent"] == "d@s"
    assert api.get("disks/c/history")["periods"] == []
    assert [s["clones"] for s in api.items("disks/d/snapshots", usage=True)] == [1]

    write(api, "c", b"c" * KIB)
    api.post("disks/c/reset")
    assert read(api, "c") == b"a" * KIB
    api.post("disks/d/rollback", snapshot="s")
    assert read(api, "d") == b"a" * KIB
    api.post("disks/d/resize", size=2 * MIB)
    operator.post(f"/v1/tenants/{api.tenant}/disks/d/limit", iops=500)
    api.post("disks/d/detach")
    api.post("disks/d/rename", name="dd")
    disk = api.get("disks/dd", usage=True)
    assert (disk["id"], disk["size"], disk["limits"]["iops"]) == (made["id"], 2 * MIB, 500)
    assert (disk["snapshots"], disk["used_bytes"]) == (1, 4 * KIB)
    assert api.refused("GET", "disks/d").code == "not_found"

    refusal = api.refused("DELETE", "disks/dd")
    assert (refusal.code, refusal.outcome_unknown) == ("busy", False)
    api.delete("disks/dd/snapshots/s")
    assert api.refused("GET", "disks/dd/snapshots/s").code == "not_found"
    api.delete("disks/dd")
    assert api.names() == ["c"]


def test_a_disk_follows_its_client(api: Api) -> None:
    api.post("disks", name="d", size=MIB)
    source = api.cluster.open(api.post("disks/d/attach", host="host0", kind="relayed")["export"])
    source.pwrite(b"a" * KIB, 0)
    assert api.get("disks/d")["attachments"] == [
        {"host": "host0", "kind": "relayed", "state": "active", "connected": True}
    ]
    assert api.refused("POST", "disks/d/attach", host="host1").code == "busy"
    api.post("disks/d/migrate", host="host1")
    assert api.get("disks/d")["migrating_to"] == "host1"
    api.post("disks/d/cancel-migration")
    assert api.get("disks/d")["migrating_to"] is None
    destination = api.cluster.open(api.post("disks/d/migrate", host="host1")["export"], "host1")
    destination.pwrite(b"b" * KIB, KIB)
    assert destination.pread(2 * KIB, 0) == b"a" * KIB + b"b" * KIB
    assert api.get("disks/d")["owner"] == "host1"
    api.post("disks/d/disconnect")
    assert [each["connected"] for each in api.get("disks/d")["attachments"]] == [False]
    api.post("disks/d/detach", force=True)
    assert api.post("disks/d/attach", kind="libvirt")["export"] == f"{api.tenant}:d"


def make_image(api: Api) -> None:
    api.post("disks", name="golden", size=MIB)
    api.post("disks/golden/snapshots", name="v1")


def test_bulk_calls_labels_and_pages(api: Api) -> None:
    make_image(api)
    names = api.post("clones", snapshot="golden@v1", name="d", count=700, labels={"pool": "a"})[
        "names"
    ]
    assert api.names(limit=99) == [*names, "golden"]
    assert api.names(prefix="d-06", limit=50) == names[599:699]
    assert api.get("disks", prefix="d-", limit=700)["next"] is None
    few = names[::233]
    assert api.post("bulk/label", names=few, set={"pool": "b", "vip": ""})["failed"] == 0
    api.post("disks/d-0001/label", remove=["vip"])
    assert api.names(label="pool=b", limit=3) == few
    assert api.names(label="vip,pool=b") == few[1:]
    assert api.names(label="pool") == names
    assert api.get("disks/d-0001")["labels"] == {"pool": "b"}
    for labels in ({"": "x"}, {"a": "b,c"}, {"a": "x" * KIB}, {f"k{n}": "" for n in range(17)}):
        assert api.refused("POST", "disks", name="x", size=MIB, labels=labels).code == "invalid"

    attached = api.post("bulk/attach", names=[*few, "absent"], host="host0")
    assert (attached["failed"], attached["items"][-1]["error"]["code"]) == (1, "not_found")
    assert [each["name"] for each in attached["items"] if each.get("host") == "host0"] == few
    hosts = [f"host{(n + 1) % 2}" for n in range(len(few))]
    for wrong in ({"hosts": hosts[1:]}, {"hosts": hosts, "host": "host0"}, {"hosts": []}):
        assert api.refused("POST", "bulk/attach", names=few, **wrong).code == "invalid"
    spread = api.post("bulk/attach", names=few, hosts=hosts)["items"]
    assert [each["host"] for each in spread] == hosts
    api.post("bulk/attach", names=few, host="host0")
    snapshots = [f"{name}@s" for name in few]
    api.post("group-snapshots", names=snapshots)
    assert api.post("bulk/migrate", names=few, host="host1")["items"][0]["host"] == "host1"
    assert api.post("bulk/remove-snapshots", names=snapshots)["failed"] == 0
    for action in ("cancel-migration", "disconnect", "reset", "detach", "remove"):
        assert api.post(f"bulk/{action}", names=few)["failed"] == 0
    assert api.names(label="pool=b") == []


def test_snapshots_of_each_disk_stay_within_the_tenant(operator: Api, api: Api) -> None:
    operator.post("disks", name="spared", size=MIB)
    make_image(api)
    api.post("clones", snapshot="golden@v1", name="d", count=2)
    taken = api.post("bulk/snapshot-each", snapshot="s", all=True)["items"]
    assert [each["name"] for each in taken] == ["d-0001@s", "d-0002@s", "golden@s"]
    assert operator.names("disks/spared/snapshots") == []
    assert api.refused("POST", "bulk/remove-from-each", snapshot="s", names=[]).code == "invalid"
    assert len(api.post("bulk/remove-from-each", snapshot="s", prefix="d-")["items"]) == 2
    assert set(api.names("disks/golden/snapshots", limit=1)) == {"v1", "s"}


def test_snapshots_of_one_second_are_listed_oldest_first(api: Api) -> None:
    api.post("disks", name="d", size=MIB)
    for name in "fedcba":
        api.post("disks/d/snapshots", name=name)
    assert api.names("disks/d/snapshots", limit=4) == list("fedcba")


def test_schedules(operator: Api, api: Api) -> None:
    weekly = {"name": "w", "label": "no-disk-has=it", "keep_weekly": 4}
    made = api.post("schedules", **weekly, at="Sat 02:30")
    assert time.strftime("%a %H:%M", time.gmtime(made["next_run"])) == "Sat 02:30"
    assert api.refused("POST", "schedules", **weekly).code == "exists"
    assert api.post("schedules", **weekly, keep_hourly=2, replace=True)["every_minutes"] == 60
    for wrong in ({"every_minutes": 7}, {"keep_weekly": 0}, {"at": "24:00"}, {"name": "a/b"},
                  {"keep_last": 1}, {"backup_daily": 1}, {"keep_daily": 1, "at": "sat 02:30"}):
        assert api.refused("POST", "schedules", **(weekly | wrong)).code == "invalid", wrong
    operator.post("/v1/schedules", **(weekly | {"name": "all"}))
    assert operator.names("/v1/schedules", limit=1) == ["all", "w"]
    assert api.names("schedules") == ["w"]
    assert api.refused("DELETE", "schedules/all").code == "not_found"
    api.delete("schedules/w", with_snapshots=True)
    operator.delete("/v1/schedules/all")
    assert api.cluster.json("schedule", "ls") == []


def test_protection_the_trash_and_erasure(operator: Api, api: Api) -> None:
    make_image(api)
    api.post("clones", snapshot="golden@v1", name="d")
    for path, name in (("disks/d", "d"), ("disks/golden/snapshots/v1", "golden@v1")):
        api.post(f"{path}/protect")
        assert api.refused("DELETE", path).code == "busy"
        for action in ("unprotect", "protect"):
            api.post(f"bulk/{action}", names=[name])
            assert api.get(path)["protected"] == (action == "protect")
        api.post(f"{path}/unprotect")

    write(api, "d", b"a" * KIB)
    operator.patch("/v1/trash", keep_seconds=3600)
    api.delete("disks/d")
    (trashed,) = api.items("trash")
    assert operator.names("trash") == []
    api.post("trash/d/restore", id=trashed["id"], name="e")
    assert read(api, "e") == b"a" * KIB
    api.delete("disks/e")
    operator.patch("/v1/trash", keep_seconds=0)
    assert api.refused("DELETE", "trash/e", id="0").code == "invalid"
    api.delete("trash/e")
    assert api.names("trash") == []
    assert [(each["operation"], each["subjects"]) for each in api.items("audit")][-1] == (
        "trash purge",
        ["e"],
    )

    wait_until(lambda: operator.post(f"/v1/tenants/{api.tenant}/erase")["completed"], "erasure")
    assert api.refused("GET", "disks").code == "unauthenticated"


def test_backups_are_asked_for_watched_and_cancelled(operator: Api, api: Api) -> None:
    api.post("disks", name="chosen", size=MIB, labels={"tier": "gold"})
    api.post("disks", name="other", size=MIB)
    for choice in ({}, {"names": []}, {"labels": {}}, {"names": ["other"], "all": True}):
        assert api.refused("POST", "bulk/back-up", **choice).code == "invalid"
    (name,) = (each["name"] for each in api.post("bulk/back-up", labels={"tier": "gold"})["items"])
    assert api.names("backup-jobs") == [name]
    assert operator.get("/v1/tenants/default/backup-jobs")["items"] == []
    assert operator.post("/v1/tenants/default/bulk/cancel-backups", all=True)["items"] == []
    path = f"/v1/tenants/{api.tenant}/disks/chosen/snapshots/{name.split('@')[1]}/backup"
    wait_until(lambda: api.get(path)["state"] == "failing", "a failure, with no server")
    assert api.get(path)["error"] is None and "127.0.0.1" in operator.get(path)["error"]
    assert [each["name"] for each in api.post("bulk/cancel-backups", all=True)["items"]] == [name]
    assert api.get(path)["state"] == "none"
    logged = {each["operation"] for each in api.items("audit", disk="chosen")}
    assert {"backup create", "backup cancel"} <= logged


def test_resets_at_a_stop_and_flattening(api: Api) -> None:
    api.post("disks", name="golden", size=MIB)
    write(api, "golden", b"a" * KIB)
    api.post("disks/golden/snapshots", name="v1")
    api.post("clones", snapshot="golden@v1", name="d")
    api.post("disks/d/on-stop", reset=True, next_image="golden@v1")
    disk = api.get("disks/d")
    assert (disk["resets_on_stop"], disk["next_image"]) == (True, "golden@v1")
    for path, fields in (("disks/d/stopped", {}), ("bulk/stopped", {"names": ["d"]})):
        write(api, "d", b"b" * KIB)
        api.post(path, **fields)
        assert read(api, "d") == b"a" * KIB
    assert api.post("bulk/flatten", names=["d"])["items"][0]["error"]["code"] == "busy"
    api.post("bulk/on-stop", names=["d"], reset=False, next_image=None)
    api.post("disks/d/flatten")
    wait_until(lambda: api.get("disks/d/flatten")["flat"], "the flattening")
    assert (api.get("disks/d")["parent"], read(api, "d")) == (None, b"a" * KIB)
    assert "disk flatten" in [each["operation"] for each in api.items("audit", disk="d")]


def test_labels_on_the_command_line(pond: Cluster) -> None:
    pond.cli("disk", "create", "l", "--size", "1M", "--label", "os=debian,tier=gold")
    pond.cli("snapshot", "create", "l@s")
    pond.cli("clone", "l@s", "l", "--count", "2", "--label", "pool=a", "--label", "tier=tin")
    pond.cli("disk", "label", "l-0002", "--set", "tier=gold", "--remove", "pool")
    listed = pond.json("disk", "ls", "--label", "tier=gold")
    assert {disk["name"]: disk["labels"] for disk in listed} == {
        "l": {"os": "debian", "tier": "gold"},
        "l-0002": {"tier": "gold"},
    }
    assert "pool=a,tier=tin" in pond.cli("disk", "info", "l-0001").stdout
    assert "KEY=VALUE" in pond.cli("disk", "label", "l", "--set", "os", status=2).stderr


def test_a_revoked_token_is_refused_at_once_by_every_manager(operator: Api, api: Api) -> None:
    pond = api.cluster
    text = pond.cli("--tenant", api.tenant, "token", "create", "t").stdout.strip()
    clients = [Api(pond, text, api.tenant, manager) for manager in range(2)]
    assert text[-64:] not in pond.etcdctl("get", "--prefix", "", "-w", "fields")
    assert api.names("tokens") == ["own", "t"]
    assert pond.json("--tenant", api.tenant, "token", "ls") == list(api.items("tokens"))
    assert [each.get("/v1")["token"]["role"] for each in clients] == ["user", "user"]
    api.delete("tokens/t")
    assert {each.refused("GET", "disks").code for each in clients} == {"unauthenticated"}
    api.bearer("t").get("disks")
    assert clients[0].refused("GET", "disks").code == "unauthenticated"
    assert api.refused("POST", "tokens", name="t").code == "exists"
    pond.cli("--tenant", api.tenant, "token", "rm", "t")

    later = int(time.time()) + 3600
    made = operator.post("/v1/tokens", name="t", role="admin", expires=later, key="k")
    assert made["secret"][-64:] not in pond.etcdctl("get", "--prefix", "", "-w", "fields")
    assert Api(pond, made["secret"]).post("/v1/tokens", name="u")["expires"] == made["expires"]
    operator.delete("/v1/tokens/t")
    assert operator.names("/v1/tokens", limit=1) == ["operator", "u"]


def test_a_key_makes_a_call_take_effect_once(operator: Api, api: Api) -> None:
    make_image(api)
    clients = [api.at(n % 2) for n in range(6)]
    with ThreadPoolExecutor(len(clients)) as pool:
        for count in (1, 100):
            call = {"snapshot": "golden@v1", "name": f"c{count}", "count": count, "key": str(count)}
            calls = [pool.submit(each.post, "clones", **call) for each in clients]
            answers = [each.result()["names"] for each in calls]
            assert answers == [api.names(prefix=f"c{count}-")] * len(clients)

    made = api.post("disks", name="d", size=MIB, key="make")
    api.delete("disks/d", key="remove")
    assert clients[1].post("disks", name="d", size=MIB, key="make") == made
    assert api.names(prefix="d") == []
    api.post("disks", name="d", size=MIB)
    clients[1].delete("disks/d", key="remove")
    assert api.names(prefix="d") == ["d"]
    assert api.refused("POST", "disks", name="e", size=MIB, key="make").code == "key_reused"
    assert operator.post("disks", name="e", size=MIB, key="make")["name"] == "e"


def test_tenants_quotas_and_offers(operator: Api, api: Api) -> None:
    make_image(api)
    other = operator.new_tenant("other", quota_bytes=MIB)
    image, path = f"{api.tenant}:golden@v1", f"/v1/tenants/{api.tenant}/disks/golden/snapshots/v1"
    assert other.refused("POST", "clones", snapshot=image, name="a").code == "not_found"
    operator.post(f"{path}/offer", tenants=["other"])
    assert other.names("images") == [image]
    offers = operator.items(f"/v1/tenants/{api.tenant}/images")
    assert [each["tenants"] for each in offers] == [["other"]]
    assert api.names("images") == ["golden@v1"] and "other" not in str(api.get("images"))
    other.post("clones", snapshot=image, name="a", key="k")
    assert other.refused("POST", "clones", snapshot=image, name="b").code == "over_quota"
    operator.patch("/v1/tenants/other", quota_bytes=None, weight=2)
    other.post("clones", snapshot=image, name="b")
    usage = other.get("")
    assert (usage["quota_bytes"], usage["weight"], usage["provisioned_bytes"]) == (None, 2, 2 * MIB)
    operator.post(f"{path}/withdraw", tenants=["other"])
    assert other.names("images") == []
    seen = str(list(api.items("audit")))
    assert "image offer" in seen and "image withdraw" in seen and "other" not in seen
    assert "other" in str(list(operator.items("/v1/audit", disk=f"{api.tenant}:golden")))

    # Nothing of a tenant passes to the next of its name.
    other.post("bulk/remove", names=["a", "b"])
    other.get("disks")
    operator.delete("/v1/tenants/other")
    assert "other" not in operator.names("/v1/tenants", limit=2)
    heir = operator.new_tenant("other")
    assert other.refused("GET", "disks").code == "unauthenticated"
    assert heir.refused("POST", "clones", snapshot=image, name="a", key="k").code == "not_found"
    assert [each["operation"] for each in heir.items("audit")] == ["tenant create", "token create"]


def test_the_audit_log_says_who_changed_what(operator: Api, api: Api) -> None:
    pond, start = api.cluster, operator.get("/v1/audit", disk="absent")["through"]
    api.post("disks", name="d", size=MIB)
    pond.create("not-theirs")
    write(api, "d", b"a" * KIB)
    api.post("disks/d/snapshots", name="by-its-host")
    api.refused("DELETE", "disks/d")
    pond.cli("snapshot", "create", f"{api.tenant}:d@both", "not-theirs@both")
    token, user = f"token {api.tenant}:own", f"user {pwd.getpwuid(os.getuid()).pw_name}"
    entries = list(api.items("audit", after=start, limit=2))
    assert [(e["actor"].split(" (")[0], e["operation"], e["subjects"]) for e in entries] == [
        (token, "disk create", ["d"]),
        (token, "disk attach", ["d"]),
        (token, "snapshot create", ["d@by-its-host"]),
        (user, "snapshot create", ["d@both"]),
    ]
    assert entries[0]["source"] == "127.0.0.1" and abs(entries[0]["time"] - time.time()) < 600
    assert "not-theirs" not in str(list(api.items("audit")))
    assert len(list(operator.items("/v1/audit", disk="not-theirs"))) == 2

    lines = pond.cli("--tenant", api.tenant, "audit", "d", "--json").stdout.splitlines()
    assert [json.loads(line) for line in lines] == entries
    assert f"{token} from 127.0.0.1  disk create  {api.tenant}:d" in pond.cli("audit").stdout


def test_malformed_requests_are_told_what_is_wrong(api: Api) -> None:
    for body, words in {
        "{": "not JSON",
        b'{"name": "\xff"}': "not JSON",
        '{"size": 1e999}': "not JSON",
        "[]": "JSON object",
        "[" * 100_000: "nested too deeply",
        '{"name": "d"}': "`size` is required",
        '{"name": "d", "size": "1M"}': "`size` must be a whole number",
        '{"name": "d", "size": -1}': "`size` must be a whole number",
        '{"name": "d", "size": 18446744073709551615}': "`size` must be a whole number",
        '{"name": "d", "size": 512, "size": 1024}': "given twice",
        '{"name": "d", "size": 512, "sise": 1}': "`sise` is unknown",
        '{"name": "d", "size": 512, "labels": {"a": 1}}': "`labels` must be",
        '{"name": "a\\u0000b", "size": 512}': "not a valid name",
        '{"name": "default:d", "size": 512}': "are not tenant",
    }.items():
        refusal = api.refused("POST", "disks", raw=body)
        assert refusal.code == "invalid" and words in refusal.message, body[:50]
    make_image(api)
    for path in ("golden%00x", "golden%2Fsnapshots%2Fv1", "golden@v1", "default:e", "%ff"):
        assert api.refused("DELETE", f"disks/{path}").code == "invalid"
    assert api.refused("POST", "disks/golden/reset", snapshot="").code == "invalid"
    for query in ("limit=0", "limit=1&limit=2", "usage=maybe", "prefix=%ff", "after=default:"):
        assert api.refused("GET", f"disks?{query}").code == "invalid"
    assert api.refused("GET", "/v2").code == "no_such_route"
    assert api.refused("PUT", "disks").code == "method_not_allowed"
    assert api.refused("POST", "disks", raw=" " * (2 * MIB)).code == "too_large"
    assert api.names() == ["golden"]


def refusal_on(connection: socket.socket) -> str:
    response = http.client.HTTPResponse(connection)
    response.begin()
    with pytest.raises(Refused) as refusal:
        read_answer(response)
    return str(refusal.value.code)


def test_requests_that_would_never_end_are_cut_short(api: Api) -> None:
    brief = Api(api.cluster, api.post("tokens", name="t", expires=int(time.time()) + 9)["secret"])
    start = b"POST /v1/tenants/default/disks HTTP/1.1\r\nHost: x\r\n"
    for header, code in {
        b"Content-Length: 99999999999": "too_large",
        b"Transfer-Encoding: chunked": "length_required",
    }.items():
        with api.socket() as connection:
            connection.sendall(start + header + b"\r\n\r\n")
            assert refusal_on(connection) == code

    silent = socket.create_connection(api.address, 60)
    in_headers, in_body = api.socket(), api.socket()
    in_headers.sendall(start + b"X-Padding: ")
    in_body.sendall(start + b"Content-Length: 1000\r\n\r\n{")
    api.get("disks")
    assert [refusal_on(in_headers), refusal_on(in_body)] == ["too_slow"] * 2
    assert silent.recv(1) == b""
    assert "expired" in brief.refused("GET", "/v1").message


def test_the_cluster_s_hosts_room_and_health(operator: Api, api: Api) -> None:
    cluster = api.get("/v1/cluster")
    assert [host["name"] for host in cluster["hosts"]] == ["host0", "host1"]
    assert 0 < cluster["free_bytes"] <= cluster["capacity_bytes"]
    since = int(time.time()) - 3600
    assert api.get("busiest", since=since)["items"] == []
    assert operator.get("/v1/busiest", since=since)["since"] <= since
    wait_until(lambda: operator.get("/v1/status")["health"] == "ok", "health")


def test_a_host_s_allowance_ends_with_its_credential(operator: Api) -> None:
    path = "/v1/hosts/spare"
    operator.post(f"{path}/allow", patterns=["lab-*", "acme:*"])
    operator.post(f"{path}/allow", patterns=["lab-*"], remove=True)
    assert operator.refused("POST", f"{path}/allow", patterns=["a*b"]).code == "invalid"
    assert operator.refused("POST", f"{path}/revoke").code == "not_found"
    assert operator.get(f"{path}/allow") == {"patterns": ["acme:*"]}
    operator.post(f"{path}/revoke", force=True)
    assert operator.get(f"{path}/allow") == {"patterns": []}


@pytest.mark.usefixtures("pond")  # so that it runs on the worker whose routes are counted
def test_a_tenant_gets_its_own_data_back_and_no_others(
    make_cluster: Callable[..., Cluster], bucket: Bucket
) -> None:
    def back_up(tenant: Api, disk: str) -> bytes:
        write(tenant, disk, data := os.urandom(256 * KIB))
        tenant.post("bulk/back-up", names=[disk])
        wait_until(lambda: not tenant.names("backup-jobs"), "the backup")
        return data[:KIB]

    def ended(disk: str) -> Any:
        wait_until(lambda: own.get(f"restores/{disk}")["ended"], "the restore")
        return own.get(f"restores/{disk}")

    cluster = make_cluster(hosts=1)
    cluster.kill("manager0")
    bucket.configure(cluster.config)
    cluster.start("manager0")
    cluster.wait_for_health("ok")
    operator = Api.operator(cluster)
    strangers = []
    for name in ("other", "acme"):
        stranger = operator.new_tenant(name)
        stranger.post("disks", name="db", size=MIB)
        back_up(stranger, "db")
        strangers += stranger.names("restore-points")
    cluster.cli("tenant", "rm", "acme", "--erase")
    own = operator.new_tenant("acme", max_disks=2)
    own.post("disks", name="db", size=MIB)
    contents = [back_up(own, "db") for _ in range(2)]
    own.post("disks/db/detach")
    own.delete("disks/db")

    listed = list(own.items("restore-points", limit=1))
    assert listed == list(own.items("restore-points", disk="db"))
    assert not own.names("restore-points", disk="d")
    old, new = (
        next(each["name"] for each in listed if each["name"].endswith(point["identity"]))
        for point in cluster.json("backup", "ls", "acme:db")[1:]
    )
    assert len(listed) == 2
    for point in strangers:
        assert own.refused("POST", "restores", point=point).code == "not_found"
    assert own.refused("POST", "restores", point=f"other:{strangers[0]}").code == "invalid"
    assert own.refused("POST", "restores", point=new, name="other:x").code == "invalid"
    own.post("restores", point=new)
    assert own.refused("POST", "restores", point=old).code == "exists"
    own.post("restores", point=old, name="older")
    cluster.kill("manager0")
    cluster.start("manager0")
    cluster.wait_for_health("ok")
    own = own.at()
    assert [ended(disk)["state"] for disk in ("older", "db")] == ["done", "done"]
    assert [read(own, disk) for disk in ("older", "db")] == contents
    own.post("restores", point=old, name="third")
    assert (ended("third")["state"], own.names()) == ("failed", ["db", "older"])
    assert own.names("restores") == ["db", "older", "third"]

    stored = sum(each["stored_bytes"] for each in listed)
    wait_until(lambda: stored <= own.get("")["backup_bytes"] < stored + 8 * KIB, "its own bytes")


def test_a_tenant_is_not_told_of_the_providers_bucket(api: Api) -> None:
    refusal = api.refused("GET", "restore-points")
    assert refusal.code == "unavailable" and "never-started" not in refusal.message


def test_a_dead_host_fails_only_its_own_item_of_a_bulk_attach(strict: Cluster) -> None:
    api = Api.operator(strict)
    strict.create("e", "1M")
    strict.kill("host1")
    strict.wait_for_member("host1", up=False)
    answer = api.post("bulk/attach", names=["d", "e"], hosts=["host0", "host1"])
    assert answer["failed"] == 1
    assert "uri" in answer["items"][0] and answer["items"][1]["error"]["code"] == "unavailable"


def test_every_route_has_been_seen_to_succeed(pond: Cluster) -> None:
    """It comes last, and needs the whole file to have run."""
    assert set(OPERATIONS) - SUCCEEDED == set()

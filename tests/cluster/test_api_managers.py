"""The HTTP API while managers die, and under their settings."""

import json
import ssl
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

import pytest
from api import Api, Refused
from cluster import MIB, Cluster, run, wait_until


def test_a_key_outlasts_the_manager_that_was_carrying_it_out(
    make_cluster: Callable[..., Cluster]
) -> None:
    cluster = make_cluster(managers=2)
    first = Api.operator(cluster)
    second = first.at(1)
    first.post("disks", name="golden", size=MIB)
    first.post("disks/golden/snapshots", name="v1")
    call = {"snapshot": "golden@v1", "name": "d", "count": 300, "key": "k"}
    # No call is answered until nodes have noted its commits.
    nodes = cluster.processes("node")
    with ThreadPoolExecutor() as pool:
        cluster.freeze(*nodes)
        cut_short = pool.submit(first.post, "clones", **call)
        wait_until(lambda: second.names(prefix="d-"), "the first clones")
        cluster.kill("manager0", "manager1")
        assert cut_short.exception() is not None
    cluster.thaw(*nodes)
    cluster.start("manager1")
    cluster.wait_for_member("node0", up=True)
    names = second.post("clones", **call)["names"]
    assert len(names) == 300 and second.names(prefix="d-") == names

    second.delete("disks/d-0001")
    cluster.start("manager0")
    assert first.post("clones", **call)["names"] == names
    assert first.names(prefix="d-") == names[1:]


def send_unheeded(api: Api, path: str, key: str, **fields: object) -> ssl.SSLSocket:
    link, body = api.socket(), json.dumps(fields)
    link.sendall(
        f"POST /v1/tenants/{api.tenant}/{path} HTTP/1.1\r\nHost: localhost\r\n"
        f"Authorization: Bearer {api.token}\r\nIdempotency-Key: {key}\r\n"
        f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
    )
    return link


def status_on(link: ssl.SSLSocket) -> int:
    with link:
        return int(link.recv(4096).split()[1])


def test_a_call_that_waits_for_its_turn_ends_with_its_token(cluster: Cluster) -> None:
    operator = Api.operator(cluster)
    script = operator.bearer("script")
    for disk in ("db", "stuck"):
        operator.post("disks", name=disk, size=MIB)
    # A tenant runs two bulk calls at a time, and these wait for the host.
    cluster.freeze("host0")
    attach = {"names": ["stuck"], "host": "host0"}
    ahead = [send_unheeded(script, "bulk/attach", key, **attach) for key in "ab"]
    script.get("disks/db")
    waiting = send_unheeded(script, "bulk/remove", "c", names=["db"])
    script.get("disks/db")
    operator.delete("tokens/script")
    cluster.thaw("host0")
    assert status_on(waiting) == 401
    assert operator.names() == ["db", "stuck"]
    for link in ahead:
        link.close()


def test_an_answer_of_megabytes_is_kept(cluster: Cluster) -> None:
    api = Api.operator(cluster)
    names = [f"{n:020}" for n in range(10_000)]
    first = api.post("bulk/remove", names=names, key="k")
    assert len(json.dumps(first)) > MIB
    api.post("disks", name=names[0], size=MIB)
    assert api.post("bulk/remove", names=names, key="k") == first
    assert api.names() == names[:1]


def test_a_revoked_token_in_a_loop_shuts_no_other_out(cluster: Cluster) -> None:
    operator = Api.operator(cluster)
    revoked, unseen = operator.bearer("revoked"), operator.bearer("unseen")
    operator.delete("tokens/revoked")
    assert {code_of(revoked) for _ in range(500)} == {"unauthenticated"}
    assert code_of(unseen) == "ok"


def restart_with(cluster: Cluster, settings: str) -> None:
    cluster.kill("manager0")
    text = cluster.config.read_text()
    cluster.config.write_text(text.replace("api_address", f"{settings}\napi_address"))
    cluster.start("manager0")


def code_of(api: Api) -> str:
    try:
        api.get("disks")
    except Refused as refusal:
        return str(refusal.code)
    return "ok"


def test_one_tenant_s_flood_is_refused_and_another_is_served(cluster: Cluster) -> None:
    operator = Api.operator(cluster)
    loud, quiet = operator.new_tenant("loud"), operator.new_tenant("quiet")
    second = loud.bearer("second")
    loud.post("disks", name="golden", size=MIB)
    loud.post("disks/golden/snapshots", name="v1")
    restart_with(cluster, "api_rate = 1")
    # A bulk call counts for its size.
    loud.post("clones", snapshot="golden@v1", name="d", count=2000)
    assert [code_of(each) for each in (loud, second, quiet)] == ["too_frequent"] * 2 + ["ok"]

    guesser = Api(cluster, "", "quiet")
    for guess in range(10_000):
        guesser.token = f"{quiet.token[:-64]}{guess:064x}"
        if (code := code_of(guesser)) != "unauthenticated":
            break
    assert (code, code_of(quiet)) == ("too_frequent", "ok")


def test_an_operator_s_own_certificate(cluster: Cluster) -> None:
    api = Api.operator(cluster)
    api.get("disks")
    certificate, key = cluster.dir / "own.crt", cluster.dir / "own.key"
    run(
        *("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=storage"),
        *("-addext", f"subjectAltName=IP:{api.address[0]}", "-out", certificate, "-keyout", key),
    )
    restart_with(cluster, 'api_cert_file = "own.crt"\napi_key_file = "own.key"')
    with pytest.raises(ssl.SSLCertVerificationError):
        api.socket()
    api.trust = ssl.create_default_context(cafile=certificate)
    api.get("disks")

    cluster.kill("manager0")
    key.write_bytes((cluster.dir / "certs/client.key").read_bytes())
    assert "must be a certificate and its key" in cluster.refused("manager")


def test_a_repeated_creation_does_not_answer_with_a_namesake(cluster: Cluster) -> None:
    api = Api.operator(cluster)
    call = {"name": "d", "size": MIB, "key": "k"}
    nodes = cluster.processes("node")
    cluster.freeze(*nodes)
    with pytest.raises(Refused):
        api.post("disks", **call)
    cluster.thaw(*nodes)
    cluster.wait_for_member("node0", up=True)
    made = api.get("disks/d")["id"]
    api.post("disks/d/rename", name="e")
    api.post("disks", name="d", size=2 * MIB)
    answer = api.post("disks", **call)
    assert (answer["id"], answer["name"], answer["size"]) == (made, "d", MIB)

    cluster.freeze(*nodes)
    with pytest.raises(Refused):
        api.post("disks/e/snapshots", name="s", key="l")
    cluster.thaw(*nodes)
    cluster.wait_for_member("node0", up=True)
    wait_until(lambda: api.get("disks/e/snapshots")["items"], "the snapshot")
    api.call("DELETE", "disks/e/snapshots/s")
    api.post("disks/e/resize", size=3 * MIB)
    api.post("disks/e/snapshots", name="s")
    assert api.post("disks/e/snapshots", name="s", key="l")["size"] == MIB

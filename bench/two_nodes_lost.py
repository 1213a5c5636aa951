#!/usr/bin/python3
"""Loses two nodes of different racks for good, reads every byte, and counts damaged desktops."""

from __future__ import annotations

import argparse
import random
import re
import time
from collections import Counter

import nbd

from scratch_cluster import MIB, Cluster, assert_same, scratch_cluster

RACKS = 4
DESKTOPS_PER_HOST = 4
SECONDS_FOR_A_THIRD_COPY = 30


def piece_of(disk: str, number: int) -> bytes:
    return random.Random(f"{disk} {number}").randbytes(MIB)


def start_in_racks(cluster: Cluster, nodes: int, hosts: int) -> None:
    cluster.up(nodes=nodes, hosts=hosts, log_size="32M", pool_size="8G", host_cache="0",
               host_memory="32M", node_cache="8M", repair_delay="3s")
    cluster.put_in_racks(RACKS)


def await_third_copy(cluster: Cluster) -> str:
    began = time.monotonic()
    while time.monotonic() < began + SECONDS_FOR_A_THIRD_COPY:
        if [image.get("copies") for image in cluster.json("image", "ls")] == [3]:
            return f"after {time.monotonic() - began:.1f} s"
        time.sleep(0.2)
    return "none"


def stored_bytes(cluster: Cluster) -> Counter[str]:
    return Counter({node["name"]: node["pool"]["used_bytes"] for node in cluster.status()["nodes"]})


def lost_pieces(cluster: Cluster, disk: str, host: str, writer: str, numbers: range) -> int:
    """Any other must be right."""
    client, lost = cluster.open(disk, host), 0
    for number in numbers:
        try:
            assert_same(client.pread(MIB, number * MIB), piece_of(writer, number))
        except nbd.Error as error:
            assert error.errno == "EIO"
            lost += 1
    client.shutdown()
    return lost


def run(cluster: Cluster, options: argparse.Namespace) -> None:
    image, own = range(options.image_mib), range(options.image_mib, options.image_mib + 1)
    cluster.program = options.written_by or options.program
    start_in_racks(cluster, options.nodes, options.hosts)
    cluster.create("gold", own.stop * MIB)
    cluster.write("gold", 0, b"".join(piece_of("gold", number) for number in image))
    cluster.cli("snapshot", "create", "gold@v1")
    cluster.cli("disk", "detach", "gold")
    homes = {f"desk-{number + 1:04}": f"host{number % options.hosts}"
             for number in range(options.hosts * DESKTOPS_PER_HOST)}
    cluster.cli("clone", "gold@v1", "desk", "--count", len(homes))
    victims: list[str] = []  # Those that hold the first desktop's own writes.
    for disk, host in homes.items():
        before = Counter() if victims else stored_bytes(cluster)
        cluster.write(disk, own.start * MIB, piece_of(disk, own.start), host)
        if not victims:
            cluster.cli("disk", "detach", disk)
            time.sleep(1)
            victims = [name for name, _ in (stored_bytes(cluster) - before).most_common(2)]
    cluster.cli("disk", "detach", *homes)
    cluster.down()  # Which also empties the caches.
    cluster.program = options.program
    cluster.up()
    cluster.wait_for_health("ok")
    third_copy = await_third_copy(cluster)

    assert len(victims) == 2
    cluster.kill(*victims)
    for name in victims:
        cluster.wait_for_member(name, up=False)
        cluster.cli("node", "remove", name, "--force")
    lost = lost_pieces(cluster, "gold@v1", "host1", "gold", image)
    hurt = sum(lost_pieces(cluster, disk, host, disk, own) for disk, host in homes.items())
    named = set(re.findall(r"desk-\d+", cluster.cli("check", status=None).stdout))
    print(f"Third copy: {third_copy}")
    print(f"MiB of the image lost: {lost} of {len(image)}")
    print(f"Desktops that lost their own writes: {hurt} of {len(homes)}")
    print(f"Desktops that `check` names: {len(named)} of {len(homes)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--written-by", help="an earlier program, which makes the image")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--image-mib", type=int, default=512)
    with scratch_cluster() as cluster:
        run(cluster, parser.parse_args())


if __name__ == "__main__":
    main()

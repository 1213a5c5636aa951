"""Open bugs of mapped devices. Each test ends with what should hold."""

import subprocess

import pytest

from cluster import MIB, Cluster, run
from test_map import map_disk, needs_devices, pond  # noqa: F401
from test_restore import OpenBug, require

pytestmark = needs_devices


@pytest.mark.xfail(strict=False, raises=OpenBug, reason="known issue 128")
def test_a_device_grows_while_it_is_written(pond: Cluster) -> None:  # noqa: F811
    """Not strict: a write must end just as the kernel asks for the size."""
    device = map_disk(pond, "d")
    load = ["fio", "--name=w", f"--filename={device}", "--rw=randwrite", "--direct=1", "--thread"]
    load += ["--ioengine=libaio", "--iodepth=32", "--size=16M", "--time_based", "--runtime=300"]
    with subprocess.Popen(load, stdout=subprocess.DEVNULL) as writer:
        try:
            for size in range(48 * MIB, 288 * MIB, 16 * MIB):
                pond.cli("disk", "resize", "d", "--size", size)
                pond.cli("disk", "disconnect", "d")
                assert map_disk(pond, "d") == device
                last = ["bs=4096", f"skip={size // 4096 - 1}", "count=1", "iflag=direct"]
                read = run("dd", f"if={device}", *last, status=None)
                require(len(read.stdout) == 4096, read.stderr)
        finally:
            writer.kill()

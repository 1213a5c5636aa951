"""An import or export gives the image, or a refusal that names the cause and leaves no disk."""

import bz2
import contextlib
import ctypes
import gzip
import hashlib
import io
import itertools
import lzma
import os
import random
import shutil
import struct
import subprocess
import tarfile
import zipfile
from pathlib import Path
from typing import Callable, Iterator

import pytest

from cluster import KIB, MIB, MILLPOND, Cluster, assert_same, run

# Data that compresses, data that does not, and a hole, with the last byte not a zero.
NOISE = random.Random(1).randbytes(256 * KIB)
DISK = NOISE + bytes(3 * MIB - 256 * KIB) + NOISE.hex().encode() + NOISE + b"end." * 64 * KIB
NAMES = (f"disk-{number}" for number in itertools.count())


class Bench:
    """A folder of files, and a cluster to import them into."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder = cluster, folder
        self.disks: list[str] = []

    def new_disk(self) -> str:
        self.disks.append(next(NAMES))
        return self.disks[-1]

    def file(self, name: str, contents: bytes) -> Path:
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / name).write_bytes(contents)
        return self.folder / name

    def image(self, name: str, *options: str, disk: bytes = DISK) -> Path:
        format = name.split(".")[-1].replace("vhd", "vpc").replace("vpcx", "vhdx")
        extra = ["-o", "force_size=on"] if format == "vpc" else []
        source, path = self.file("source", disk), self.folder / name
        run("qemu-img", "convert", "-f", "raw", "-O", format, *extra, *options, source, path)
        source.unlink()
        return path

    def overlay(self, name: str, parent: object, format: str) -> Path:
        own = name.split(".")[-1]
        words = ["create", "-u", "-f", own, "-b", parent, "-F", format, name, len(DISK)]
        run("qemu-img", *words, cwd=self.folder)
        return self.folder / name

    def gives(self, path: Path, *options: str, disk: bytes = DISK) -> str:
        name = self.new_disk()
        said = self.cluster.cli("disk", "import", name, path, *options).stderr
        assert_same(self.cluster.read(name), disk)
        return said

    def refuses(self, path: Path, cause: str, *options: str) -> None:
        command = [MILLPOND, "disk", "import", next(NAMES), path, *options]
        said = run(*command, status=1, env=self.cluster.env, errors="replace").stderr
        assert cause in said


@pytest.fixture
def bench(shared_cluster: Cluster, tmp_path: Path) -> Iterator[Bench]:
    """Requires that refusals leave no disk."""
    made = Bench(shared_cluster, tmp_path)
    yield made
    names = [disk["name"] for disk in shared_cluster.json("disk", "ls")]
    if names:
        shared_cluster.cli("disk", "rm", *names)
    assert sorted(names) == sorted(made.disks)


def piped(*command: str) -> Callable[[bytes], bytes]:
    return lambda data: subprocess.run(command, input=data, capture_output=True, check=True).stdout


def tar_of(members: dict[str, bytes]) -> bytes:
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w") as archive:
        for name, data in members.items():
            entry = tarfile.TarInfo(name)
            entry.size = len(data)
            archive.addfile(entry, io.BytesIO(data))
    return out.getvalue()


def zip_of(members: dict[str, bytes]) -> bytes:
    out = io.BytesIO()
    with zipfile.ZipFile(out, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, data in members.items():
            archive.writestr(name, data)
    return out.getvalue()


def patch(path: Path, offset: int, data: bytes) -> Path:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(data)
    return path


def patch_vhd(path: Path, offset: int, data: bytes) -> Path:
    """Changes both copies of a dynamic VHD's footer."""
    footer = bytearray(path.read_bytes()[:512])
    footer[offset : offset + len(data)] = data
    footer[64:68] = bytes(4)
    footer[64:68] = struct.pack(">I", ~sum(footer) & 0xFFFFFFFF)
    return patch(patch(path, 0, footer), path.stat().st_size - 512, footer)


def descriptor(*extents: str) -> bytes:
    lines = ["# Disk DescriptorFile", "version=1", 'createType="monolithicFlat"', *extents, ""]
    return "\n".join(lines).encode(errors="surrogateescape")


@pytest.mark.parametrize(
    "name, options",
    [
        ("a.qcow2", ""),
        ("a.qcow2", "-c"),
        ("a.qcow2", "-c -o compression_type=zstd"),
        ("a.qcow2", "-o compat=0.10,cluster_size=512"),
        ("a.qcow2", "-o extended_l2=on"),
        ("a.qcow2", "-o data_file=FOLDER/data.raw"),
        ("a.vmdk", ""),
        ("a.vmdk", "-o subformat=streamOptimized"),
        ("a.vmdk", "-o subformat=monolithicFlat"),
        ("a.vmdk", "-o subformat=twoGbMaxExtentSparse"),
        ("a.vhd", ""),
        ("a.vhd", "-o subformat=fixed"),
        ("a.vhdx", "-o block_size=1M"),
        ("a.vdi", ""),
        ("a.vdi", "-o static=on"),
    ],
)
def test_a_download_that_was_cut_short(bench: Bench, name: str, options: str) -> None:
    image = bench.image(name, *options.replace("FOLDER", str(bench.folder)).split())
    consent = ["--with", str(bench.folder / "data.raw")] if "data_file" in options else []
    bench.gives(image, *consent)
    part = max(bench.folder.iterdir(), key=lambda path: path.stat().st_size)
    whole = part.read_bytes()
    # A file may end in padding, a copy of its header or a table that no reader needs.
    needed = len(whole.rstrip(b"\0")) if b"end." * 9 not in whole else whole.rindex(b"end.") + 4
    for size in (needed - 2, needed - 512, needed - 70_000, needed // 2, 4096, 80):
        os.truncate(part, size)
        bench.refuses(image, "cut short", *consent)


@pytest.mark.parametrize("compression", ["zlib", "zstd"])
def test_a_qcow2_may_end_within_a_sector(bench: Bench, compression: str) -> None:
    image = bench.folder / "a.qcow2"
    run("qemu-img", "create", "-f", "qcow2", "-o", f"compression_type={compression}", image, "64K")
    run("qemu-io", "-c", "write -c -P 7 0 64K", image)
    assert image.stat().st_size % 512 != 0
    bench.gives(image, disk=b"\7" * 64 * KIB)


def test_a_vmdk_stream_with_its_tables_named_at_the_end(bench: Bench) -> None:
    """That is how VMware writes the disks of an OVA."""
    image = bench.image("a.vmdk", "-o", "subformat=streamOptimized")
    whole = image.read_bytes()
    footer = struct.pack("<QII", 1, 0, 3).ljust(512, b"\0") + whole[:512] + bytes(512)
    bench.gives(patch(bench.file("a.vmdk", whole + footer), 56, b"\xff" * 8))
    os.truncate(image, len(whole))
    bench.refuses(image, "cut short")


@pytest.mark.parametrize(
    "marks",
    [
        {446: struct.pack("<4xB3xII", 0x83, 2048, 6144), 510: b"\x55\xaa"},
        {512: b"EFI PART", 544: struct.pack("<Q", 8191)},
        {4096: b"EFI PART", 4128: struct.pack("<Q", 1023)},
        {1028: struct.pack("<I", 4096), 1080: b"\x53\xef"},
        {0: b"XFSB" + struct.pack(">IQ", 4096, 1024)},
    ],
    ids=["mbr", "gpt", "gpt-of-4k-sectors", "ext4", "xfs"],
)
def test_a_raw_image_that_was_cut_short(bench: Bench, marks: dict[int, bytes]) -> None:
    image = bench.file("a.img", bytes(2048) + DISK[2048:])
    for offset, mark in marks.items():
        patch(image, offset, mark)
    bench.gives(image, disk=image.read_bytes())
    os.truncate(image, len(DISK) - 512)
    bench.refuses(image, "cut short")
    bench.gives(image, "--format", "raw", disk=image.read_bytes())


PACKERS: dict[str, Callable[[bytes], bytes]] = {
    "gz": gzip.compress,
    "xz": lambda data: lzma.compress(data, preset=0),
    "bz2": bz2.compress,
    "zst": piped("zstd", "--long=28"),
    "lz4": piped("lz4"),
    "zip": lambda data: zip_of({"README": b"hello", "dïsk.img": data, "__MACOSX/._a.img": b"x"}),
    "tar.gz": lambda data: gzip.compress(tar_of({"./vm/disk.img": data})),
}


@pytest.mark.parametrize("ending", PACKERS)
def test_a_packed_image(bench: Bench, ending: str) -> None:
    packed = PACKERS[ending](DISK)
    bench.gives(bench.file(f"a.img.{ending}", packed))
    bench.gives(bench.file(f"a.img.{ending}", packed), "--format", "raw")
    bench.gives(bench.file("download", PACKERS[ending](bench.image("a.qcow2").read_bytes())))
    bench.gives(bench.file("download", packed), "--format", "raw", disk=padded(packed))
    bench.refuses(bench.file("a.raw", packed), "--format raw")

    for size in (len(packed) - 1, len(packed) - 12, len(packed) // 2, 20):
        bench.refuses(bench.file(f"a.img.{ending}", packed[:size]), "cut short")
    flipped = packed[:5000] + bytes([packed[5000] ^ 1]) + packed[5001:]
    bench.refuses(bench.file(f"a.img.{ending}", flipped), "damaged")
    bench.refuses(bench.file(f"a.img.{ending}", bytes(8) + packed[8:]), "damaged")


def padded(data: bytes) -> bytes:
    return data + bytes(-len(data) % 512)


@pytest.mark.parametrize("ending", ["gz", "xz", "bz2", "zst", "lz4"])
def test_a_file_of_several_streams(bench: Bench, ending: str) -> None:
    first, second = PACKERS[ending](DISK[:MIB]), PACKERS[ending](DISK[MIB:])
    bench.gives(bench.file(f"a.{ending}", first + second))
    bench.refuses(bench.file(f"a.{ending}", first + second[:3]), "cut short")


def test_lz4_blocks_that_reach_back_past_the_last(bench: Bench) -> None:
    lz4, size = ctypes.CDLL("liblz4.so.1"), ctypes.c_size_t
    stream, room = ctypes.c_void_p(), ctypes.create_string_buffer(MIB)
    assert lz4.LZ4F_createCompressionContext(ctypes.byref(stream), 100) == 0

    def step(name: str, *words: object) -> bytes:
        length = getattr(lz4, name)(stream, room, size(MIB), *words, None)
        return room.raw[:length]

    disk, packed = NOISE[: 12 * KIB] * 8, step("LZ4F_compressBegin")
    for at in range(0, len(disk), 4 * KIB):
        packed += step("LZ4F_compressUpdate", disk[at:], size(4 * KIB)) + step("LZ4F_flush")
    packed += step("LZ4F_compressEnd")
    bench.gives(bench.file("a.raw.lz4", packed), disk=disk)


@pytest.mark.parametrize("ending", ["tgz", "txz", "tzst", "tbz2", "raw.tgz"])
def test_an_ending_that_says_both_tar_and_compressed(bench: Bench, ending: str) -> None:
    pack = PACKERS[ending.removeprefix("raw.").removeprefix("t")]
    archive = bench.file(f"a.{ending}", pack(tar_of({"disk.raw": DISK})))
    bench.gives(archive)
    bench.gives(archive, "--format", "raw")


def test_no_disk_in_an_archive_is_passed_over(bench: Bench) -> None:
    xfs = (b"XFSB" + struct.pack(">IQ", 4096, 16)).ljust(64 * KIB)
    for members in ({"system.img": DISK, "data": xfs}, {"seed.img": NOISE, "vm-100-disk-0": DISK}):
        bench.refuses(bench.file("vm.tar", tar_of(members)), "holds 2 disks")
    bench.gives(bench.file("vm.tar", tar_of({"README": b"hello", "root": xfs})), disk=xfs)
    with_cds = {"system.img": NOISE, "seed.iso": xfs, "setup.iso": DISK}
    bench.gives(bench.file("vm.tar", tar_of(with_cds)), disk=NOISE)


@pytest.mark.parametrize(
    "pack",
    [bytes, gzip.compress, lambda disk: gzip.compress(tar_of({"disk": disk}))],
    ids=["raw", "compressed", "in an archive"],
)
def test_a_smaller_disk_with_no_mark_is_not_passed_over(
    bench: Bench, pack: Callable[[bytes], bytes]
) -> None:
    members = {"system.img": DISK, "data": pack(b"private ".ljust(64 * KIB))}
    bench.refuses(bench.file("vm.tar", tar_of(members)), "holds 2 disks")


def test_a_tar_that_is_cut_between_its_members(bench: Bench) -> None:
    def up_to_the_end_of(members: dict[str, bytes]) -> bytes:
        return tar_of(members)[: sum(512 + len(data) for data in members.values())]

    bench.refuses(bench.file("vm.tar", up_to_the_end_of({"base.img": DISK})), "cut short")
    # Some programs write an OVA with no end mark. Its description lists its files.
    one = b'<?xml version="1.0"?><File ovf:href="disk%201.img"/><a href="notes.html"/>'
    whole = up_to_the_end_of({"vm.ovf": one.ljust(512), "disk 1.img": DISK})
    bench.gives(bench.file("vm.ova", whole))
    two = one + b"<File ovf:href='disk2.img'/>"
    for listing in (two, two.decode().encode("utf-16")):
        cut = up_to_the_end_of({"vm.ovf": listing.ljust(512), "disk 1.img": DISK})
        bench.refuses(bench.file("vm.ova", cut), "cut short")


@pytest.mark.parametrize("padding, form", [(0, "pax"), (2 * MIB, "gnu"), (0, "v7")])
def test_two_tars_in_a_row(bench: Bench, padding: int, form: str) -> None:
    second = bench.file("b.img", NOISE)
    run("tar", "-H", form, "-C", second.parent, "-cf", f"{second}.tar", second.name)
    both = tar_of({"a.img": DISK}) + bytes(padding) + Path(f"{second}.tar").read_bytes()
    bench.refuses(bench.file("vm.tar", both), "several archives")


@pytest.mark.parametrize("form", ["pax", "gnu"])
def test_the_last_volume_of_a_tar(bench: Bench, form: str) -> None:
    disk = bench.file("disk.raw", NOISE[:512] * 300)
    volumes = [disk.with_name(f"{number}.tar") for number in (1, 2)]
    run("tar", "-H", form, "-M", "-L", 100, "-C", disk.parent, "-c", "-f", volumes[0],
        "-f", volumes[1], disk.name, bench.file("other.raw", NOISE[:512]).name)
    bench.refuses(volumes[1], "one volume")


def test_what_boots_or_describes_a_disk_is_no_second_disk(bench: Bench) -> None:
    initrd = gzip.compress(b"070701".ljust(512) + NOISE + NOISE)
    members = {
        "system.img": NOISE,
        "initrd.gz": initrd,
        "initrd.img": initrd,
        "Image.gz": gzip.compress(bytes(0x38) + b"ARM\x64".ljust(128 * KIB - 0x38)),
        "vmlinuz": (bytes(0x202) + b"HdrS").ljust(128 * KIB),
        "manual.tar.gz": gzip.compress(tar_of({"manual.txt": b"words " * 50_000})),
    }
    bench.gives(bench.file("vm.tar", tar_of(members)), disk=NOISE)


@pytest.mark.parametrize("ending", ["gz", "zip"])
def test_what_was_unpacked_and_did_not_reach_its_drive(bench: Bench, ending: str) -> None:
    packed = bench.file(f"a.img.{ending}", PACKERS[ending](DISK))
    failing = ["strace", "-o", "/dev/null", "-e", "inject=fdatasync:error=EIO", MILLPOND]
    said = run(*failing, "disk", "import", "a", packed, env=bench.cluster.env, status=1).stderr
    assert "cannot unpack" in said


def test_archives(bench: Bench) -> None:
    stream = bench.image("a.vmdk", "-o", "subformat=streamOptimized").read_bytes()
    manifest = f"SHA1(disk1.vmdk)= {hashlib.sha1(stream).hexdigest()}".encode()
    ova = {"vm.ovf": b"<?xml version='1.0'?>", "vm.mf": manifest, "disk1.vmdk": stream}
    assert "disk1.vmdk in" in bench.gives(bench.file("vm.ova", tar_of(ova)))
    bench.refuses(bench.file("vm.ova", tar_of(ova)[: len(stream)]), "cut short")
    bench.refuses(bench.file("vm.ova", tar_of({**ova, "disk2.vmdk": stream})), "holds 2 disks")
    bench.refuses(bench.file("notes.zip", zip_of({"notes.txt": b"hello"})), "holds no image")
    bench.gives(bench.file("vm.ova", tar_of({"disk1.vmdk.gz": gzip.compress(stream)})))

    flat = bench.image("b.vmdk", "-o", "subformat=monolithicFlat").read_bytes()
    bench.gives(bench.file("vm.zip", zip_of({"vm/b.vmdk": flat, "vm/b-flat.vmdk": DISK})))
    # The extent lies beside the archive, and is none of its business.
    bench.refuses(bench.file("vm.zip", zip_of({"b.vmdk": flat})), "not in the archive")

    with bench.file("disk.raw", NOISE).open("r+b") as file:
        file.seek(MIB)
        file.write(NOISE)
        file.truncate(4 * MIB)
    run("tar", "--sparse", "--format=oldgnu", "-czf", "cloud.tgz", "disk.raw", cwd=bench.folder)
    bench.gives(bench.folder / "cloud.tgz", disk=(bench.folder / "disk.raw").read_bytes())

    bench.file("disk.raw", DISK)
    run("tar", "--format=v7", "-cf", "unmarked", "disk.raw", cwd=bench.folder)
    bench.gives(bench.folder / "unmarked")
    run("cmake", "-E", "tar", "cf", "a.7z", "--format=7zip", "disk.raw", cwd=bench.folder)
    bench.gives(bench.folder / "a.7z")


def test_unpacking_stops_before_the_file_system_is_full(bench: Bench) -> None:
    if run("unshare", "-Urm", "true", status=None).returncode != 0:
        pytest.skip("mount namespaces are not allowed")
    packed = bench.file("a.img.gz", gzip.compress(NOISE * 4))
    (bench.folder / "small").mkdir()
    script = 'mount -t tmpfs -o size=1M small "$0" && TMPDIR=$0 exec "$@"'
    words = ["unshare", "-Urm", "sh", "-c", script, bench.folder / "small", MILLPOND]
    said = run(*words, "disk", "import", "a", packed, env=bench.cluster.env, status=1).stderr
    assert "has no room" in said and "$TMPDIR" in said


def test_unpacking_leaves_nothing_behind(bench: Bench, monkeypatch: pytest.MonkeyPatch) -> None:
    scratch = bench.folder / "scratch"
    monkeypatch.setitem(bench.cluster.env, "TMPDIR", str(scratch))
    archive = bench.file("a.tar", tar_of({"../escaped.img": DISK}))
    bench.refuses(archive, f"cannot unpack in {scratch}")
    scratch.mkdir()
    bench.gives(archive)
    assert sorted(bench.folder.rglob("*")) == [archive, scratch]


def test_a_name_and_contents_that_disagree(bench: Bench) -> None:
    qcow2 = bench.image("a.qcow2").read_bytes()
    bench.refuses(bench.file("a.raw", qcow2), "looks like qcow2")
    bench.gives(bench.folder / "a.raw", "--format", "qcow2")
    bench.refuses(bench.file("a.vmdk", qcow2), "looks like qcow2")
    bench.gives(bench.file("unpacked-by-a-browser.qcow2.gz", qcow2))
    bench.refuses(bench.image("a.qed").rename(bench.folder / "a.img"), "QED")
    bench.refuses(bench.file("a.img", b"\n<!DOCTYPE html><title>404</title>"), "web page")
    bench.refuses(bench.file("a.img", b"Rar!\x1a\x07\x01\0" + NOISE), "RAR")

    fixed = bench.image("a.vhd", "-o", "subformat=fixed").read_bytes()
    bench.gives(bench.file("a.img", fixed))
    bench.gives(bench.file("old.vhd", fixed[:-1]))
    bench.refuses(bench.file("a.raw", fixed), "looks like vhd")
    for start in (bench.image("b.vhd").read_bytes()[:2048], gzip.compress(b"x"), qcow2[:512]):
        guests = start + DISK[len(start) :]
        bench.gives(bench.file("a.vhd", guests + fixed[-512:]), disk=guests)
    bench.refuses(bench.file("a.img", guests + fixed[-512:]), "ends like vhd")


def test_a_vhd_keeps_the_end_that_its_geometry_leaves_out(bench: Bench) -> None:
    image = patch_vhd(bench.image("a.vhd"), 28, b"vbox")
    bench.gives(patch_vhd(image, 56, struct.pack(">HBB", 120, 4, 17)))


def test_images_that_hold_only_a_part(bench: Bench) -> None:
    bench.refuses(patch_vhd(bench.image("a.vhd"), 60, struct.pack(">I", 4)), "differencing")
    bench.refuses(patch(bench.image("a.vdi"), 76, struct.pack("<I", 4)), "differencing")
    bench.refuses(patch(bench.image("a.vhdx"), 3 * MIB + 64 * KIB + 4, b"\2"), "differencing")
    split = bench.image("split.vmdk", "-o", "subformat=twoGbMaxExtentSparse")
    bench.refuses(bench.folder / "split-s001.vmdk", "only one extent")
    text = split.read_bytes()
    bench.refuses(bench.file("split.vmdk", text[: text.index(b"# The Disk Data")]), "cut short")
    orphan = text.replace(b"parentCID=ffffffff", b"parentCID=12345678")
    bench.refuses(bench.file("split.vmdk", orphan), "does not name it")


@pytest.mark.parametrize("format", ["qcow2", "vmdk"])
def test_a_chain(bench: Bench, format: str) -> None:
    base = bench.image(f"base.{format}")
    for name, parent in (("middle", "base"), ("top", "middle")):
        words = ["-f", format, "-b", f"{parent}.{format}", "-F", format, f"{name}.{format}"]
        run("qemu-img", "create", *words, cwd=bench.folder)
    top = bench.folder / f"top.{format}"
    run("qemu-io", "-c", "write -P 7 0 512", top)
    parents = ["--with", str(base), "--with", str(bench.folder / f"middle.{format}")]
    assert str(base) in bench.gives(top, *parents, disk=b"\7" * 512 + DISK[512:])
    if format == "vmdk":
        run("qemu-io", "-c", "write 0 512", base)
        bench.refuses(top, "has changed since", *parents)
    os.truncate(base, base.stat().st_size // 2)
    cause = "has changed since" if format == "vmdk" else f"{base} is cut short"
    bench.refuses(top, cause, *parents)
    base.unlink()
    bench.refuses(top, "missing", *parents[2:])


def test_a_circle_of_backing_files(bench: Bench) -> None:
    bench.overlay("b.qcow2", "a.qcow2", "qcow2")
    bench.refuses(bench.overlay("a.qcow2", "b.qcow2", "qcow2"), "circle", "--trust")


def test_no_extent_is_skipped(bench: Bench) -> None:
    part = ["--with", str(bench.file("part one.img", bytes(512) + NOISE))]
    extents = ['RDONLY 512 FLAT "part one.img" 1', "RW 8 ZERO", ' RW\t1 VMFS "part one.img"']
    text = descriptor(*extents)
    for saved in (text, b"\xef\xbb\xbf" + text.replace(b"\n", b"\r\n")):
        bench.gives(bench.file("a.vmdk", saved), *part, disk=NOISE + bytes(9 * 512))
    for last, cause in (
        ("NOACCESS 8 ZERO", "NOACCESS"),
        ('RW 8 VMFSRDM "x"', "VMFSRDM"),
        ('RW 8 FLAT "par', "cannot be read"),
    ):
        bench.refuses(bench.file("a.vmdk", descriptor(*extents, last)), cause, *part)


def test_a_data_file_is_beside_its_image(bench: Bench, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(bench.folder)
    bench.image("a.qcow2", "-o", "data_file=data.raw")
    (bench.folder / "vm").mkdir()
    for name in ("a.qcow2", "data.raw"):
        shutil.move(name, "vm")
    bench.file("data.raw", b"?" * len(DISK))
    bench.gives(Path("vm/a.qcow2"), "--with", "vm/data.raw")
    bench.gives(Path("vm/a.qcow2"), "--trust")


def test_an_image_reads_nothing_that_is_not_its_own(bench: Bench) -> None:
    secrets = [bench.file(name, DISK) for name in ("in/.ssh/k", "in/.k.img", "in/notes", "k.img")]
    os.symlink(secrets[-1], bench.folder / "in/link.img")
    os.symlink(secrets[-1], bench.folder / "in/\udcff.img")
    trace = bench.folder / "trace"
    for name in (".ssh/k", ".k.img", "notes", "../k.img", "link.img", "\udcff.img"):
        vmdk = bench.file("in/a.vmdk", descriptor(f'RW {len(DISK) // 512} FLAT "{name}" 0'))
        qcow2 = bench.overlay("in/a.qcow2", "x" * len(os.fsencode(name)), "raw")
        patch(qcow2, struct.unpack(">Q", qcow2.read_bytes()[8:16])[0], os.fsencode(name))
        for image in (vmdk, qcow2):
            bench.refuses(image, "--trust")
            bench.gives(image, "--trust")

    # Merely to open a device or a pipe has effects.
    vmdk = bench.file("in/a.vmdk", descriptor('RW 8 FLAT "../k.img" 0'))
    command = ["strace", "-f", "-e", "trace=/^open", "-o", trace, MILLPOND, "disk", "import"]
    run(*command, "refused", vmdk, status=1, env=bench.cluster.env)
    assert "a.vmdk" in trace.read_text() and "k.img" not in trace.read_text()

    # qemu-img takes a sparse extent of no capacity for a descriptor.
    extent = patch(bench.image("in/b.vmdk"), 12, bytes(8))
    patch(extent, 512, descriptor('RW 8 FLAT "../k.img" 0') + bytes(1024))
    bench.refuses(extent, "no capacity")
    vmdk = bench.file("in/a.vmdk", descriptor('RW 8 SPARSE "b.vmdk"'))
    bench.refuses(vmdk, "no capacity", "--with", str(extent))


def test_an_image_does_not_read_its_neighbours(bench: Bench) -> None:
    neighbour = bench.image("alice.qcow2")
    bench.refuses(bench.overlay("gift.qcow2", "alice.qcow2", "qcow2"), f"--with {neighbour}")
    text = bench.image("alice.vmdk", "-o", "subformat=monolithicFlat").read_bytes()
    for name in ("gift.vmdk", "alice.img", "alice.VMDK"):
        bench.refuses(bench.file(name, text), "--with", "--format", "vmdk")
    bench.refuses(bench.file("alice.vmdk.gz", gzip.compress(text)), "--with")
    bench.gives(bench.folder / "alice.vmdk")


def test_an_image_does_not_write_to_the_terminal(bench: Bench) -> None:
    image = bench.image("a.qcow2")
    at = image.read_bytes().index(b"dirty bit")
    patch(patch(image, at - 1, b"\x08\x1b[2J\x07"), 78, b"\1")
    bench.refuses(image, "?[2J?")


@pytest.mark.parametrize("format", ["qcow2", "vmdk", "vhdx", "vhd", "vdi"])
def test_an_uneven_size_survives_a_round_trip(bench: Bench, format: str) -> None:
    name, disk = bench.new_disk(), DISK + NOISE[:512]
    bench.cluster.cli("disk", "import", name, bench.file("a.raw", disk))
    bench.cluster.cli("disk", "export", name, bench.folder / f"b.{format}")
    bench.gives(bench.folder / f"b.{format}", disk=disk)


def test_an_export_is_what_its_name_says(bench: Bench) -> None:
    name = bench.new_disk()
    bench.cluster.create(name, "1M")
    for file in ("a.img.xz", "a.ova", "a.qed"):
        assert "cannot be a ." in bench.cluster.refused("disk", "export", name, bench.folder / file)
    assert list(bench.folder.iterdir()) == []


def test_an_export_whose_last_tables_cannot_be_written(
    bench: Bench, monkeypatch: pytest.MonkeyPatch
) -> None:
    name, out = bench.new_disk(), bench.file("a.qcow2", b"yesterday's")
    bench.cluster.cli("disk", "import", name, bench.file("a.raw", DISK))
    # The real qemu-img, on a file that takes no table once it has taken data.
    rules = '[set-state]\nevent = "write_aio"\nnew_state = "2"\n'
    rules += '[inject-error]\nevent = "l2_update"\nstate = "2"\nerrno = "28"\n'
    script = f"""#!/bin/bash
        PATH=${{PATH#*:}}
        qemu-img create -q -f qcow2 "${{!#}}" {len(DISK)}
        exec qemu-img "${{@:1:$#-1}}" -n --target-is-zero \\
            "blkdebug:{bench.file("rules", rules.encode())}:${{!#}}"
    """
    bench.file("bin/qemu-img", script.encode()).chmod(0o755)
    monkeypatch.setitem(bench.cluster.env, "PATH", f"{bench.folder}/bin:{os.environ['PATH']}")
    assert "No space left" in bench.cluster.refused("disk", "export", name, out, "--force")
    assert out.read_bytes() == b"yesterday's"


def test_an_export_to_a_device_that_is_not_there(bench: Bench) -> None:
    if run("unshare", "-Urm", "true", status=None).returncode != 0:
        pytest.skip("mount namespaces are not allowed")
    name = bench.new_disk()
    bench.cluster.create(name, "1M")
    private = ["unshare", "-Urm", "sh", "-c", 'mount -t tmpfs own /dev/pts && exec "$0" "$@"']
    words = [MILLPOND, "disk", "export", name, "/dev/pts/sbd", "--force"]
    assert "no device" in run(*private, *words, env=bench.cluster.env, status=1).stderr


@contextlib.contextmanager
def loop_device(file: Path) -> Iterator[Path]:
    made = run("losetup", "--find", "--show", file, status=None)
    if made.returncode != 0:
        pytest.skip("loop devices need root")
    try:
        yield Path(made.stdout.strip())
    finally:
        run("losetup", "--detach", made.stdout.strip())


@pytest.mark.parametrize("format", ["raw", "qcow2", "vmdk", "vhdx", "vhd", "vdi"])
def test_an_export_to_a_used_device(bench: Bench, format: str) -> None:
    name, old = bench.new_disk(), b"old!" * MIB
    bench.cluster.cli("disk", "import", name, bench.file("a.raw", DISK))
    with loop_device(bench.file("device", old)) as device:
        words = ["disk", "export", name, device, "--format", format, "--force"]
        if format in ("raw", "qcow2"):
            bench.cluster.cli(*words)
            bench.gives(device, "--format", format)
        else:
            assert "raw or qcow2" in bench.cluster.refused(*words)
            assert device.read_bytes() == old

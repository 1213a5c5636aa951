"""An import that is given a checksum, or finds one, takes no other bytes."""

import gzip
import hashlib
import os
from typing import Callable

import pytest

from cluster import MILLPOND, assert_same, run
from test_image_files import DISK, NOISE, Bench, bench, patch, tar_of, zip_of

__all__ = ["bench"]

OVF = b'<?xml version="1.0"?><Envelope><File ovf:href="disk1.img"/></Envelope>'
CHANGED = DISK[:1000] + bytes([DISK[1000] ^ 1]) + DISK[1001:]


def manifest(form: str, algorithm: str, files: dict[str, bytes]) -> str:
    lines = []
    for name, data in files.items():
        digest = hashlib.new(algorithm, data).hexdigest()
        lines.append(form.format(tag=algorithm.upper(), name=name, sum=digest, SUM=digest.upper()))
    return "".join(lines)


STANDARD = "{tag}({name})= {sum}\n"


@pytest.mark.parametrize(
    "form, algorithm, encoding",
    [
        (STANDARD, "sha1", "ascii"),
        (STANDARD, "sha256", "ascii"),
        (STANDARD, "sha512", "ascii"),
        ("{tag} ({name}) = {sum}\r\n", "sha1", "ascii"),  # VirtualBox
        ("SHA2-256(./{name})= {sum}\n", "sha256", "ascii"),  # OpenSSL 3
        ("{sum} *{name}\n", "sha256", "ascii"),
        ("{tag}(C:\\VMs (old)\\{name})= {SUM}\r\n", "sha256", "utf-16"),  # PowerShell
        ("{tag}({name})= {SUM}\r\n", "sha256", "utf-8-sig"),
        ("{tag}({name})={sum}  \n\n\0\0", "sha256", "ascii"),
    ],
)
def test_an_ova_must_agree_with_its_manifest(
    bench: Bench, form: str, algorithm: str, encoding: str
) -> None:
    files = {"vm.ovf": OVF, "disk1.img": DISK}
    listed = {"vm.mf": manifest(form, algorithm, files).encode(encoding)}
    bench.gives(bench.file("vm.ova", tar_of({**files, **listed})))
    changed = {**files, "disk1.img": CHANGED}
    for members in ({**listed, **changed}, {**changed, **listed}):
        bench.refuses(bench.file("vm.ova", tar_of(members)), "disk1.img in ")


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16", "gbk"])
def test_a_manifest_in_any_encoding_of_names(bench: Bench, encoding: str) -> None:
    name = "上海 (1).img"
    rest = {"vm.ovf": OVF, "vm.mf": manifest(STANDARD, "sha256", {name: DISK}).encode(encoding)}
    bench.gives(bench.file("vm.ova", tar_of({**rest, name: DISK})))
    bench.refuses(bench.file("vm.ova", tar_of({**rest, name: CHANGED})), "damaged")


def test_a_manifest_that_cannot_vouch(bench: Bench) -> None:
    files = {"vm.ovf": OVF, "disk1.img": DISK}
    sound = manifest(STANDARD, "sha256", files)
    for text, cause in [
        (sound[:-10], "is not SHA256(FILE)"),
        ("", "has no checksum"),
        ("\0" * len(sound), "has no checksum"),
        (manifest(STANDARD, "sha256", {**files, "disk2.img": NOISE}), "lists disk2.img"),
        (manifest(STANDARD, "sha256", {**files, "vm.ovf": b"other"}), "vm.ovf in "),
    ]:
        bench.refuses(bench.file("vm.ova", tar_of({**files, "vm.mf": text.encode()})), cause)


@pytest.mark.parametrize("name", ["vm/SHA256SUMS", "vm/disk.img.sha256", "vm/vm.mf"])
def test_a_list_of_checksums_in_any_archive(bench: Bench, name: str) -> None:
    files = {"disk.img": DISK, "elsewhere.iso": b"x", name.removeprefix("vm/"): b""}
    listed = {name: ("Release 1\n" + manifest("{sum}  {name}\n", "sha256", files)).encode()}
    bench.gives(bench.file("vm.zip", zip_of({**listed, "vm/disk.img": DISK})))
    bench.refuses(bench.file("vm.zip", zip_of({**listed, "vm/disk.img": CHANGED})), "SHA-256")


@pytest.mark.parametrize(
    "name, form",
    [
        ("disk.img.sha256", "{sum}\n"),
        ("disk.img.sha256", "{sum}  -\n"),
        ("disk.img.sha256", "SHA2-256(stdin)= {sum}\n"),
        ("disk.img.sha256", "{sum}  /build/output.raw\n"),
        ("SHA256SUMS", "0" * 64 + "  other.iso\0{sum}  {name}\0"),
        ("SHA256SUMS.txt", "{sum}  {name}\n"),
        ("sha256sum.txt", "SHA256 hash of {name}:\r\n{sum}\r\n"),  # certutil
        ("release-1.2-CHECKSUM", "# {name}: 1 MiB\nSHA256 ({name}) = {sum}\n"),
        ("checksums.csv", '"SHA256","{SUM}","C:\\{name}"\r\n'),  # PowerShell
    ],
)
def test_a_checksum_of_any_form_is_heeded(bench: Bench, name: str, form: str) -> None:
    listed = {name: manifest(form, "sha256", {"disk.img": DISK}).encode()}
    bench.gives(bench.file("vm.tar", tar_of({**listed, "disk.img": DISK})))
    bench.refuses(bench.file("vm.tar", tar_of({**listed, "disk.img": CHANGED})), "damaged")


@pytest.mark.parametrize("name", ["disk.img", "disk.img.gz"])
def test_a_checksum_from_before_or_after_compression(bench: Bench, name: str) -> None:
    packed = gzip.compress(DISK)
    files = {name: packed if name.endswith("gz") else DISK, "elsewhere.iso": b"x"}
    listed = {"MD5SUMS": manifest("{sum}  {name}\n", "md5", files).encode()}
    bench.gives(bench.file("vm.tar", tar_of({**listed, "disk.img.gz": packed})))
    changed = tar_of({**listed, "disk.img.gz": gzip.compress(CHANGED)})
    bench.refuses(bench.file("vm.tar", changed), "damaged")


def test_a_list_that_cannot_be_read_passes_no_image(bench: Bench) -> None:
    digest = hashlib.sha256(DISK).digest()
    for text, cause in [
        ("", "has no checksum"), (digest.hex(":"), "hexadecimal"), (digest.hex()[:50], "cut short")
    ]:
        archive = tar_of({"disk.img": DISK, "SHA256SUMS": text.encode()})
        bench.refuses(bench.file("vm.tar", archive), cause)


def test_files_that_say_nothing_of_the_image_do_not_stop_it(bench: Bench) -> None:
    others = {"README": b"Hello\n", "checksum.sh": b"#!/bin/sh\nsha256sum *\n"}
    others["MD5SUMS"] = manifest("{sum}  {name}\n", "md5", others).encode()
    bench.gives(bench.file("vm.tar", tar_of({**others, "sha256-demo.img": DISK})))


@pytest.mark.parametrize("algorithm", ["blake2b", "sha3_256"])
def test_a_digest_of_a_rarer_algorithm(bench: Bench, algorithm: str) -> None:
    listed = {"checksums": manifest("{sum}  {name}\n", algorithm, {"disk.img": DISK}).encode()}
    bench.gives(bench.file("vm.tar", tar_of({**listed, "disk.img": DISK})))
    bench.refuses(bench.file("vm.tar", tar_of({**listed, "disk.img": CHANGED})), "damaged")


def test_stale_checksums_of_other_things_do_not_stop_an_image(bench: Bench) -> None:
    form = "{sum}  {name}\n"
    bench.gives(bench.file("vm.tar", tar_of({
        "MD5SUMS": manifest(form, "md5", {"disk.img": DISK, "README": b"old"}).encode(),
        "MD5SUMS.bak": manifest(form, "md5", {"disk.img": CHANGED}).encode(),
        "README": b"new",
        "disk.img": DISK,
    })))


def test_a_raw_disk_whose_guest_wrote_a_qcow2_is_not_taken_for_that(bench: Bench) -> None:
    inner = bench.image("a.qcow2").read_bytes()
    bench.gives(bench.file("a.img", inner))
    bench.gives(bench.file("trimmed.img", inner + bytes(3 * len(inner))))
    outer = inner.ljust(4 * len(inner) // 512 * 512, b"x")
    path = bench.file("a.img", outer)
    bench.refuses(path, "Say which, with --format")
    bench.gives(path, "--format", "raw", disk=outer)
    bench.gives(path, "--format", "qcow2")


@pytest.mark.parametrize("harm", ["changed", "cut and padded", "cut and padded tar", "cut raw"])
def test_a_damaged_image_is_refused_by_its_publishers_checksum(bench: Bench, harm: str) -> None:
    """Each of these is a valid image of other bytes, so nothing in the file can tell."""
    if harm == "cut and padded tar":
        image = bench.file("a.tar", tar_of({"a.img": DISK}))
    else:
        image = bench.file("a.img", DISK) if harm == "cut raw" else bench.image("a.qcow2")
    whole = image.read_bytes()
    published = hashlib.sha256(whole).hexdigest()
    bench.gives(image, "--sha256", published.upper())
    at = whole.rindex(NOISE[:512])
    if harm == "changed":
        patch(image, at, b"other")
    else:
        os.truncate(image, at)
    if "padded" in harm:
        os.truncate(image, len(whole))
    bench.refuses(image, f"--sha256 says {published}", "--sha256", published)


@pytest.mark.parametrize("given", ["", "0" * 40, "g" * 64])
def test_what_is_no_sha256_is_wrong_usage(given: str) -> None:
    said = run(MILLPOND, "disk", "import", "a", "a.img", "--sha256", given, status=2).stderr
    assert "64 hexadecimal digits" in said


@pytest.mark.parametrize(
    "pack", [lambda _: DISK, lambda bench: gzip.compress(bench.image("a.qcow2").read_bytes())]
)
def test_an_import_from_a_pipe(bench: Bench, pack: Callable[[Bench], bytes]) -> None:
    sent, name = pack(bench), bench.new_disk()
    command = [MILLPOND, "disk", "import", name, "-", "--sha256", hashlib.sha256(sent).hexdigest()]
    text = sent.decode("latin-1")
    options = {"env": bench.cluster.env, "encoding": "latin-1"}
    cut = run(*command, input=text[:-512], status=1, **options)
    assert "standard input is damaged" in cut.stderr
    run(*command, input=text, status=0, **options)
    assert_same(bench.cluster.read(name), DISK)

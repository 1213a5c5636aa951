# An OVA that contradicted its own manifest was imported

**Found by.** A review of the known silent losses, by a model.

**How it showed.** One flipped bit in an OVA's raw disk gave exit 0 and wrong bytes, though the `.mf` beside it had the right SHA-256.

**Cause.** The manifest was skipped as one more file that is no disk.

**Fix.** `tools/image/checksums.cc` holds every member of an archive against every list of checksums in it, after all are unpacked,
so their order does not matter. `disk import --sha256` does the same for a file that carries none.

**Choices.**

- A manifest that is skipped in silence is the same bug again. So in an OVA a line that cannot be read, a listed file that is
  missing, and a manifest with no checksum are refusals. An empty manifest was at first let through; of 11 rewritings of one
  manifest (line ends, encodings, an empty file), it was the only one that imported changed bytes.
- Names come in UTF-8, UTF-16 or a Windows code page, with folders of the machine that wrote them. In place of guessing the
  encoding, a name that fits no member is matched by its checksum. A changed file then counts as missing, and is refused too.
- The algorithm is told by the digest's length, since its tag is `SHA256`, `SHA2-256` or absent.
- An edited `.ovf` is refused, although the disk may be sound. The way out is to unpack the archive.
- `SHA256SUMS` often lists files that are published apart, so outside an OVA only the members that are there are checked.

**What remains.** With no checksum, a changed, padded or cut file can be a valid image of other bytes. Three tests that were expected
to fail for this now give `--sha256`, and expect a refusal.

**Test.** `tests/cluster/test_image_checksums.py`. All of it failed on 0.6.0. The manifests are written by the tests in the forms of
those tools, and none came from VMware or VirtualBox itself.

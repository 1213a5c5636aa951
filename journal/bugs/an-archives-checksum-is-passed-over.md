# An archive's checksum was passed over

**Found by.** Two independent tests, of the operator's tools and of users' reports about other systems, by models.

**How it showed.** A damaged image was imported with exit 0, though its archive had its checksum: a digest alone, one of standard input, one from `sha256sum --zero`, or a list named `SHA256SUMS.txt` or `CHECKSUM`.

**Cause.** Outside an OVA, a line that could not be parsed, or that named no member, was dropped. A list was known only by its last ending.

**Fix.** The default is turned round. Any long hexadecimal word in a list is a checksum. Once one fits no member, or is cut short, or a list has none, the image passes only if some checksum
fits it, at any stage of unpacking. That also covers a checksum from before compression, and an image that was renamed, which no report had.

**What the first form broke.** An independent test of it, by a model, had five sound archives called damaged: with BLAKE2 or SHA-3 digests, a stale `.bak` list, or a stale line for a `README`. Each algorithm of a digest's length is now tried,
and outside an OVA a mismatch counts only for the image's own files. It also passed lists whose digests were spaced or in base64. Those are now refused, with the reason.

**Not taken.** A pattern for each form would have left the next one open. Refusing every line that fits nothing would refuse a publisher's list of all its files.
Reading every small member as a list costs too much in an archive of 2,000 files, so a checksum in a `README` is still not seen.

**Tests.** `test_a_checksum_of_any_form_is_heeded` and those after it, in `test_image_checksums.py`.

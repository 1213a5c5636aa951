# Three forms of GNU tar imported a part, and exited 0

**Found by.** An independent test of the operator's tools, by a model, with archives that GNU tar wrote.

**How it showed.** The last volume of `tar -H pax -M` gave the tail of a disk as a whole one. Two tars in a row gave the first alone, if it was padded by over 1 MiB or the second was of the oldest format.

**Cause.** [The earlier fix](a-tar-cut-between-members-is-imported.md) looked at 1 MiB, and for the word `ustar`, although the code that tells a file's kind already knew a header by its checksum.
In the pax format the rest of a file is an ordinary member, marked only by its name and a global header that libarchive passes over.

**Fix.** All zeros are skipped, and that one test of a header is used. A member in a folder `GNUFileParts` is refused.

**Tests.** `test_two_tars_in_a_row` and `test_the_last_volume_of_a_tar`, in tests/cluster/test_image_files.py.

**Again, in the gnu format,** as a model reported. There the rest of a file has a type of its own, which was passed over like a link. A last volume with only that was refused as holding no disk. One that also
held a whole second disk gave that one as the archive's only disk, and exited 0. The type is now read from the header, and refused. The first guess was that the rest itself was imported, which
none of six forms showed. A volume that begins exactly between two files has no mark, and passes.

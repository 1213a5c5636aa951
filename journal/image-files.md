# Importing an image, or refusing

## The problem

`disk import` handed its file to `qemu-img convert`, and exited 0 with wrong bytes in many ordinary cases.
`qemu-img` is built to run guests, for which a lenient reader is right, so it gives the same wrong bytes and is no
oracle. The tests compare with the raw disk from which each file was made.

To size the largest kind, one 3 MiB disk was written in nine forms (four of qcow2, two of VMDK, VHD, VHDX, VDI), and
each was cut at 30 seeded places:

| Of 270 cut files | Wrong bytes, exit 0 | Refused | The right disk, since only padding was lost |
|---|---|---|---|
| ee50c2d | 136 | 107 | 27 |
| Now | 0 | 243 | 27 |

With one to three bytes of the header changed instead, 270 more files gave no crash and no hang.

## Finding a cut

QEMU's block layer reads zeros past the end of a file. A lost data cluster is therefore zeros, and a lost table says
that nothing was ever allocated.

| Option | Why not |
|---|---|
| `qemu-img check` | Not for raw, VHD or flat extents, and it takes a lost VMDK table for an empty one |
| `qemu-img map`, against the file's length | Blind to lost tables, and gives no place for compressed clusters |
| Serve the file to `qemu-img` over NBD, and fail reads past its end | One mechanism for all formats, but QEMU pads before it asks. A longer export would move the footers of VHD and VMDK |
| Read the formats ourselves | All their decompression and logs, for no gain |
| **Walk the tables ourselves, and let `qemu-img` copy** | Chosen. 20 to 60 lines a format, and the refusal comes before any data moves |

The first three were set aside by reasoning, not built.

A whole qcow2 can end in the middle of its last compressed sector, so its length alone does not tell. That one cluster is
decompressed. A raw image has no tables, but a GPT, MBR, ext4 or XFS on it knows how long the disk was.

## Which files an image may read

The old guard asked `qemu-img info` what the image named, and checked the answer. That failed three ways: `info` had
opened the extents by then; it reports a name that is not UTF-8 as another name; and it looked for a data file in the
working directory, where the guard did not.

Any guard that parses names beside QEMU can disagree with it. So QEMU no longer follows a name. We open each file,
and give QEMU an explicit graph of `/proc/PID/fd/N`. A VMDK's descriptor is written anew for it. That also mended
something found on the way: QEMU skips `RDONLY` and `ZERO` extents in silence, and so shifts the rest of the disk.
Landlock would confine `qemu-img` too, but not on every kernel, so it could only have been a second guard.

"In the image's folder" was too wide, since people download to their home. A named file must now be an image itself.
What remains is another VM's image in the same folder, which nothing tells from a true backing file. The command
lists what it read.

## Packed files

They are unpacked to an unnamed sparse file. Streaming into the disk would spare that room, but only for raw: the
other formats are read out of order, and gzip and bzip2 do not say how long the disk will be.

libarchive reads the archives, xz, bzip2 and lz4. It does not check gzip's CRC, and it refused `zstd --long=31`, so
those two use zlib and libzstd. Layers come off one at a time, because a tar reader stops before the
compressor's last checksum.

## Also found

- QEMU sizes a VHD by cylinders and heads unless it knows the maker, and drops the end of a VirtualBox disk.
- It believes a header at the start of a fixed VHD, which the guest wrote. A fixed VHD is now read as raw.
- A first version knew a tar by its `ustar` mark, and imported a V7 tar as a raw disk. It now checks the header's sum.

## Exports to a device

VHD, VHDX, VMDK and VDI grow from the end of their file, or take unwritten bytes for zeros. Zeroing the device first
would mend only the second, so those are refused. Raw writes its zeros, and qcow2 never reads what it has not written.

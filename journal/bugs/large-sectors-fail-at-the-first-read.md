# A device with sectors over 4 KiB failed at its first read

**Found by.** A model's reading of the kernel's documents.

**How it showed.** The drive stopped with "Invalid argument".

**Cause.** Direct I/O of one block is not possible there, and nothing asked.

**Fix.** `init`, `join` and each start of a drive refuse it, and name the size.

**Cost.** None.

**Tests.** `test_a_device_with_large_sectors_is_refused`.

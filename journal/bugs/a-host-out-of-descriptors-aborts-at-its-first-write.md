# A host that was out of descriptors aborted at its first write

**Found by** an independent test of what the product assumes of its libraries, by a model.

**How it showed.** With a limit of 1,024 descriptors and 960 readers, one write ended the host.

**Cause.** libgcrypt was started at its first use. It then reads a file in `/proc`, and aborts if it cannot open that.

**Fix.** It is started with the program, so in managers too.

**Test.** `CipherDeathTest.ItsFirstUseNeedsNoFileDescriptor`.

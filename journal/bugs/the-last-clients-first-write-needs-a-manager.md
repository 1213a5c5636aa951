# With the manager down, a disk's only VM hung at its first write

**Found by.** An independent test of VMs and their clients, by a model.

**How it showed.** A tool had had the disk open as the VM started, and had left long before.

**Cause.** The VM was recorded as a reader, and nothing promoted it. Becoming the writer needs a commit.

**Fix.** The commit that records a client's leaving makes a lone reader the writer, with the number of the disk's last
record, so that it is nobody's rival until it has written.

**Cost.** None. If the tool is still there, the first write needs a manager as before.

**Test.** `tests/unit/host/holds_test.cc`: `TheLastOfTwoClientsWritesWithoutTheMetadata`,
`AReaderThatIsLeftAloneKeepsNobodyFromWriting`.

**Rejected.** Promoting at every tidying: an opening would make an old tool the writer ahead of the VM that is starting.

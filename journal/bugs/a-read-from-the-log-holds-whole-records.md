# A read from the log held every record that it touched

**Found by.** An independent test of cut and slow links, by a model.

**How it showed.** Four reads of 4 MiB, over 1,000 overlapping writes that were only in the log, took a host with `memory = 256M`
to 657 MiB.

**Cause.** A read fetched each record whole for a piece of any size, and kept them all until the last had come. None of that was
counted.

**Fix.** A read fetches about a MiB of records at a time, copies its pieces out and drops them. Fetches share 1/64 of the host's
memory, and hold it for one pass over the logs. One disk takes a quarter at most. The same steps now peak at 118 MiB.

**Cost.** On a small host, long reads of writes that are only in the log have fewer fetches in flight.

**Test.** `tests/unit/host/host_memory_test.cc`: `AReadOfSmallPiecesOfLongWritesHoldsFewOfThemAtOnce`.

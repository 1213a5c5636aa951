# Listing a host's exports overran its memory

**Found by.** An independent test of the core, by a model.

**How it showed.** With 12,000 clones, 32 clients sent `NBD_OPT_LIST` at once to a host of 64 MiB. Its peak went from 29 MiB to over 200.

**Cause.** Each client's request read every disk's whole record, and queued all its replies.

**Fix.** One list is made at a time, of names only, and is shared by all who asked before it was begun. Replies wait for the client to read. The same run now peaks at 42 MiB.

**Cost.** A client can wait for the list that is under way, and then for its own.

**Rejected.** One client at a time: while the metadata is away, each would wait out all the timeouts before its own. Joining the list that is under way: it can lack a disk that the client has just made.

**Test.** `Listing.ClientsThatAskAtOnceShareAListAndLaterOnesGetANewOne` counts the lists. It does not measure memory.

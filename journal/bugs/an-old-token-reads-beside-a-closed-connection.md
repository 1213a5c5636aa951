# A client with an old token saw a closed connection's writes arrive

**Found by.** `tests/promises` during an upgrade from 0.6.0, once, as a violation of promises 3 and 4.

**How it showed.** A remote client of a throttled disk closed its connection with megabytes of writes unsent. It asked for a new token, got one from a manager
of 0.6.0, and opened the disk on the same host. It read a sector, and 0.3 s later read the old connection's write there. Its own writes got EPERM, so there was one writer throughout.

**Cause.** TCP delivers a close behind the data, and a throttled disk reads its socket slowly. So to the host the first client was still there, and the second a
reader beside it. 0.6.0 gave a disk one remote connection at a time. Attachments replaced that by one connection for each token, and by saying, when a token
is made beside a writer, that it only reads. A token from an old manager fell between the two: nobody had told its client.

**Wrong guess.** That the new connection had not waited for the records of the old. No record had been numbered yet.

**Fix.** Such a token is refused while the disk has a relayed writer on that host.

**Test.** `Tokens.OneOfTheLastReleaseWaitsForARelayedWriterToLetGo`.

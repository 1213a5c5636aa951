# A message that was damaged on its way gave a guest EIO

**Found by.** A test of a lead from a model's reading: that a read which a migration passes on carries no checksum.

**Wrong guess.** The lead was false, and stood among the known issues for two releases. That read is a protobuf message, and each of those has a CRC. A bit that flipped on the way was never served; one that flipped [after the parser](a-bit-that-flips-in-a-migrations-read-is-served.md) could be.

**How it showed.** The test flipped a bit of the reply as the destination's host received it. The guest got EIO, against promise 6.

**Cause.** A message that failed its checksum gave the error that damaged storage gives. Callers pass that one on, and try again only after a lost message.

**Fix.** `rpc::decode` treats it as lost, for every method. A list of references, which has the same encoding, keeps the old error.

**Test.** `Migrating.ABitThatFlipsInAReadThatIsPassedOnCostsOnlyAnotherTry`.

**A command's answer.** An independent test of that fix, by a model, flipped a bit in the manager's answer. Four commands of four exited 1, and had taken effect: the answer was decoded after the loop that repeats a
command. Its checksum is now looked at inside. The test is `Commands.OneWhoseAnswerIsDamagedIsRepeatedAndTakesEffectOnce`.

**Left.** A damaged TLS handshake cannot be told from a wrong key, and is reported as one.

## A damaged TLS greeting gave it EPERM

**Found by** an independent test of that fix, by a model, which changed two bytes of one greeting between two hosts. Three reads of a migrating VM failed. A starting node exited, and a command failed.

**Cause.** A damaged greeting fails just as a wrong key does, and callers believed the first such failure.

**Fix.** A connection is refused only after three handshakes in a row have failed. A destination that is refused even then waits and asks again, since no owner denies a read.

**Cost.** A process with a wrong key makes three handshakes for one, within the same 2 s.

**Tests.** `RpcTest.TellsADamagedGreetingFromAWrongKey` and `Migrating.DamagedGreetingsCostAReadThatIsPassedOnOnlyTime`.

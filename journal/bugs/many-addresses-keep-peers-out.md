# Connections from many addresses kept peers out

**Found by.** A model, on reading the lobby. It was [noted and left](../request-memory.md), though security.md promised otherwise.

**How it showed.** In the simulated world, 10,000 silent connections a second came from 2,000 addresses. A peer whose handshake took over 100 ms was put out, and a new one waited ever longer to be accepted.

**Cause.** With one connection from each address, the lobby put out the oldest, whoever that was. And it gave each 100 ms, so it accepted at most 5,120 a second.

**Fix.** An address that has proved the key has a sixteenth of the places before any counts against it. Once a whole lobby has been put out with no new address proving the key, others are put out at once.
To turn newcomers away instead would have shut out everyone after a restart, when no address is known.

**What is left.** In such a crowd, an address that the process has not met must finish its handshake before 512 others have come, or try again. Nothing in a process helps once the link or its thread is full.

**Tests.** `RpcAmongManyStrangers`. Both failed before.

# Nobody waits for another client's memory

## The problem

A connection had memory of its own, and queued for shared memory beyond that. Whoever held shared memory and was slow
held the queue up: disks under a cap or under overload, and clients that took no replies. The only remedy was to
disconnect a stalled client after 10 s. Nothing helped against a throttled one.

Real processes, a host with 512 MiB, one run on a busy machine:

| A quiet disk's request, ms | ee50c2d | Now |
|---|---|---|
| 4 MiB read, while 16 clients take no replies | 8,681; 10,075; 9,926 | 5.6; 3.5; 1.1 |
| 4 MiB write, beside 60 disks capped at 100 KiB/s with 64 writes queued each | 5,582 | 76 |
| 128 KiB writes, beside 60 such disks with 48 writes of 1 MiB queued each | 26,582; 3.0; 1.5 | 1.9; 1.1; 1.7 |
| 128 KiB writes, beside 60 such hogs with no cap, and pools that take 20 MiB/s | 2,923; 2,645; 2,547 | 1.5; 93; 267 |

The three requests of a row follow each other at once. In the last row that is more than a fair share, which would allow one
such write in about 260 ms.

## Options

| Option | Why not |
|---|---|
| Admit a write before reading its payload | It helps against caps only. A client that stalls in mid-payload, or takes no replies, is found out after it has the memory |
| A reserve for clients that have been prompt | The same: each stalled client was prompt until its last request |
| Disconnect sooner | A paused VM would lose its connection, and the wait would only shrink |
| **Never queue: serve a long request in pieces, through the connection's own memory** | Chosen |

Only the last was built. The others fail by argument, since memory cannot be taken back from a socket's backlog.
It also removed the queue and the disconnection.

## What it costs

- A piece is 256 KiB, because a write of that size is promised to be whole or nothing. So each connection may hold
  260 KiB where it was 68. A waiting socket's read-ahead went from 256 KiB to 64, which leaves the worst case as it was.
- Pieces go one after another, and each counts as a request in the metrics, though not against a limit.
- A read's data stays in one chunk, so `DF` holds. Its outcome follows in a second. A simple reply has already said
  "success" when a later piece proves damaged, and the protocol then leaves only closing the connection.
- A stalled client now keeps its loan for good. Others are then less deep, but never stopped.

## Handshake slots

The same kind of fault: 512 silent connections took every slot of a cluster port for 5 s at a time, and 256 those of the
remote NBD port. Both now use one `Lobby`. Plain "oldest first" would let a fast flood push out a real client in
mid-handshake, so the victim is the oldest of the address that has most. Nobody is put out in their first 0.1 s, or a
crowd of real hosts would undo each other's work. A flood from very many addresses can still do harm.

# The storm's workload and its client

The storm is both the benchmark and a test, so the risk is a workload that flatters the design or a
check that cannot fail. We have no trace of a boot storm. The rates are the site's; the shape is our
guess, and where we had to guess we took the side that costs Millpond more.

## Choices that could have flattered us

| Question | Easy choice | Chosen, and why |
|---|---|---|
| Which desktops share a host? | Clones of one image, so that 29 of 30 boot reads hit the host's cache | Chance. Thirty desktops then hold about 19 of 30 images (arithmetic), and most boot reads reach a node |
| Cold caches | Write the images through any host | A spare host writes them. It needs no command to drop caches, and so no trust in one |
| Boot reads | Random reads in a small image, which soon repeat | An order that reads no block twice, in an image sized so that the busiest desktop never finishes it |
| Overwrites | A small hot set, which destage would mostly drop | Little: 3.6 GiB of writes became 7.7 GiB in two copies in the pool |
| Reading back | On the same host, from its cache | After a detach, on another host |
| Overload | Stop at the end, and forget what was never sent | Those requests count with the time that they waited |

Two choices go the other way. The nodes' caches are not emptied. And 17% of writes cover part of a
block, where a disk with a misaligned partition would have nearly all; `bench/compare` measures that
case in a row of its own.

## Checking reads that race with writes

A copy of each disk is too large, and a copy of its state for each snapshot would stall the client
that is being timed. So a desktop keeps only a list of its writes, and for each block the writes that
touched it. A read and a snapshot are then the same thing, a window in that list, and one function
judges both.

That needs an order for each sector's writes, so overlapping writes are never in flight together.
Making the second one wait would have put the client's queueing into the tail. It is aimed elsewhere
instead.

`tests/unit/bench` runs whole storms against storage that lies in six ways, down to one flipped bit
and one dropped write, and each is caught.

## libnbd, or a client of our own

The client shares the machine, and libnbd makes several system calls for each request. We built a
second client on the event loop's own io_uring streams (commit `6ca959c`) and alternated the two: 300
desktops for 5 s, on a machine that was busy with other work (load 26 to 29), so only CPU time is
given.

| CPU for each request, µs | Client | Hosts |
|---|---|---|
| libnbd | 40.2, 40.0, 41.3 | 84.1, 90.4, 91.5 |
| Our streams | 35.2, 29.8, 31.1 | 78.8, 76.5, 89.1 |

It saved about a quarter of the client's time, less than we expected: in a profile of the libnbd
client the two largest entries, 28% together, were waking the peer and being woken, which no client
avoids. It also made the hosts look cheaper, probably because it sends a header with its payload, and
several requests, in one call. A benchmark's client should not help the server, and one that shares
the server's wire definitions checks less. We kept libnbd.

## A hang in the client

One storm in about 36 finished its schedule and then waited, with nothing moving. Its logs were lost,
so this is the likely cause and not a proved one. Told that its socket is readable when it is not,
libnbd 1.14 starts to wait for a reply, and queues new requests unsent until one comes. With none in
flight, that is for ever; a five-line script shows it. And an io_uring poll does report such a thing,
presumably when the bytes were read between the sender queueing them and waking the socket: a test
program saw it twice in 837,000 polls. Two instrumented storms did not meet it.

The client now confirms each wake-up with `poll`, at the price of one more system call, and names any
request that waits 10 s. The CPU figures above are from before that.

## Our own client after all

That choice was made for 600 desktops. At 2,400, libnbd's 45 µs a request would be 11 of the machine's 32 cores. Now libnbd makes the
handshake, and the storm speaks the transmission phase itself. It keeps the two things that libnbd was kept for as far as it can: its
constants come from the specification and not from the server's headers, and it takes structured replies, as QEMU does. Other servers, and TLS, still get libnbd.

One run each, of 900 synthetic desktops for 8 s, against `before-redesign`:

| CPU for each request, µs | Client | Hosts | The client's lag, p99 in ms |
|---|---|---|---|
| libnbd, 100 desktops a thread | 46 | 93 | 0.71 |
| Our own, 150 a thread | 34 | 81 | 0.43 |
| The floor, which makes and checks no data | 29 | 45 | |

The aim was the floor's 29, and it is missed. In a profile 63% is the kernel, and half of that is waking and being woken. Ours is 30%, with no entry
above 3%. Hosts look cheaper again, though these two runs also differ in `--settle`. So compare commits with one client: `bench/storms --client`.

Busier threads find more to do at each wake-up: 23 µs at 900 unordered desktops, and 19 at 2,400 synthetic ones. In both the cluster
was behind and the machine short of cores, and the client's lag was 9 and 110 ms at p99. That it keeps time at those sizes is not shown.

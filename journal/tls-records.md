# TLS records of our own, and a host on several cores

## The problem

A host was one thread, and with TLS that thread did all the encryption too. Flat out, it read 692 MiB/s from the nodes.
By reading, OpenSSL's record layer and our stream around it copied each byte three times on the way out and three or four
on the way in. One `SSL` object also serves both directions, so it can be on only one thread at a time.

## Records

| Option | |
|---|---|
| Keep `SSL_read` and `SSL_write`, and trim our side | Two copies stay in each direction, and the directions stay tied. Not built |
| The kernel's TLS | The test machines' kernel lacks it, and old kernels cannot change keys. Not built |
| **OpenSSL's handshake and cipher, with the framing of RFC 8446 in `tls/records.cc`** | Chosen |

This goes against preferring a library, so it is narrow: one cipher, and after the handshake only data, key updates and the
closing alert. Nothing on the wire changed. The tests run it against OpenSSL's own record layer through padding and key
updates in both directions, flip every bit of a record, and use GnuTLS through libnbd and QEMU.

Copies of a 4 KiB block in user space, from `bench/request_cost.py counts`:

| | In the clear | With TLS |
|---|---|---|
| A write: host; each node | 1; 2 | 1; 1 |
| A read that misses: host; node | 2; 1 | 1; 1 |

TLS has fewer, since decrypting is what moves the bytes out of the socket's buffer.

## More cores

Giving disks to several loops would have meant sharing the cache, the links and the credits between threads, or having
each of them several times. But a busy host's time goes to copies and to AES, which need no state of a disk. So the disks
stay on one thread, and a loop that is *strained* hands over transfers of 32 KiB or more:

- Socket copies go to io_uring's own workers, by one flag on the submission.
- Sealing and opening go to helper threads, one job at a time for each direction of a session.

Strain is the thread's own CPU time over 20 ms: on above 70% of a core, off below 20%. A desktop host uses about 25%,
and never pays the two wake-ups. A machine with no core to spare keeps the share low, and so gives no help.

`bench/request_cost.py busy --disks 8 --seconds 2`, one run each on an idle 32-core virtual machine. MiB/s, and the host's cores:

| | No help | **Help from 32 KiB** | Help with every send |
|---|---|---|---|
| 1 MiB reads, 4 deep | 2,605; 1.0 | 6,994; 3.1 | 7,516; 3.3 |
| The same with TLS | 692; 0.9 | 5,918; 3.4 | 5,913; 3.1 |
| Random 64 KiB reads, 8 deep | 3,406; 0.9 | 8,758; 3.4 | 8,958; 3.3 |
| Random 4 KiB reads, 16 deep | 859; 0.9 | 1,001; 1.3 | 964; 1.4 |
| 1 MiB writes, 2 deep | 483; 0.7 | 493; 0.9 | 485; 0.9 |
| The same with TLS | 297; 0.9 | 445; 1.6 | 392; 1.5 |
| One disk, 1 MiB reads, 1 deep | 2,930; 0.7 | 2,812; 0.6 | 2,452; 0.7 |

The data fits the host's cache, and only the first two rows start cold. The second overstates the gain: the quicker
host spends more of its two seconds on hits. Writes in the clear are not bound by the host. The last column was the same
code with another constant, and gains nothing. Small requests stay bound by the one thread, at about 250,000 a second,
which is 80 times what 30 desktops ask.

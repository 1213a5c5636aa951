# A host's CPU

## The cipher between machines

A profile of the whole site showed `strcmp` in hosts and in logs. It was OpenSSL 3.0, which looks its parameters up by name for each record.
Storms on one machine had hidden that, and the cipher's whole cost, since they use no TLS by default.

ns to seal a record of AES-128-GCM, in a loop, on an AMD EPYC with VAES:

| Bytes | 104 | 4,212 | 16,384 |
|---|---|---|---|
| OpenSSL 3.0 | 353 | 1,069 | 3,447 |
| libgcrypt 1.10 | 174 | 948 | 3,234 |
| **Intel's ipsec-mb 1.3** | 60 | 327 | 957 |
| That, on four threads at once | 258 | 421 | |

In one storm of 360 desktops with TLS, every other host had the change. The cipher went from 9.4% of a host to 3.3%, and a request from 83 µs to 78.

It costs a dependency that only x86-64 has, so OpenSSL stays for other processors, and is the model in `gcm_test`. Each call of the library clears one global error code, which is why threads slow each other.
Nothing changes on the wire.

Single disks were run with TLS, old and new in turn, by `bench/one-host`. On that busy machine one build's runs differed twofold, so they show only that nothing has collapsed.
The new build has tcmalloc too. Hosts' µs a request:

| | Before | After |
|---|---|---|
| Eight disks' writes | 45; 29; 30; 40 | 30; 33; 33 |
| Eight disks' uncached reads | 24; 18; 21; 33 | 33; 24; 17 |
| One write at a time | 81; 145; 46 | 184; 103 |
| 1 MiB writes | 3,050; 3,130; 3,070 | 3,280; 2,760 |
| 1 MiB reads | 1,270; 1,300; 1,380 | 1,310; 1,090 |

## Where the rest goes

480 synthetic desktops on eight cores of a 32-core VM, with files in memory, no TLS, and tcmalloc. The other cores had a load of 40 to 130, so whole runs cannot be compared, and no p99 here means anything.
The VM has no counters of instructions or of cache misses. A host took 70 µs a request when it woke 0.59 times for each, 53 at 0.35, and 48 at 0.09.

| | Share | µs | The least that it could take |
|---|---|---|---|
| The kernel: sockets, and waking others | 44% | 31 | The floor, which does little else, takes [40 to 46](storm-device.md#where-the-cpu-goes-at-1800) in all. Loopback charges the sender for the receiver's half too |
| Our code | 34% | 24 | No function has 1% |
| The blocks' cipher | 7.6% | 5.3 | By estimate 3.2 passes over a block at 1.2 µs, so 3.9 |
| The allocator | 4.0% | 2.8 | |
| Copies and the rest of the C library; checksums | 3.2%; 2.9% | 2.2; 2.0 | A checksum takes 0.09 µs a block from the processor's cache. The rest is the wait for memory, which a copy would otherwise have |
| Clocks, protobuf, liburing | 3.3% | 2.3 | |

A request takes 0.03 page faults. In recorded boots the kernel has 53%, the cipher 6%, LZ4 5% and checksums 5%. An idle host wakes about 30 times a second, for 0.4% of a core.

Our code's hottest instructions are first loads and stores through pointers, and the 45 hottest have a fifth of its time. Its user time hardly falls in larger batches: from 40 µs to 33, with a sixth of the wake-ups.

## What did not help

Hosts of one storm had different switches. The figure is their samples for each 100 in the kernel and the cipher, which the switches leave alone. One host differs from another by a tenth, and this figure by about 1%.

| Trial (23acc469) | Two storms |
|---|---|
| None | 216; 252 |
| Prefetching the connection and the disk as a request comes | 216; 255 |
| Prefetching the next spare, and the next block for its checksum | 217; 258 |
| No spares, but only tcmalloc's own caches | 218; 255 |

So `spares` no longer earns much, and could go with the next change that rebuilds everything.

Recorded boots take 2 to 3 page faults a request, on a worker, while the cache borrows memory. That is 4% of a host.

| Trial (e616d9a5) | The worker's samples | All |
|---|---|---|
| None | 17 | 173 |
| Each slab populated by one call | 16 | 173 |
| Slabs in huge pages | 41; 33 | 197; 189 |

Huge pages probably come from memory that the hypervisor has yet to find.

## Not built

| Idea | Why not |
|---|---|
| GCM-SIV of our own, with 512-bit instructions | It might save 5% of a host, but would be a cipher that nobody else keeps. No library in Debian 12 is faster at it. libgcrypt 1.12, preloaded from conda-forge, took 0.81 µs to encrypt a block and 0.95 to decrypt it, against 1.11 |
| No decryption to check each write | About 2%, for the guard against a bit that flips while a block is packed |
| One crossing to the first loop for a booting clone's miss, not two | The first asks whether the blocks are favoured. Only hosts with over 32 disks, or with a busy one, cross at all. Its cost was not measured |
| Replies by `splice`, with no copy | A slab could not be reused until the client had read it, which the host does not hear of |

## What stands in the way

A host is still at one and a half times the floor or more. Without its own code altogether it would be at the floor, and that code has no peak. Only fewer messages for each request, or a front end that is no socket, would take off much more.

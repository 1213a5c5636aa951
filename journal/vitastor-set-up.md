# Why our Vitastor was slow

Our Vitastor had a half to a third of the rates of an independent comparison, and a write p99 of 422 ms at 480 desktops where that had about 10.
Until that was explained, [every ratio](three-systems-in-turn.md) flattered us.

**Most of the storm's gap was our set-up. Most of the rates' gap is what a message costs on this machine**, which Vitastor's own client threads can hide for one disk.

Each figure here is one run of c606dfb3, on eight cores of an AMD EPYC VM with files in memory. The other 24 cores were full, and some stray work reached the eight. Rates within a fifth of each other are level.

## The two set-ups

| | The independent one | Ours, before | Now |
|---|---|---|---|
| Build | Not stated | Its build files force `-O3`, with assertions. isa-l, no isa-l_crypto | The same, with tcmalloc preloaded |
| Store, objects, groups, immediate commit, zero-copy | New, 128 KiB, 96, on, off | The same | The same |
| OSDs | 3 | 3 | 6 in storms and for eight disks |
| Files in memory | Through io_uring's workers | The same | Inline |
| The storm's clients | One for each disk, on io_uring | The same | On epoll |
| The driver's threads | Not stated | **32, on eight cores**: `hardware_concurrency` ignores the affinity | 8 |
| Connections to OSDs | Not stated | Made in the storm's first second, while Millpond's were open | Made before it |
| fio | No checks stated | Makes and checks a CRC for each block | The same, as for Millpond |

## Storms

480 synthetic desktops. CPU is µs a request.

| Set-up | p99, ms: writes; reads | CPU: OSDs; client |
|---|---|---|
| As it was | 5,177; 5,046 | 80; 86 |
| Inline files, epoll, connected beforehand | 3,801; 3,670 | 64; 72 |
| Those, six OSDs and eight threads, but clients on io_uring | 385; 356 | 65; 70 |
| The same on epoll | 54; 31 | 68; 62 |
| And tcmalloc | 33; 13 | 70; 62 |
| Millpond af828449, a minute later | 26; 26 | hosts 71; nodes 37; client 21 |

**An OSD is one thread, and all three were full** while an eighth to a fifth of the cores idled. 47,000 requests a second at 64 µs are three cores exactly, so the queue grew for the whole storm, and small changes in the machine's speed gave 176 ms or 5 s.
Millpond's nodes have many threads, so three of each was never like for like. The independent run's OSDs took 63 µs too, and must have been near the same edge.

I expected the first touches of sparse files in memory to matter. They are 2% of all samples, and Millpond's pools pay them too. The rest of the profile is flat, and a fifth of it is sending on loopback.

## Rates

Thousands of 4 KiB requests a second, or MiB/s.

| OSDs; client threads | One disk: writes | Reads | Eight disks: writes | Reads | Sequential: writes | Reads |
|---|---|---|---|---|---|---|
| 3; 0, as it was | 38 | | | 121 | | |
| 3; 0, inline files | 43, 40 | | | 150 | | |
| 6; 0, inline files | 33 | | | 142 | | |
| From here on with tcmalloc too: 3; 0 | | 38 | 53 | | 795 | **1,388** |
| 6; 0 | 35 | 32 | **57** | **155** | 915 | 1,080 |
| 6; 0, not encrypted | 45 | | | 182 | | |
| 3; 1 | **64** | **146** | 55 | 97 | **1,243** | 864 |
| 3; 2 | 46 | 147, 142 | | | 1,106 | 917 |
| 3; 2, and an I/O thread in each OSD | 49 | | | | 741 | 783 |
| 4; 3 | 39 | | | | 1,008 | 962 |
| 6; 1 | | | 52 | 110 | | |
| 6; 4 | 34 | 52 | | | 1,099 | 1,135 |

Each row of the manual uses the set-up that is bold here.

- **One send of 4 KiB on loopback takes 11 µs here**, with the receiver's side and its wake-up. That is more than the 8 µs that a whole write cost the independent run's client. fio's one thread was full, with half of its time in `sendmsg`.
- **Its library sends each request at once**, since the send before it has always ended. With a client thread, requests queue behind a send and go together. A read then costs the OSDs 9 µs and not 35, which is the independent run's order of cost.
- **io_uring gives each transfer of a file in memory to a worker thread.** That cost the OSDs 33 µs of a write's 98, and 8 of a read's 27. A drive would not, and Millpond avoids it.
  `O_NONBLOCK` on the open file stops it, so the tool sets that from outside, and Vitastor's request path is unchanged.
- Release 3.2.3, which ran the independent fio rows, has the same code for sending.

Millpond pays the same price for each message. It sends fewer, because a host joins the requests of a turn.

Not tried: autogroups, since each system's processes share one session (but 0.8.4's); smaller objects; isa-l_crypto, which Debian 12 lacks. One line of c606dfb3 does not compile without RDMA, and was guarded.

# The code against its specifications

The simulator replaces the kernel, etcd and the libraries with our own beliefs about them, so it cannot
find a wrong belief. This is a reading of the sources against the code. Unless a row says otherwise, its
test was seen to fail before the fix.

| Source | How much was read |
|---|---|
| NBD's `doc/proto.md` | All: the first 10,000 characters at 014ba1a, the rest at 174ad55. Both predate extended headers, which we do not offer |
| etcd 3.4.23's documentation | All of api, api_guarantees, limit, api_grpc_gateway, maintenance, runtime-configuration and recovery; design-learner's part on 3.4; the reference that is generated from rpc.proto, for ranges, transactions, compaction and members |
| Linux man-pages 6.03 | The list of calls is the program's imports from the C library. Whole, or all but their history and examples: open, read, write, readv, fsync, fallocate, flock, link, rename, close, lseek, truncate, syncfs; accept, bind, connect, listen, shutdown, recv, send, getpeername, getaddrinfo, getgrnam; epoll, epoll_ctl, epoll_wait, poll, timerfd_create; execve, getrlimit, setpriority, pidfd_open. Results, errors and bugs for 34 more, such as mkdir, mmap, fork and posix_spawn. Our options in tcp, socket, unix, prctl and ioctl_tty, and the part of signal on interruptions. Not read: proc, and what libstdc++ calls for us |
| liburing 2.3 | io_uring_enter; our flags in io_uring_setup; the pages on buffer rings, a registered ring, timed waits, and preparing a read, fsync, recv, sendmsg or cancellation |
| OpenSSL 3.0, libcurl 7.88 | OpenSSL's pages on the handshake, reads, writes, shutdown, tickets, key updates, pre-shared keys and SSL_get_error, but not those on making certificates. libcurl's on the multi interface and its callbacks, timeouts, signals, proxies and authorities |
| RFC 8446 | 4.2.11 and 5.1 to 5.4, in the working group's source. 5.5 only as others quote it |

## etcd and libcurl

| Mismatch | Fix | Test |
|---|---|---|
| **libcurl sends a request again if a reused connection dies unanswered** (curl's pull request 18417 describes it). The second copy of an applied commit fails its comparisons. A transaction searches the history only if it repeated a commit itself, so it took that answer as final, and told its caller that an applied commit was refused | The pre-request callback aborts a second sending | `Store.NeverResendsACommitWhoseAnswerIsLost` |
| A request that ends during a look-up makes libcurl wait for its resolver's thread, on our loop | `CURLOPT_QUICK_EXIT`, which is meant for a program about to exit: the thread ends by itself | `Http.DoesNotWaitForALookUpThatItHasGivenUp` |
| etcd admits one learner. With five members, one that died while rejoining kept out every other that restarted, after that one had given up its place and its data | Wait for a learner that runs; remove one that has not for 5 s; only then leave | `Members.ADeadLearnerKeepsNobodyOut` |
| `endpoint status` and `snapshot save` are local, so a member that is cut off gave an old backup without a word | Ask for `health`, which needs a quorum. Failing that, take any member's and warn | `test_a_backup_says_when_no_quorum_vouches_for_it`. It covers the warning; no test cuts a member off |
| etcdctl obeys `ETCDCTL_API`, and refuses a flag that a variable sets too | Unset them | `test_a_metadata_backup_ignores_etcdctls_variables` |
| Our page said that etcd refuses commits at its quota. It does not charge nested transactions: they took a database with a quota of 20 MB to 104 MB, and still succeeded after a plain put had raised the alarm | The page. Stopping every destage would be worse than growing | By hand |

The first is the only one that could have lost data. No fault test had broken one connection to a member
that stayed up. Our own `rpc` and the choice of manager never resend a call.

Checked and sound: the limits of 128 operations, with nesting, and of 1.5 MiB; no key twice in a batch;
a transaction of only ranges is linearizable, [but for a bug](etcd.md#reads-that-are-not-linearizable); pages share one revision; code 11 for a compacted or a future
revision; every error but codes 3 and 11 is an unknown outcome; omitted zero fields. `count` ignores
`min_mod_revision`, which the documentation leaves open and `Store.KeepsItsContract` pins. We use no watch
and no lease.

Two wrong guesses. I expected the gateway to refuse answers over gRPC's default of 4 MiB, and it passed
7.2 MB of values. I expected a full database to refuse our reads, since they are transactions.

## NBD

| Mismatch | Fix | Test |
|---|---|---|
| `ABORT` must be acknowledged. Before TLS it was not | It is | `ForcedTlsTest.OnlyStartTlsAndAbortAreAnswered` |
| TLS must not be offered without the fixed newstyle flag | Close | `ForcedTlsTest.NeedsFixedNewstyle` |
| TLS must be shut down after `DISC`. No `close_notify` was ever sent | `Stream::finish` | `test_tls_is_shut_down_after_a_goodbye` |
| A query that selects nothing is no error. An unknown bitmap failed the option, and `base:allocation` with it | Ignore it | `test_clients_find_and_use_bitmaps` |
| Our backup client left without `DISC`, and zeroed more than the largest block without `FAST_ZERO` | Both | `test_a_backups_client_keeps_to_the_protocol` |

Checked and sound: the flags of each command, the error for each misuse, skipped payloads, structured
errors, one status chunk for each context, descriptors in whole sectors, `INFO` agreeing with `GO`, and a
failed selection clearing the last. A client's name is escaped before a message repeats it, so messages
are UTF-8.

The server's departures are in [nbd.md](../docs/nbd.md#departures-from-the-specification), which had owned
to only one. Our clients have three. The backup client takes it that a last extent ends within the request,
which our server checks and others need not do. The benchmark's client drops its connection without
`DISC`. It also sends no flush to a server that lacks FUA, so such a server's figures would not be of durable
writes.

## Linux

| Mismatch | Fix | Test, in `test_system_calls.py` or a unit test |
|---|---|---|
| **A failed write-back is reported only to descriptors that were open at the time.** We left an export's sync to `qemu-img`, which ignores the result | Open the file first, and sync that descriptor before the rename | `an_export_that_cannot_be_synced_fails`, `an_export_is_open_before_it_is_written` |
| With `SIGCHLD` ignored by a parent, `waitpid` fails, and we read that as status 0. A copy that failed half way would pass as whole | Reset it at the start | `a_failed_copy_is_noticed_with_sigchld_ignored` |
| `open` returns the lowest free number. With stderr closed, that was the backup, where progress lines would go | Fill 0 to 2 at the start | `no_file_takes_the_place_of_a_closed_stderr` |
| A new directory needs its parent synced, and a mode or owner its file. Set-up did neither | `os::create_directories` | `set_up_syncs_every_name_that_it_makes`. It does not cover owners |
| Only `O_EXCL` refuses a mounted device, and `export --force` did not ask | Ask first | `an_export_spares_a_device_that_is_in_use`, written after the fix |
| **A failed read looks like the end of a stream.** A member of etcd that could not read its log told the roll call that it was behind, and rejoined empty. With an old disk on another member, that loses commits | Exit with the reason | `Wal.ThatCannotBeReadIsNotTakenForAShortOne` |
| Pages that could not be written stay cached. Without `O_DIRECT`, a restarted node would read what never reached the disk | Drop them on opening | `Files.AreNotReadFromWhatAnEarlierProcessLeftInMemory`. It shows that they go, and fails no write-back |
| `io_uring` can answer a transfer with `EAGAIN`, and we took that for a failed device | Send it again. A failed sync stays final | `PassingErrors.FailNoTransferOfAFile`, planted under epoll |
| `ENOMEM` ended a connection. Under epoll, any passing error of `recv` left the socket unread until the next edge | Try again | `PassingErrors.NeitherEndNorStallAStream` |
| `getaddrinfo` cannot be cancelled. With the name server down, look-ups took every thread that files needed | Threads of their own | `LookUps.HoldUpNoFile` |
| `ENOLCK` was reported as another listener, a failure of `getgrnam_r` as no such group, and `EAI_SYSTEM` without its `errno` | Name them | `PassingErrors.AreNamed` |
| The signal mask survives `exec`, so a role whose parent blocked `SIGTERM` never stopped | Clear it at the start | `a_role_stops_although_its_parent_blocked_the_signal` |
| `RLIMIT_FSIZE` kills with `SIGXFSZ`, before any cleaning up | Ignore it, and get `EFBIG` | `a_limit_on_the_size_of_files_is_an_error` |
| `sigabbrev_np` has no name for a real-time signal | Give its number | `a_copy_that_is_ended_by_a_nameless_signal_says_so` |
| Keep-alive does not run while there is anything to send, so a remote client that vanished then held its disk until TCP gave up, which tcp(7) puts at 13 to 30 minutes | Below | `Silence.*`, and in `test_remote_clients.py`, `a_vanished_client_loses_its_disk_and_a_stopped_one_does_not` |

A sync after `qemu-img` would not have been enough. On a virtual disk with one sector that fails writes,
`qemu-img convert` exited with 0, and so did a `sync` of the device after it. The export now fails there.

Checked and sound: short transfers and `EINTR`; a failed sync is final in the log and the pool; buffers and
descriptors live until their completion; a multishot receive is renewed whenever it ends; edge-triggered reads;
`accept` when out of descriptors; `connect` on a full unix queue; short `getrandom`; leases on
`CLOCK_BOOTTIME`; no `fork` during direct I/O. liburing's pages let a ring refuse submissions while its
completions overflow, and we would then spin. This kernel does not, which
`Files.TakeMoreRequestsInATurnThanTheRingHolds` pins.

**A peer that has vanished.** `TCP_USER_TIMEOUT` is the usual answer, but it also drops a paused VM whose window
stays full. So each stream asks `TCP_INFO`, and ends after 75 s of silence in which TCP has asked three times.
With a socket filter dropping a client's packets, in two runs on loopback, its disk was free after 75.0 s
whether it was idle or awaited a reply. With a window that had been full for 225 s, it took 359 s. A QEMU
stopped for nearly ten minutes, with no reply waiting, went on without an error and without reconnecting.

Two wrong guesses. I took it that any answer clears TCP's count of resendings. Only accepted data does, so a peer
that was out of reach for a moment and then had no room would have been dropped while it answered. And the first
cluster test gave two clients a 32 MiB read each on a 128 MiB host. That closed the stopped one after 10 s, by the
older rule on borrowed memory. The test now has memory for both, and another shows that a QEMU dropped by that
rule sees no error.

**Debian 12's kernel, and 4 KiB sectors.** Development is on a newer kernel, so I booted 6.1.0-61 in
QEMU, with only disks of 4,096-byte sectors. The 27 tests of `os`, on both backends, and the 7 of `tls` passed
on ext4. A cluster on io_uring, with one node on two raw devices, imported 48 MiB plus a sector, took a
misaligned write, had all nodes killed, and exported the right bytes to a file and to a device. This was one
run by hand, with no load, and before the last ten rows of the table.

Left as they are:

- A device with logical sectors over 4 KiB is not supported, and fails at its first read.

## OpenSSL

AES-GCM is good for about 2^24.5 full records under one key, about 360 GiB (arithmetic), and OpenSSL 3.0
changes keys only when told to. A connection between nodes can pass that in one repair. A session now changes its
key every 64 GiB: `Sessions.ChangeKeysAsTheyGo`, written with the fix. With the limit lowered to 20 MiB by
hand, QEMU and libnbd read on through the changes.

## The configuration file

Of 25 ways to save or type it, with other line ends, marks, spacing and quoting, none was misread by
`invite`. Five were refused with their line: bare carriage returns, a Markdown fence, a no-break space, an
empty value and an empty file. Nothing was changed.

# The code against its specifications

The simulator replaces the kernel, etcd and the libraries with our own beliefs about them, so it cannot
find a wrong belief. This is a reading of the sources against the code. Unless a row says otherwise, its
test was seen to fail before the fix. The fixes are in 67cfa69 and 58ff598.

| Source | How much was read |
|---|---|
| NBD's `doc/proto.md` | All: the first 10,000 characters at 014ba1a, the rest at 174ad55. Both predate extended headers, which we do not offer |
| etcd 3.4.23's documentation | All of api, api_guarantees, limit, api_grpc_gateway, maintenance, runtime-configuration and recovery; design-learner's part on 3.4; the reference that is generated from rpc.proto, for ranges, transactions, compaction and members |
| Linux man-pages 6.03, liburing 2.3 | fsync whole. The passages that we depend on in open, close, write, readv, fallocate, rename, flock, wait, posix_spawn, accept, connect, send, tcp, epoll, eventfd, getrandom, clock_gettime, io_uring_setup, io_uring_enter, io_uring_prep_cancel and io_uring_prep_recv_multishot |
| OpenSSL 3.0, libcurl 7.88 | The pages on shutdown, key updates, pre-shared keys and SSL_get_error; those on the socket, timer and pre-request callbacks. RFC 8446 only as others quote it |

## etcd and libcurl

| Mismatch | Fix | Test |
|---|---|---|
| **libcurl sends a request again if a reused connection dies unanswered** (curl's pull request 18417 describes it). The second copy of an applied commit fails its comparisons. A transaction searches the history only if it repeated a commit itself, so it took that answer as final, and told its caller that an applied commit was refused | The pre-request callback aborts a second sending | `Store.NeverResendsACommitWhoseAnswerIsLost` |
| etcd admits one learner. With five members, one that died while rejoining kept out every other that restarted, after that one had given up its place and its data | Wait for a learner that runs; remove one that has not for 5 s; only then leave | `Members.ADeadLearnerKeepsNobodyOut` |
| `endpoint status` and `snapshot save` are local, so a member that is cut off gave an old backup without a word | Ask for `health`, which needs a quorum. Failing that, take any member's and warn | `test_a_backup_says_when_no_quorum_vouches_for_it`. It covers the warning; no test cuts a member off |
| etcdctl obeys `ETCDCTL_API`, and refuses a flag that a variable sets too | Unset them | `test_a_metadata_backup_ignores_etcdctls_variables` |
| Our page said that etcd refuses commits at its quota. It does not charge nested transactions: they took a database with a quota of 20 MB to 104 MB, and still succeeded after a plain put had raised the alarm | The page. Stopping every destage would be worse than growing | By hand |

The first is the only one that could have lost data. No fault test had broken one connection to a member
that stayed up. Our own `rpc` and the choice of manager never resend a call.

Checked and sound: the limits of 128 operations, with nesting, and of 1.5 MiB; no key twice in a batch;
a transaction of only ranges is linearizable; pages share one revision; code 11 for a compacted or a future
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

| Mismatch | Fix | Test, in `test_system_calls.py` |
|---|---|---|
| **A failed write-back is reported only to descriptors that were open at the time.** We left an export's sync to `qemu-img`, which ignores the result | Open the file first, and sync that descriptor before the rename | `an_export_that_cannot_be_synced_fails`, `an_export_is_open_before_it_is_written` |
| With `SIGCHLD` ignored by a parent, `waitpid` fails, and we read that as status 0. A copy that failed half way would pass as whole | Reset it at the start | `a_failed_copy_is_noticed_with_sigchld_ignored` |
| `open` returns the lowest free number. With stderr closed, that was the backup, where progress lines would go | Fill 0 to 2 at the start | `no_file_takes_the_place_of_a_closed_stderr` |
| A new directory needs its parent synced, and a mode or owner its file. Set-up did neither | `os::create_directories` | `set_up_syncs_every_name_that_it_makes`. It does not cover owners |
| Only `O_EXCL` refuses a mounted device, and `export --force` did not ask | Ask first | `an_export_spares_a_device_that_is_in_use`, written after the fix |

A sync after `qemu-img` would not have been enough. On a virtual disk with one sector that fails writes,
`qemu-img convert` exited with 0, and so did a `sync` of the device after it. The export now fails there.

Checked and sound: short transfers and `EINTR`; a failed sync is final in the log and the pool; buffers and
descriptors live until their completion; a multishot receive is renewed whenever it ends; edge-triggered reads;
`accept` when out of descriptors; `connect` on a full unix queue; short `getrandom`; leases on
`CLOCK_BOOTTIME`; no `fork` during direct I/O.

**Debian 12's kernel, and 4 KiB sectors.** Development is on a newer kernel, so I booted 6.1.0-61 in
QEMU, with only disks of 4,096-byte sectors. The 27 tests of `os`, on both backends, and the 7 of `tls` passed
on ext4. A cluster on io_uring, with one node on two raw devices, imported 48 MiB plus a sector, took a
misaligned write, had all nodes killed, and exported the right bytes to a file and to a device. This was one
run by hand, with no load.

Left as they are:

- Without `O_DIRECT` a node warns and uses the page cache. After a failed sync and a restart it could then
  read what never reached the disk.
- A device with logical sectors over 4 KiB is not supported, and fails at its first read.
- Keep-alive does not apply while data is unacknowledged, so a remote client that vanishes then can hold its
  disk for about 20 minutes, or until `disk detach --force`. `TCP_USER_TIMEOUT` would also drop a paused VM
  whose window is full.
- An export without `--force` replaces a file that appears while it runs.

## OpenSSL

AES-GCM is good for about 2^24.5 full records under one key, about 360 GiB (arithmetic), and OpenSSL 3.0
changes keys only when told to. A connection between nodes can pass that in one repair. A session now changes its
key every 64 GiB: `Sessions.ChangeKeysAsTheyGo`, written with the fix. With the limit lowered to 20 MiB by
hand, QEMU and libnbd read on through the changes.

## The configuration file

Of 25 ways to save or type it, with other line ends, marks, spacing and quoting, none was misread by
`invite`. Five were refused with their line: bare carriage returns, a Markdown fence, a no-break space, an
empty value and an empty file. Nothing was changed.

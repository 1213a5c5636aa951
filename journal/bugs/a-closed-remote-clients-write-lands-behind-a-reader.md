# A remote client's write landed after it had hung up and a reader had come

**Found by** `tests/promises`, once, in an upgrade under faults.

**How it showed.** A client hung up with 6 MiB of writes unanswered. A reader opened the disk 0.15 s later, and then saw one of them land.

**Cause.** TCP queues a close behind the data, and the host was reading no more of that. It was staged on 0.8.2 with a limit on the disk: the client's socket stayed in `FIN_WAIT1` with 2.7 MB queued, and 5 MiB landed after a reader had come.
The judge had been given an excuse for this, in the belief that no host could know.

**Fix.** A machine answers data for a closed socket with a reset. So before a new client is served, each remote connection with writes under way is sent an empty TLS record. The opening waits until that is acknowledged,
the connection has ended, or the writes have. Other connections get theirs at their next write: QEMU reads nothing while it is idle, and TLS libraries limit empty records in a row.

**A fault of that fix,** found by an independent test, by a model: a ping amid a write that is served in pieces hung libnbd, which then waits for a reply before it sends more.
Such a write now gets its ping after its last piece, and the opening waits while pieces keep coming (`test_a_write_in_pieces_goes_on_after_a_reader_has_come`).
So if the network or a wait for memory held such a write up, all but its last piece still landed late.

**Pieces.** Once another client has been served, and until the writer's next sign of life, its pieces are held in memory. They are written after the last has come and the ping is acknowledged
(`test_no_piece_of_a_write_lands_behind_a_reader_once_its_client_has_hung_up`). Closing such a connection instead would give a living client an error.

**Cost.** A remote writer waits for a round trip, and a delayed acknowledgement, after each opening of its disk.
Held pieces take up to 32 MiB a loop beyond the host's budget. If a stalled client has that room, another write that must be held waits for it.

**What remains.** A proxy acknowledges for a client that has gone, so nothing shows that to the host. The judge excuses that, and hosts of earlier releases.

**Tests.** `test_queued_writes_land_behind_a_reader_only_if_their_client_is_there` and `test_a_remote_qemu_writes_on_through_any_number_of_readers`.

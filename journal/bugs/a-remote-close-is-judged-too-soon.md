# The judge of one writer took a remote client's close as seen at once

**Found by.** One run of `tests.promises --upgrade-from` 0.6.0, by a model. It reported 24 violations of promise 3.

**How it showed.** A client on TCP hung up with about 6 MiB of writes unanswered. 0.15 s later another client opened the disk read-only on the same host, and then saw one of them land.

**Cause, by inference.** A TCP close queues behind the data, so to the host the first client was still connected, and still the only writer. The judge allowed for that only behind a proxy.

**Fix.** It also allows it for a remote client, but only if the newcomer is another client and can only read. The client's own return, or another writer, still ends those writes.

**Test.** `test_remote_clients_close_comes_late`, which plants both violations.

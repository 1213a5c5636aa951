# A tunnel's old write landed on a newer, acknowledged one

**Found by.** Two independent tests, of clients and of recorded histories, by models.

**How it showed.** A VM with a token reached its host through socat. A write was held up in the tunnel, QEMU reconnected
and wrote newer data, and the old tunnel then delivered. A 14 s cut of the network was enough.

**Cause.** Only the TCP port had one connection at a time. A tunnel ends on the unix socket, where a token could have
many, and a new connection waited only for those that the host had seen end.

**Fix.** A connection from a known proxy ousts its client's others. An ousted one may begin no write, and the new one is
served once the old has closed and its numbered records are acknowledged. Proxies are not offered multi-conn.

**Cost.** One connection for each token behind a proxy, and one test of a flag in each write. A proxy that was not in the
list [kept the bug](an-unseen-proxys-old-write-lands.md) until 0.5.0.

**Test.** `tests/unit/host/tokens_test.cc`: `AnOldTunnelDeliversNothingOnceThereIsANewOne`,
`ANewTunnelWaitsOutTheOldOnesWrites`.

**Rejected.** Letting the oldest connection win, as on the TCP port: a dead tunnel may never close. Limiting every
token: 0.3.0 tells programs of several processes to share one, and their older connections write by right. Waiting for
every ousted connection: one that is still opening can wait for etcd.

# A failed disconnect cut off a later client

**Found by.** An independent test of the core by a record of its clients, by a model.

**How it showed.** `disk disconnect` exited with 3 while its host was out of reach. Ten seconds after the link was mended, it closed the connection of a later client.

**Cause.** Its order had neither an era nor a deadline.

**Fix.** The order to a host with a client in the record has the command's era, which the command ends before it fails. The other hosts are only given a second, and their silence fails nothing and ends no era. So their order lapses on their own clock.

**Cost.** A read of the metadata on the host. A host of 0.9.0 ignores both limits.

**Tests.** `test_a_disconnect_that_has_failed_closes_nothing_later`.

# One cut listing ended a restore

**Found by** an independent test of the outside services, by a model.

**How it showed.** A listing with the status 200 and half its XML, of which AWS warns, ended a restore at once, with advice to check the endpoint.

**Cause.** Only the status decided whether a request was tried again.

**Fix.** Such a page is asked for again within `retry_for`. A server that has shown no sign of S3 gets 2 s, so a wrong endpoint is still named soon.

**Test.** `test_commands_outlast_a_fault_in_every_request[unfinished]`.

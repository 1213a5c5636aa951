# With `encrypt = false`, a migration sends guests' plain text

**Found by.** An independent test of the fix that keeps keys off clear links, by a model.

**How it showed.** A read at a migration's destination, before the handover, was whole on the wire between the hosts.

**Cause.** The source answers such reads with decrypted bytes, on an ordinary connection.

**Open.** Those connections could insist on TLS, as those to managers do. That has not been tried, and there is no test.

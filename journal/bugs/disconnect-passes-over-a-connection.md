# `disk disconnect` passed over a connection

**Found by.** The simulation of attachments.

**How it showed.** A connection whose attachment had ended, as that of a migration's source, stayed open.

**Cause.** The command told only the hosts that the record names.

**Fix.** It also tells every other host, and waits a second at most for those.

**Test.** `Attachments.DisconnectClosesAConnectionThatHasOutlastedItsOwn`.

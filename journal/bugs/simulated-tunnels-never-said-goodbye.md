# The simulator's tunnelled guests never said goodbye

Found by an independent test of the reworked holds, by a model, which noticed that the checker and the final audit excused
every guest behind a tunnel, so that a hold which outlived a goodbye could not show.

**Cause.** Taking the excuse away failed 20 of 118 seeds, and not through the product's fault. A guest wrote its goodbye
and closed the socket in one step, and a simulated socket drops what it has not sent. No goodbye had ever arrived.

**Fix.** A guest with nothing unanswered says goodbye and waits for the host to close. If it had written on that
connection, its hold must go: it is no rival to a later guest, and the audit does not detach its disk by force. It is
excused only if the host dies before the hold is erased.

**Cost.** Seeds with tunnelled guests run differently.

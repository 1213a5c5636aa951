# An HTTP port that was once full never answered again

**Found by** an independent test of the API, by a model.

**How it showed.** After 64 idle connections to a metrics port had ended together, it was deaf, and health stayed `ok`. The API did the same at 2,048.

**Cause.** At its limit libmicrohttpd takes the listening socket out of its epoll set, and puts it back in the run after the one that closes a connection. With no connection left, nothing asked for that run.

**Fix.** A run that leaves fewer connections is followed by another.

**Not chosen.** Waking every second, which would leave the port deaf for that long.

**Test.** `test_a_port_that_was_full_answers_again`.

# Lone requests

In the synthetic storm a host gets 3,000 requests a second, nearly each by itself. 480 desktops on eight cores had p99s of 13 to 40 ms, with a fifth of those cores idle.

## Sessions

A trace of the scheduler showed hosts and the client waiting 8 to 12 ms for a core, while other hosts ran there and one to three cores were idle.
`dev up` gave each process a session, and nodes nine times the weight, and this kernel shares cores out by session. Vitastor, the floor and their clients were always measured in one session.

With all in one session, 480 desktops' write p99 in the first seconds was 3.2 and 7.6 ms, against 13 to 18. **This corrects the benchmark, and gains a real site nothing.**

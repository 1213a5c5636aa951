# One dead name server of two stopped every new connection

**Found by** an independent test of the operator's tools, by a model. It was on record as a limit.

**How it showed.** Machines were given by name. Other programs found them in 5 s. Every command failed, and a host that restarted served nothing.

**Cause.** Each attempt looked the name up afresh within the connection's 2 s, or etcd's 1 s, and threw away the answer that came later.

**Fix.** A process remembers each answer, also one that nobody waits for any more (`runtime/os/names.h`). After 5 s it asks again, and
meanwhile goes on with the old one. libcurl is given the addresses. A command's patience begins once it has found one manager's address. Each address of a name but the last gets 0.7 s.

**My first fix** had a command wait for every manager's name, and its exit waited for the loop's look-up threads. An independent test of the fix, by a model, showed that one name
which never resolved then cost each command 40 s, where it had cost 20. Each name now has one thread, for which nothing waits.

**Tests.** `LookUps.AnAnswerThatCameTooLateServesTheNextConnection` and `LookUps.HoldUpNoExit`. The limit for each address has `LookUps.AnAddressThatNeverAnswersLeavesTimeForTheNext`.

**Cost.** A name's new address is used a few seconds later, after one more try of the old. A name that is withdrawn keeps its last address, where the cluster's key still decides who is let in.

**Rejected.** A longer limit for a connection would slow every failover.

# Codes and causes in `status`

After a power cut `status` gave seven problems, sorted by severity and then by wording, so effects came before their cause. Each had a remedy of its own, and most needed the metadata that was out.

Each kind of problem now has a code, and a list of the codes that explain it. A problem whose cause is present points at that, and has no other remedy.
The alternative was for each check to ask whether its cause is present, which spreads one rule over a dozen files.

Causes go by code, not by machine. With one node away and another down, all missing copies that are not plainly the first's are laid to the second. That errs towards an alert.

A first draft had one code for everything that is away. A drained host then explained a lack of spare nodes, and silenced its alert. So nodes have a code of their own. Likewise a slow node, which hosts still use, is no cause.

`etcd-down` keeps several remedies. Which one works depends on the number of members and on their addresses, and a manager cannot ask for those during the outage.

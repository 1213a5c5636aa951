# Old metadata was served until a node that knew better started

**Found by.** Reading, by a model. It had a test that was expected to fail.

**How it showed.** After a power cut with etcd's folder put back, disks opened with older bytes while the nodes that had noted the last commits were still down.

**Cause.** A starting manager asked the nodes for half a second, and took silence for agreement. After a power cut none could answer, since a drive serves only once it has a manager's view.

**Fix.** A drive reads its note first, and sends it in its heartbeats, even while its log is blank. A manager serves nothing while nodes in `copies` failure domains have not been heard, unless another manager serves.
A blank or damaged note is no answer. `status` names the nodes, and `metadata trust` overrides them for one start.

[An earlier gate](metadata-that-was-put-back-is-served.md) was taken out because two dead drives blocked every start. This one leaves out a node that is in no group, which is so once its copies are rebuilt.

**Not taken.** Three named nodes that note every commit. They need a protocol for their replacement, and guard nothing that is committed while two of them are down.

**Wrong guess.** At first only open pools spoke. A cluster whose logs had all been replaced then waited for the metadata, which waited for it.

**Cost.** If every manager restarts while nodes in two domains are down and not yet rebuilt, nothing opens until one returns or an operator overrides it.

**What is left.** The start that follows a restore does not wait, since the backup may list retired nodes. A commit that no node could note is still known only to etcd.

**Tests.** In `PutBackMetadata`: `IsNotServedBeforeANodeThatKnowsBetterHasStarted`, `IsRuledOutOnlyByTheOperatorIfAPowerCutLeavesTwoOfFiveNodesDown` and `IsNotSuspectedForNodesThatWereRebuiltOrForOneMore`.

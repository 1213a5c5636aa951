# Beside an idle attachment, a tool's first write needs a manager

Open. The write waits, and nothing is lost.

**Found by** an independent test of outages, by a model.

**How it showed.** A tool had its disk open, and an earlier name of that disk was idle. With the manager down, the tool's first write got no answer.

**Cause.** That write ends the idle attachment, which takes a commit.

**Tried.** The write went ahead if the idle attachments were only tools', and the owner ended them at its next commit. It was then answered. But if its host died first, that host later recorded the tool's exit without
knowing the disk's last record, and the earlier name opened again after another client's write. Ending such names whenever that is unknown would end them after a tool that had only read.

**Tests.** `KnownWriterFaults.AToolsFirstWriteBesideAnIdleAttachmentNeedsNoManager` is expected to fail. The attempt failed the one after it.

# An idle name was printed for another client, or dropped in silence

**Found by** the simulator, and a review of the design, by a model.

**How it showed.** `disk attach` printed an idle tool's name again, so whoever had it before could use the new attachment. And a seventeenth token ended the first before its client had started.

**Cause.** Both kept the disk's record small.

**Fix.** Each attach draws a new name. Each kind is counted by itself, and names that await their client have room for 256. A token that was never opened is not dropped even then: the next is refused.

**Cost.** A script that attaches twice has two names, and a write by one ends the other. That first write takes a commit.

**Tests.** `Attachments.NoTokenEndsForBeingOneOfMany` and `AToolsNameServesOneProcessAtATime`. The simulator's checker no longer lets a tool's name pass to another user.

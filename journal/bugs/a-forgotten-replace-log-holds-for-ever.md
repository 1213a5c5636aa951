# A forgotten `node replace-log` held for ever

**Found by.** A trial of the command by a model, [which left it](../fixes-tried.md).

**How it showed.** For a running node the command held until its next start, however late, and `status` did not show it. That start would format the directory under a late mount,
and [the mount would then hide writes](a-mount-hides-writes-to-stand-in-logs.md).

**Cause.** Only the node's next registration cleared the flag.

**Fix.** A manager clears it once the node has run on for ten minutes, and `status` warns until then. A stopped node keeps it, since its log may take days to replace.
An end time in the record was rejected: clocks would have to agree, and older nodes and older flags would ignore it.

**Cost.** An operator who takes longer to stop the node runs the command again, as `status` then says.

**Test.** `BothCopies.AnOperatorsWordShowsInTheStatusAndLapsesWhileTheNodeRuns`.

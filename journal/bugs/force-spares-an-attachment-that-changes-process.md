# Force spared an attachment whose process had changed

**Found by.** Two of the simulator's first 600 seeds with attachments, by a model.

**How it showed.** After `disk attach --force` had succeeded, a tool's name from before still opened the disk. In one seed the command printed that same name.

**Cause.** Force is meant for the attachments that the command saw at its start, and knew them again by their id and their process. A tool that let go
meanwhile left an attachment with no process, which passed for a newcomer's.

**Fix.** An attachment with an id is known by that alone.

**Test.** `OpeningRaces.ForceEndsAToolsNameThatIsLetGoMeanwhile`, which fails without the fix.

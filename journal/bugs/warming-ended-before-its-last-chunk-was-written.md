# Warming ended before its last chunk was written

`test_a_warmed_host_boots_without_the_nodes_after_a_restart` failed once: the restarted host fetched 512 KiB.

A pass over a boot set counts ranges as it picks them, and takes them back if the step fails. So while the last step was in flight, the host told `image warm` that it had finished.
A kill then lost that chunk. It cost a fetch, and no wrong byte. A host now answers "finished" only between steps.

Two guesses were wrong: that the file had been late, and that the killed process's last report still counted. Sixteen copies of the test beside a writer that syncs showed the same two sizes again and again, which pointed to a chunk.
That load also showed the test's limit on nodes' bytes to depend on the drive's speed, since a host rightly leaves a late file alone. The test now boots again if the host has counted `cache.file_slow`, and its assertions are unchanged.

Under that load the test failed 6 times in 44 before the fix, and 4 in 51 after. Those four were [another bug](slow-boots-filled-the-cache-file.md).

# A header in an unprepared chunk aborted a log's start

**Found by.** `node_fuzz`, under the sanitizers. An earlier run with the same seed had passed.

**Cause.** The newest header lay in chunk 1, and said that one chunk had been prepared. The start took that chunk as its head, which `Space` did not have.
The fuzzer has no checksums, so on a drive this takes a misplaced write.

**Fix.** Such a chunk counts as damaged, and as prepared. Only a start that would have aborted is changed.

**Test.** `a_log_starts_with_a_header_in_an_unprepared_chunk`, which is the fuzzer's input.

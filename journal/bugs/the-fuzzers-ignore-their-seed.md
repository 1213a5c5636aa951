# The fuzzers tried other inputs in each run, despite their seed

**Found by.** A run of CI, in which the sanitized node fuzzer met an abort that thirty other runs did not.

**Cause.** libFuzzer is steered by compared values and by the depth of the stack, and both hold addresses, which the kernel draws anew for each run.

**Fix.** The tests run the fuzzers under `setarch -R`. Three runs of each of the three then ended with the same coverage and corpus, where no two had agreed before. Some containers forbid that call, and there the inputs still vary.

**What failed.** `-use_cmp=0`, `-detect_leaks=0`, linking with `-no-pie` and leaving out the coverage of stack depth, alone and in pairs. Runs still differed.

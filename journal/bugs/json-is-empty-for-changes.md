# A change of several names printed no JSON

**Found by.** A trial as an operator, by a model.

**How it showed.** After `disk reset a missing b --json`, only English on standard error said which disks had been reset.

**Fix.** Every command that takes several names and had no other result lists each name's outcome.

**Left as it was.** `attach` and `limit` list only their successes. A program may take `uri` from every entry, and would break on an
entry for a failure. For one name, the exit status says it all.

**Test.** `test_json_says_what_became_of_each_name`.

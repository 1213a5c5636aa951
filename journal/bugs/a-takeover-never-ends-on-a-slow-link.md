# A takeover over a slow link never ends

**Found by** an independent test of slow links, by a model.

**How it showed.** Thirty disks, each with a last write of 2 MiB, failed over to a host with a link of 100 Mbit/s. Most never served, while the link
brought their records eighteen times.

**Cause and fix.** Those of [reads on such a link](late-answers-fill-a-slow-link-for-ever.md): each fetch had a fixed 3 s. The find's disks now all
serve after 15 s, with 122 MiB of traffic for 60 MiB of records. I did not add the bound on fetches in flight that the report suggested,
since nothing is thrown away any more.

**Test.** `RpcTest.WaitsWhileEarlierAnswersFillTheLink`.

# A silent host delayed its squad again and again

**Found by.** An independent test of the core on many racks, by a model.

**How it showed.** A frozen host held up `image warm` by 10 s, and two by about 25 s, where the manual says 5 s.

**Cause.** After each penalty the member was asked for its share again, and the fetch waited out the timeout.

**Fix.** A member that has failed is left out until it answers a request for no blocks, for which nothing waits. Leaving it out for good is simpler, but one slow moment of the nodes would then have every host fetch the whole image from them.

**Cost.** A member that answers, and cannot reach the nodes, is still waited for after each penalty.

**Test.** `Images.ASquadWaitsOnlyOnceForAMemberThatIsSilent`.

# A tar that was cut between two members imported the backing file

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The archive held `base.qcow2` and then its overlay. Cut where the second began, it imported the base and exited 0.

**Cause.** libarchive takes the end of the file at a header for the end of the archive.

**Fix.** A tar needs its end mark. So as not to refuse an OVA that was written without one, an archive also passes if it has an `.ovf` file and as many files as that lists. A second archive after the end mark is refused.

**My first fix** looked for each `href` by name. An independent test of it, by a model, showed that it refused whole OVAs whose names were escaped, and missed a description in UTF-16.
The same test found that two tars in a row imported the first alone. A cut archive that is then padded with zeros has an end mark, and still passes.

**Test.** `test_a_tar_that_is_cut_between_its_members` and `test_two_tars_in_a_row`.

# A reload read a link's former target

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `millpond.toml` was a link, and was pointed at a new version. The reload succeeded and changed nothing.

**Cause.** The node kept the resolved path.

**Fix.** It reloads by the path that it was given.

**Test.** `test_a_reload_reads_where_a_link_leads_now`.

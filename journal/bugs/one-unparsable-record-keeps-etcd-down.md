# One unparsable record kept etcd from starting

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** After a power cut the member with the longest log had one bit flipped in a record's length. It crashed at each start, and the others waited for it.

**Cause.** It [takes another's database](one-zeroed-page-keeps-etcd-from-starting.md) only if its own is not whole, and that check walked the pages but parsed no record.

**Fix.** It parses them.

**Test.** `Copies.ALoneOnesRevisionsAndErasuresAreChecked`.

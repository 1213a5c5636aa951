# All three rounds of `cluster-key` exited 0, and kept a stolen key

**Found by.** An independent test of the metadata and keys, by a model.

**How it showed.** An earlier change had been left without its `drop`. After a theft, `add` made no key, `use` did nothing, and `drop` kept the key that the thief had. If the leading machine was reinstalled between rounds, no step could go on.

**Cause.** `add` took a second key in the file to mean that it was being repeated.

| Option | |
|---|---|
| Refuse `add` once `use` has run | The finder's cure. A change that was left after `add` has the same fault, and a reinstalled machine would have no way on |
| Refuse `add` whenever there are two keys | The same dead end |
| **Every `add` makes a key, and `drop` keeps only the latest** | Kept. No state is refused, and the key that stays was always made by the operator's last `add` |

**Cost.** A repeated `add` is a new round, which every machine must get. The file can hold more than two keys, which 0.9.0 reads too.

**Test.** `test_a_change_of_key_after_an_unfinished_one_keeps_no_known_key`. All four cases fail with 0.9.0.

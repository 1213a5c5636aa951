# `node drain a` and `node away a` also acted on the machine `a.b`

**Found by.** An independent test of operators' commands, by a model.

**How it showed.** Both exited 0, and `a.b.1` and `a.b.2` were draining or excused too. `node away` also stopped at the first
unknown name.

**Cause.** A machine's drives were found by the prefix `NAME.`, and names may hold dots.

**Fix.** A drive whose failure domain is a longer machine name is that machine's, as is so by default. If what is left lies in
several domains or at several addresses, only a node of exactly that name is meant, or else the command refuses. `node away` tries
each name.

**Cost.** Such machines with `--domain` labels have their drives named one by one.

**Test.** `tests/cluster/test_node_commands.py`: `test_a_machine_is_not_taken_for_a_drive_of_another`.

**A second fix.** If there was no machine `a`, and `a.b` had a label, `a` still meant it. Each node's record now names its machine, which is exact.
The guess above is left for nodes before 0.5.0, which an upgrade's `node away` meets. Test: `test_a_name_that_no_machine_has_drains_nothing`.

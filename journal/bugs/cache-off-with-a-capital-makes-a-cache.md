# `cache = "Off"` turned a cache on

**Found by.** A trial in the field's conditions, by a model.

**How it showed.** Images' blocks went to a file named `Off`. `cache = "16G"` made a file too, and is an easy slip, since a node's
`cache` is a size.

**Cause.** Any text is a relative path.

**Fix.** "off" counts in any case, and so does `false`. Every setting that takes a path, and every such option of `init` and `join`,
refuses a bare size or a word such as "none". `./16G` still names that file.

**Also tried.** 25 rewritings of a whole configuration: 20 were read alike, and 5 were refused with their line.

**Test.** `Config.TakesOffInAnyCase`, `Config.TakesNoSizeOrSwitchForAPath`, `test_init_takes_no_size_for_a_path`.

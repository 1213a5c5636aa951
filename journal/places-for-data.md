# Where `init` lets data be kept

`init --data /var/tmp/pond` was accepted, and the units' `PrivateTmp` would have dropped that data at the first
restart. Under `/home` or `/usr` the roles would not have started.

| Option | Against it |
|---|---|
| Drop `PrivateTmp` and `ProtectHome` | Weakens every installation for a few, and `/tmp` is still emptied at boot |
| Have `init` write a drop-in that binds the folder | The same, and tmpfs remains |
| Always refuse such places | Trials and the tests set up whole machines in `/tmp` |
| **Refuse, unless the configuration is in such a place too** | Chosen. The units could not read that file, so nobody counts on them |

The file can be edited afterwards, so a role checks again as it starts. Applying the same list there would have stopped
machines that work today with a drop-in for `/home`. So it refuses only the one case that loses data in silence, and
goes by fact: its mounts show that the folder is a private one of systemd's. The test makes that mount by hand.

# Configurations that crashed

Both crashes were recursion: `std::regex` recurses for each character of an address, and toml++ for each part of a
key, which its limit on nesting does not count. A limit on the length of a line would not do, since arrays carry nesting
across lines. 100 parts a line, times toml++'s 256 levels, is safe, and a test builds that case. Files that are read whole
stop at 4 MiB, so `--config /dev/zero` ends. 40 s of libFuzzer on toml++ found nothing more.

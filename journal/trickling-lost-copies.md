# Trickling lost copies

**Problem.** When [a rack died in a storm](a-rack-dies-in-a-storm.md), a survivor waited up to 80 ms with links a fifth full, and 0.2 to 2.7 s at two fifths. A destage began only while pings were prompt, but then sent whole segments.

**Targets:** 50 and 100 ms. **The first is met on three seeds of four, and the second on none.** [Later changes](narrow-passes.md) shortened both. All figures are from `rack-0.2` and `rack-0.4`, in virtual time. Runs that differ in anything can differ by a second at two fifths, so single changes there cannot be ranked.

| Each row adds to the one before | A fifth: longest wait, ms | Two fifths, seeds 1 and 2 | Last lost desktop, s |
|---|---|---|---|
| Before | 49 on seed 1; 46 to 80 on four | Over 2,700 on seed 1 | 2.3 to 3.4 |
| Slices paced by pings, with a pause of lateness² / 4 ms; packed surveys | 35, 30 | 152; 2,267 | 2.1 to 2.2 |
| The hedge after 50 ms | | 1,483; 497 | |
| A pause of lateness³ / (3 ms)², on an average of pings | | 4,042; 2,870 | |
| Records go round a log as soon as one takes 40 ms there, and a quarter of that elsewhere | | 214; 6,220 | |
| That no longer has its link measured, and a slice that takes over 15 ms is halved | | 151; 244, and 1,283 on seed 3 | |
| Neither rule holds on a host that is congested, or in a fair queue | 34 on seed 1, and **51** on seed 2 | 1,212 on seed 1 | 2.1 to 2.2 |

The first row's two changes were not measured apart. A survey's headers pack to under a quarter.

The last row is for other drills. Going round a log cut `shallow-links` from 97% of its links to 75%, and the hedge took light disks in `narrow-nodes-3` from 18 ms to 390: the fair queue makes a first copy prompt though links are full.

## What limits two fifths

From each link's load in each second, and a trace of every message over 30 KB.

- **The deal.** After the loss, guests alone fill two links to 60 or 70%, and another to 30%. A tail goes to the nodes that have logged it, so the fullest links get most of the recovery. Sending the new copy to an empty link was not built.
- **Bulk that does not trickle:** ordinary destages with the records that went round a log, hosts' measurements of a link with 256 KiB, and bursts of 2 MB of batched reads. The last alone give waits of 70 to 90 ms before any fault.
- **One packet a turn.** A host with eight desktops needs more than its connection gets once a round of the link's connections takes 18 ms. Its backlog then grows for seconds.

## Wrong guesses

- That those bursts were hosts fetching their boot sets ahead. Halving the steps of that changed nothing, and was left out. They come from one reader at a time, probably the cleaner moving the image.
- That a reader's pings would show its own queue. They come between its slices, which therefore grew to 1 MB.
- That whoever wants the layer to itself should end a trickle. Storing a boot list does so, for desktops that have just moved.

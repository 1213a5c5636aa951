# The final comparison

Millpond 0594c287 ("new"), 0.8.4 and a [well set-up](vitastor-set-up.md) Vitastor. [The manual](../docs/performance.md) has the commands and the medians, and [another entry](last-look-at-the-request-path.md#what-limits-each-row) what limits each row.

**The earlier lead over Vitastor came mostly from our set-up of it.** With that mended, the storms are about level: the ranges of the two overlap in every row but the reads of 240 synthetic desktops, which Vitastor wins.
Millpond's median write p99 is a fifth of Vitastor's at 480 synthetic and 240 recorded desktops, but one run in three of each was as bad as Vitastor's. Neither holds 720, so 960 was run only on the floor, and 0.8.4 stopped at 480.

## How they ran

One run at a time would have taken 40 minutes, and the machine was free for 23. So three groups of eight cores worked at once. Two took storms from one queue, and the third ran the fio rows in turn. The systems' order rotated with each round.
The last eight cores were full of other work, and for the first five minutes a test suite could still reach the storms' cores. Each run had its own network namespace. Autogroups were on, which matters only to 0.8.4, whose processes have a session each.

"Stolen" is what the VM's host took from the run's eight cores, over the run with its set-up and checks. "Others busy" is the mean of the other 24. Latencies are p50/p99. No run of these rounds was dropped or repeated.

## Storms

CPU is for a request: hosts; nodes or OSDs; metadata; client.

| Storm | System | Round | Writes, ms | Reads, ms | Wait, s | CPU, µs | Cores | Stolen, s | Others busy |
|---|---|---|---|---|---|---|---|---|---|
| Synthetic, 240 | New | 1 | 0.41/3.3 | 0.44/3.5 | | 77; 52; 22; 31 | 8–15 | 0.8 | 12 |
| | New | 2 | 0.40/3.2 | 0.43/3.0 | | 76; 49; 20; 30 | 16–23 | 2.0 | 12 |
| | New | 3 | 0.48/3.6 | 0.53/3.6 | | 82; 52; 24; 32 | 8–15 | 2.0 | 14 |
| | 0.8.4 | 1 | 3.0/33 | 2.6/31 | | 80; 64; 30; 19 | 8–15 | 3.6 | 16 |
| | 0.8.4 | 2 | 0.94/11 | 0.69/11 | | 85; 72; 31; 25 | 8–15 | 4.8 | 14 |
| | 0.8.4 | 3 | 1.3/14 | 0.97/13 | | 92; 76; 33; 26 | 8–15 | 4.7 | 13 |
| | Vitastor | 1 | 0.47/2.6 | 0.20/1.4 | | 0; 83; 2; 62 | 8–15 | 0.8 | 13 |
| | Vitastor | 2 | 0.71/4.2 | 0.29/2.4 | | 0; 91; 3; 69 | 16–23 | 6.1 | 15 |
| | Vitastor | 3 | 0.61/3.5 | 0.25/2.1 | | 0; 90; 3; 67 | 16–23 | 3.5 | 13 |
| | The floor | 1 | 0.33/1.2 | 0.14/0.69 | | 40; 47; 0; 32 | 16–23 | 1.0 | 14 |
| | The floor | 2 | 0.40/1.8 | 0.17/0.98 | | 43; 49; 0; 32 | 16–23 | 2.2 | 14 |
| | The floor | 3 | 0.34/1.3 | 0.15/0.76 | | 40; 46; 0; 32 | 8–15 | 1.4 | 15 |
| Synthetic, 480 | New | 1 | 1.0/7.5 | 1.0/7.7 | | 68; 39; 12; 23 | 8–15 | 0.6 | 11 |
| | New | 2 | 1.2/11 | 1.2/10 | | 69; 39; 13; 23 | 16–23 | 1.9 | 13 |
| | New | 3 | 4.5/38 | 3.9/34 | | 74; 39; 16; 22 | 16–23 | 4.1 | 14 |
| | 0.8.4 | 1 | 12/83 | 11/81 | | 66; 50; 17; 13 | 16–23 | 0.7 | 14 |
| | 0.8.4 | 2 | 11/91 | 10/90 | | 64; 49; 16; 14 | 8–15 | 2.0 | 13 |
| | 0.8.4 | 3 | 15/133 | 14/129 | | 67; 51; 19; 14 | 8–15 | 5.7 | 14 |
| | Vitastor | 1 | 2.0/56 | 0.61/16 | | 0; 67; 2; 60 | 8–15 | 0.6 | 14 |
| | Vitastor | 2 | 2.6/37 | 0.82/16 | | 0; 67; 3; 61 | 16–23 | 2.3 | 13 |
| | Vitastor | 3 | 2.9/80 | 0.83/27 | | 0; 68; 3; 63 | 16–23 | 1.2 | 12 |
| | The floor | 1 | 0.34/1.0 | 0.14/0.59 | | 35; 36; 0; 26 | 16–23 | 0.4 | 12 |
| | The floor | 2 | 0.36/1.5 | 0.15/0.78 | | 36; 36; 0; 27 | 8–15 | 0.7 | 13 |
| | The floor | 3 | 0.39/1.5 | 0.16/0.76 | | 37; 36; 0; 27 | 16–23 | 0.7 | 12 |
| Synthetic, 720 | New | 1 | 137/3,736 | 90/3,637 | | 72; 33; 16; 16 | 8–15 | 2.2 | 15 |
| | Vitastor | 1 | 105/991 | 28/893 | | 0; 48; 3; 54 | 16–23 | 1.2 | 15 |
| | The floor | 1 | 0.56/2.8 | 0.21/1.5 | | 34; 28; 0; 22 | 8–15 | 1.2 | 14 |
| Synthetic, 960 | The floor | 1 | 0.83/3.5 | 0.30/2.1 | | 31; 22; 0; 19 | 16–23 | 0.9 | 13 |
| Recorded, 240 | New | 1 | 2.3/60 | 3.1/59 | 29.88 | 110; 44; 29; 49 | 16–23 | 5.6 | 14 |
| | The floor, after it | 1 | 0.33/1.9 | 0.16/1.1 | | 43; 23; 0; 42 | | | |
| | New | 2 | 1.3/10 | 1.2/10.0 | 7.41 | 107; 47; 22; 46 | 16–23 | 7.8 | 14 |
| | The floor, after it | 2 | 0.46/3 | 0.19/2.2 | | 46; 23; 0; 37 | | | |
| | New | 3 | 2.1/11 | 1.6/9.0 | 8.06 | 113; 49; 23; 48 | 16–23 | 11.0 | 14 |
| | The floor, after it | 3 | 0.42/3 | 0.18/2 | | 46; 23; 0; 37 | | | |
| | 0.8.4 | 1 | 3.6/22 | 2.9/22 | 17.04 | 152; 78; 35; 43 | 8–15 | 4.4 | 15 |
| | 0.8.4 | 2 | 3.5/20 | 2.9/21 | 16.52 | 151; 76; 35; 43 | 8–15 | 8.8 | 12 |
| | 0.8.4 | 3 | 3.5/22 | 2.9/28 | 18.35 | 161; 81; 39; 46 | 8–15 | 9.6 | 14 |
| | Vitastor | 1 | 4.4/38 | 1.1/12 | 9.31 | 0; 92; 3; 91 | 16–23 | 2.5 | 16 |
| | Vitastor | 2 | 3.0/51 | 0.66/14 | 8.13 | 0; 91; 2; 87 | 8–15 | 1.9 | 14 |
| | Vitastor | 3 | 4.0/58 | 0.99/15 | 10.35 | 0; 104; 3; 101 | 16–23 | 3.1 | 12 |

- **New's first recorded storm waited 30 s, and the other two 7 and 8.** Its read p99 was 40 ms from the first second, and it used only 3.4 cores. The test suite may have had its cores, but that was not shown, so the run stays.
- **All tails are longer than [on an idle machine](three-systems-in-turn.md#the-runs)**, where 480 desktops had 7.0 to 7.9 ms. 0.8.4 lost most: it had 14 to 32 there, with autogroups off. So these runs overstate the gain on it in storms.
- Vitastor takes less CPU for a request in every storm. It neither encrypts nor compresses in them, and confirms no reads.

## fio

Each cell has rounds 1 to 3. CPU is fio + hosts + nodes, or fio + OSDs, and leaves out Vitastor's client thread. `sequential2` is without that thread, and gives its reads in the manual.

| Row | System | Thousands a second, or MiB/s | Latency, µs | CPU, µs | Stolen, s | Others busy |
|---|---|---|---|---|---|---|
| `deep-writes` | New | 66; 69; 60 | 1,614/5,603; 1,516/5,407; 1,630/6,128 | 10+25+27; 9+23+28; 9+24+25 | 0.9; 2.1; 1.7 | 19; 17; 17 |
| | 0.8.4 | 45; 38; 39 | 2,310/14,614; 2,671/19,005; 2,540/16,056 | 9+34+21; 10+40+25; 11+39+25 | 0.7; 3.8; 4.8 | 17; 15; 15 |
| | Vitastor | 81; 72; 71 | 1,286/3,424; 1,384/3,850; 1,466/3,621 | 11+35; 12+38; 12+39 | 0.4; 0.3; 0.3 | 22; 16; 14 |
| `deep-reads` | New | 100; 97; 81 | 1,204/2,671; 1,237/2,736; 1,450/3,523 | 8+11+13; 8+12+14; 9+14+17 | 0.2; 0.6; 0.8 | 16; 15; 15 |
| | 0.8.4 | 44; 42; 43 | 2,703/6,652; 2,769/8,847; 2,736/6,914 | 10+24+54; 11+25+62; 11+25+58 | 0.6; 1.2; 0.4 | 17; 12; 12 |
| | Vitastor | 146; 152; 139 | 774/1,679; 717/1,728; 774/2,212 | 5+9; 5+8; 5+9 | 0.4; 0.2; 0.6 | 16; 11; 18 |
| `eight-writes` | New | 71; 76; 75 | 1,466/7,504; 1,335/7,111; 1,417/6,717 | 13+36+38; 13+36+38; 13+38+39 | 2.3; 2.4; 2.6 | 18; 14; 19 |
| | 0.8.4 | 43; 43; 48 | 2,343/16,450; 2,114/16,908; 2,023/15,532 | 13+58+47; 12+49+31; 14+61+51 | 1.4; 1.3; 1.7 | 18; 16; 14 |
| | Vitastor | 73; 66; 69 | 1,335/6,193; 1,483/6,848; 1,434/6,455 | 33+51; 36+56; 37+59 | 0.1; 0.8; 0.7 | 20; 18; 17 |
| `eight-reads` | New | 131; 105; 103 | 823/2,933; 1,020/3,948; 1,044/3,916 | 11+20+16; 12+24+22; 13+24+20 | 0.2; 0.9; 0.8 | 12; 11; 19 |
| | 0.8.4 | 57; 47; 41 | 2,040/5,931; 2,408/8,159; 2,769/8,847 | 12+31+52; 14+41+65; 15+47+72 | 0.2; 0.9; 2.1 | 14; 15; 12 |
| | Vitastor | 153; 138; 153 | 494/3,555; 522/4,293; 510/3,326 | 24+22; 25+24; 24+22 | 0.1; 0.1; 0.4 | 13; 13; 8 |
| `clones` | New | 94; 81; 73 | 1,106/5,734; 1,319/6,324; 1,434/6,586 | 11+28+30; 12+34+32; 13+37+38 | 0.3; 0.8; 1.7 | 18; 21; 4 |
| | 0.8.4 | 57; 44; 50 | 1,827/12,648; 2,343/13,042; 2,023/16,318 | 11+50+40; 14+58+34; 13+56+41 | 0.2; 3.6; 0.4 | 12; 16; 1 |
| | Vitastor | 73; 64; 78 | 1,335/5,866; 1,466/6,980; 1,221/5,931 | 33+60; 36+64; 31+57 | 0.1; 0.2; 0.1 | 16; 17; 1 |
| `single-writes` | New | 9.6; 9.1; 12 | 86/354; 92/371; 72/247 | 24+103+214; 24+108+222; 20+85+176 | 0.3; 1.0; 0.6 | 12; 13; 4 |
| | 0.8.4 | 8.3; 4.8; 8.4 | 104/326; 150/1,044; 109/272 | 18+125+272; 29+189+405; 19+126+279 | 0.2; 1.0; 0.2 | 12; 12; 6 |
| | Vitastor | 4.4; 3.1; 4.1 | 222/358; 264/1,237; 228/448 | 51+151; 70+196; 54+158 | 0.1; 0.8; 0.1 | 15; 18; 3 |
| `single-reads` | New | 7.3; 7.3; 7.0 | 116/399; 115/395; 126/367 | 19+137+313; 20+138+327; 20+145+344 | 0.3; 0.2; 0.1 | 18; 16; 7 |
| | 0.8.4 | 3.2; 2.7; 3.3 | 268/725; 293/1,122; 281/676 | 35+162+270; 41+179+329; 36+165+261 | 0.3; 0.6; 0.4 | 14; 17; 9 |
| | Vitastor | 9.7; 8.3; 8.3 | 101/181; 110/317; 112/245 | 42+46; 46+53; 48+55 | 0.0; 0.3; 0.1 | 17; 17; 4 |
| `sequential`, writes | New | 704; 589; 783 | 21,627/39,060; 26,608/66,322; 19,792/39,060 | 709+2,920+2,466; 770+3,286+2,920; 660+2,676+2,100 | 0.7; 0.8; 0.6 | 12; 12; 5 |
| | 0.8.4 | 681; 595; 696 | 22,413/39,060; 25,297/60,031; 22,413/40,632 | 669+3,018+3,179; 681+3,032+3,408; 690+3,018+3,193 | 0.7; 2.2; 0.3 | 17; 15; 4 |
| | Vitastor | 1,244; 864; 1,036 | 10,289/19,005; 16,056/29,753; 13,697/25,559 | 761+1,831; 1,021+2,520; 857+2,188 | 0.5; 0.6; 0.2 | 14; 12; 4 |
| `sequential`, reads | New | 1,923; 1,482; 1,594 | 7,897/14,614; 10,420/18,743; 9,765/17,170 | 334+1,094+845; 446+1,314+1,040; 399+1,338+1,020 | 0.7; 0.8; 0.6 | 12; 12; 5 |
| | 0.8.4 | 1,743; 1,676; 1,857 | 8,847/15,663; 9,372/15,401; 8,356/14,484 | 372+1,177+874; 368+1,172+967; 365+1,123+864 | 0.7; 2.2; 0.3 | 17; 15; 4 |
| | Vitastor | 758; 708; 867 | 20,840/28,967; 21,365/40,108; 17,170/29,753 | 744+1,020; 767+1,011; 686+972 | 0.5; 0.6; 0.2 | 14; 12; 4 |
| `sequential2`, writes | Vitastor | 868; 764; 915 | 11,600/21,365; 14,484/30,278; 11,207/22,938 | 1,137+2,173; 1,278+2,690; 1,082+2,129 | 0.8; 0.5; 0.1 | 15; 12; 8 |
| `sequential2`, reads | Vitastor | 1,066; 1,107; 1,058 | 14,614/20,840; 14,614/19,268; 14,614/22,151 | 913+967; 893+894; 937+972 | 0.8; 0.5; 0.1 | 15; 12; 8 |

## The old morning

All boots were held out. Old desktops ran first, and then fresh clones on the same cluster.

| Desktops | System | The machine | Median wait, s: old; fresh | Ratio | Requests to nodes that each waited for |
|---|---|---|---|---|---|
| 40 | New, 70% full | 7 others busy; 14 s stolen | 1.54; 1.28 | 1.21 | 306; 1.1 |
| 40 | New, 68% full | 7 others busy; 14 s stolen | 1.51; 1.21 | 1.24 | 306; 1.1 |
| 40 | Vitastor | 7 others busy; 2 s stolen | 0.86; 1.41 | 0.61 | |
| 40 | 4c5dc87a, 70% full | Overloaded; 42 s stolen | 2.02; 2.36 | 0.85 | 239; 1.0 |
| 60 | af828449, 70% full, rewritten once | Overloaded; 48 s stolen | 2.36; 1.69 | 1.40 | 77; 0.9 |
| 40 | Vitastor | Overloaded; 16 s stolen | 1.80; 1.46 | 1.24 | |

Why Vitastor's old desktops once beat its fresh clones is not known.

240 of each did not fit in 30 GiB of memory, and 60 of Vitastor's did not either: that run was stopped at 29 GiB. Three other runs failed:

- **`--old` could not work with its defaults on three nodes.** It filled 70% of the raw room, of which a third is kept back for a rebuild, so a write got ENOSPC. It now counts only what can be used.
- With 60% of the raw room, which is 93% of the rest, flat-out overwrites of 1 MiB had not reached 10 GiB after three minutes, on overloaded cores. That run was stopped.
- In one Vitastor run of 40, a clone of a nightly snapshot held 11 sectors of a later write. The cause was not sought, and may be our driver.

## As on a real site

af828449, one run each, with a load of 75 to 140 on the other cores. Storms give p50/p99 of writes; of reads, in ms. fio gives thousands a second.

| Condition | Row | Millpond | Vitastor |
|---|---|---|---|
| Links of 1 Gbit/s, three OSDs | Recorded, 60 | 0.68/4.9; 0.41/3.2. Wait 2.2 s | 3.1/41; 1.5/25. Wait 23 s |
| The drive, which builds shared | Synthetic, 60, on written files | 1.1/4.6; 0.47/3.1 | 4.7/262; 0.45/115 |
| | Synthetic, 240, on sparse files | 1.2/12; 0.73/8.6 | 1,360/8,323; 934/8,192 |
| | One disk: writes; reads | 58; 73 | 14; 102 |
| TLS, compressible, depth 16 | Synthetic, 240 | 0.59/5.8; 0.65/6.4 | An assertion in its client, on epoll and on io_uring |
| | One disk: writes; reads | 30; 33 | 26; 32 |
| Reads confirmed | Synthetic, 240 | 0.78/12; 0.81/12 | |
| Not confirmed | | 0.60/6.4; 0.29/4.9 | |
| Confirmed; not | Cached reads at depth 128 | 109; 94 | |

On capped links our hosts fetched 7% of what desktops read of their images, and Vitastor's clients all of it. Sparse files on a drive are unfair to Vitastor, each of whose first writes then waits for the file system's journal, so the manual leaves that row out.

## Runs that were not used

Two rounds of fio were begun while all other cores were full, and left unfinished. They ranked the systems as above, with ranges up to fourfold when cores were stolen:

| Row | System | Thousands a second, or MiB/s | Stolen, s |
|---|---|---|---|
| `deep-writes` | New | 70; 59 | 0.6; 1.9 |
| | 0.8.4 | 45; 31 | 0.5; 2.4 |
| | Vitastor | 74; 63 | 0.7; 1.5 |
| `deep-reads` | New | 38; 76 | 21.7; 0.6 |
| | 0.8.4 | 42; 37 | 1.7; 0.5 |
| | Vitastor | 49; 178 | 11.6; 0.1 |
| `eight-writes` | New | 62; 76 | 4.1; 0.5 |
| | 0.8.4 | 35; 40 | 12.1; 0.8 |
| | Vitastor | 43; 72 | 2.6; 0.2 |
| `eight-reads` | New | 127; 124 | 0.5; 0.4 |
| | 0.8.4 | 33; 35 | 3.1; 1.1 |
| | Vitastor | 131; 178 | 0.5; 0.1 |
| `clones` | New | 97; 67 | 0.1; 3.2 |
| | 0.8.4 | 45; 41 | 0.6; 0.4 |
| | Vitastor | 72; 70 | 0.1; 0.4 |
| `single-writes` | New | 9.8 | 0.2 |
| | 0.8.4 | 5.4 | 0.3 |
| | Vitastor | 3.7 | 0.1 |
| `single-reads` | New | 7.4 | 0.2 |
| | 0.8.4 | 2.6 | 0.7 |
| | Vitastor | 8.3 | 0.1 |
| `sequential`, writes | New | 584 | 1.0 |
| | 0.8.4 | 550 | 0.4 |
| | Vitastor | 890 | 0.8 |
| `sequential`, reads | New | 1,905 | 1.0 |
| | 0.8.4 | 1,431 | 0.4 |
| | Vitastor | 689 | 0.8 |
| `sequential2`, writes | Vitastor | 686 | 0.2 |
| `sequential2`, reads | Vitastor | 1,105 | 0.2 |

The main rounds had a false start, stopped after 100 s because the machine was not yet free. Its one storm that ended was Vitastor's, whose client timed out on etcd.

## On 32 cores, beside 0.8.4

`scripts/storm` of e4c7977c and of 0594c287 ran in turn, three times each, with files on the drive: both storms of `make run`, and then `--desktops 1800 --seconds 15`.
The virtual machine ran nothing else, but **its host kept its cores waiting in every run**, so the tails say more about that host than about either version. Every byte was right.

| In the order run | 0.8.4 | New | 0.8.4 | New | 0.8.4 | New |
|---|---|---|---|---|---|---|
| Wait for cores, s, in about 440 s | 274 | 1,529 | 637 | 190 | 328 | 531 |
| 600 synthetic: write p99; read p99, ms | 236; 39 | 2,327; 2,261 | 5,767; 5,702 | 26; 2.6 | 1,212; 1,098 | 377; 236 |
| Hosts'; nodes' CPU for a request, µs | 108; 60 | 88; 48 | 119; 60 | 87; 53 | 108; 58 | 98; 56 |
| 120 recorded: the median wait, s | 3.2 | 2.4 | 4.4 | 2.8 | 2.1 | 2.1 |
| Write p99; read p99, ms | 13; 3.5 | 3.9; 2.1 | 14; 5.1 | 5.9; 3.3 | 6.7; 1.8 | 3.3; 1.7 |
| Hosts'; nodes' CPU | 315; 121 | 284; 96 | 382; 138 | 311; 105 | 289; 112 | 233; 88 |
| 1,800 synthetic: write p99, s | 11 | 18 | 20 | 12 | 9.3 | 20 |

Hosts' median CPU fell by 18% in the synthetic storm and 10% in the recorded one, where the aims were a half and two thirds. Neither version carried 1,800 desktops here, and the new one's median is the worse.
Servers used under half of the cores meanwhile. I did not find out whether the drive or the host held them up.

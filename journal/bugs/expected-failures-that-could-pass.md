# Tests of open bugs that could pass by a race

**Found by** CI, where [one passed](advice-to-add-a-drive-gave-no-room.md), and then by reading the others and running them on a machine with four times as much work as cores.

| Known issue | The race | Seen | Now |
|---|---|---|---|
| 155 | It took a killed process for ended once its `exe` had gone. The mapping waits until it is a zombie | It passed once. In 11 runs of 48 the process was still running at that point | It waits for the zombie |
| 147 | With one of a machine's two drives down, maintenance is still shown rightly | By reading | It waits for the problem that is wrongly blamed |
| 95 | A connection that is dialled again loses its count of bytes | By reading. The count varied between 31 and 61 KB | It takes the most of three managers |
| 108 | The bug had 30 s to show | By reading | It has the usual patience |
| 135 | A report that was on its way could pass once the relay stopped refusing | By reading | The relay goes on refusing, and the command goes past it |
| 87 | The hang-up could overtake a write that had to wait | By reading | The proxy does not pass the hang-up on |

# The last checks of 0.8.4

An independent test, by a model, recorded clients under faults at 0e63926e, in three runs of 170 s. Its checker found no lost, stale or wrong bytes. One run was clean. Two were flagged under promise 8, and neither has been explained, repeated, or cleared of a fault in the harness:

- Four nodes with 96 MiB pools: after a manager was cut off and the pool filled, guests did not finish.
- Six nodes in three racks: after a drive was replaced and a rack wiped, a snapshot could not be read, and two disks were left at the end.

Another upgraded 0.8.0 to ae211bd6 once, a machine at a time under load, with 5 running and 15 saved VMs. All 33 sound restores worked, and all 21 stale ones were refused. It was not run on 0.8.4.

# Where the time goes, at full size

## The questions

Written before the runs. On one machine a round trip takes 50 µs, so it cannot say:

1. What 9,000 recorded boots wait for when a round trip takes milliseconds. They have never been run at this size.
2. Whether the synthetic storm's tail at 350,000 writes a second is the network's, the hosts' or the nodes'.
3. Whether the recovery from a lost rack, with a quarter of the hosts, fills real links and drives.

# The deal of logs

Up to 0.6.0 the deal was a function of the records, and any new group or host dealt every host afresh. At 40 nodes and 400 hosts
a rebuild replaced 9 to 14 times the epochs that it had to, and one new host moved about 100 others. The deal is now stored, and
amended: see [scale.md](../docs/scale.md#the-deal-of-logs).

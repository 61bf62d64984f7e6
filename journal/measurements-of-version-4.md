# Measurements of deployment version 4 on separate machines

## Questions

One 32-core machine cannot answer these. Both need more cores than it has, a disk per node, and TLS across a network.

1. Does the large run on 6 + 2 machines, with one primary down, commit 150,000 a second at a p99 of 50 ms? How does it compare with cf0baf1d on the same machines?
   The smallest setup is 10 machines with 8 cores for each pair of runs.
2. Does a site that grows from 6 to 16 machines under load commit 400,000 a second, with one machine down in each site? How fast does it copy?
   The smallest setup is 16 primary, 6 standby and 5 generator machines.

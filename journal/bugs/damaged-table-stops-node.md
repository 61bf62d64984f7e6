# A damaged table or a failed sync stops the whole node

**Not a bug. Found by** the [acceptance test](../acceptance-test.md), and examined again against the guarantees.

A node that finds a damaged table stops and names it, and so does one whose log cannot sync. That breaks no promise. It answers nothing from the damaged data, and it is the loss of one node, which a site with three replicas survives.
Its replicas are rebuilt elsewhere after `rereplication_delay`, or on its replaced disk.

Continuing would be worse. After a failed sync, the kernel may have dropped the dirty pages, so a later sync that succeeds proves nothing about them.
Repairing one table from a peer would shorten the outage, but is a new feature, and would keep a disk in service that has just returned wrong data.

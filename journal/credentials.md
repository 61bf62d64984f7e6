# Credentials

## Problem

No unauthenticated peer may join, ship, fence or promote; clients need three roles; certificates
must be replaceable without downtime. These are design choices; none was decided by a measurement.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a peer proves | A URI with the deployment and the node ID | Its host name: the other site may dial a proxy, and on one machine all nodes share 127.0.0.1, so any node could act as any other |
| Certificate and key | One file | Two files: a handshake between the two copies would see a mismatched pair |
| Noticing a replacement | `stat` at each handshake | SIGHUP is one more step to forget; inotify misses the symlink swaps of secret volumes |
| An invalid replacement | Keep the previous contents and log an error | Failing closed turns a half-finished copy into an outage |
| Where tokens live | A file of hashes on each node | The replicated store: `promote` and `status` must authenticate while there is no quorum |
| Revoking one client | Tokens | Revocation lists: a second file format for what tokens already do |
| Open connections after an authority is retired | They stay | Checking each request would cut off healthy clients that have the new certificate but an old connection |

The price of the token file is that the operator copies it to every node, as with certificates.

Session tickets are off. Peer connections carry data one way, and closing a socket with an unread
ticket sends a reset, which can discard the last frames.

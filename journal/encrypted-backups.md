# Encrypted backups

## Problem

Backups leave the site, and had keys and values in the clear, also in their manifests.

## Design

A wrapper of the object store encrypts everything, so no new kind of file can be forgotten. Readers fetch ranges, so an object is a series of 64 KiB chunks, each sealed with AES-256-GCM.

| Hazard | Answer |
|---|---|
| A nonce is used twice | Each write draws a salt, from which the object's own key is derived. |
| A repeated write differs from the stored one | The wrapper compares plaintexts before it reports a conflict. |
| Chunks are swapped or cut off | The nonce has the chunk's index, and marks the last one. |
| Objects are swapped | The key depends on the name. It omits the directory, so that a base can be moved, and the manifests' checksums cover the rest. |
| A wrong key passes for damage, and the continuous backup starts a new base or chain | The header names its key, under a CRC. Only a bad CRC or tag is damage. |
| A process without the key appends plaintext | A store without keys refuses to read an encrypted object, and every writer reads first. |

A read that does not start in the first chunk takes a second request for the header. Reads are 4 MiB, so no cache was added.

The nodes' own files are left to an encrypted volume. They are of about ten kinds, and the log tells torn writes from damage by sector.

package kv

import "bytes"

// JobKeyPrefix starts the only system keys that a client may write: the progress of
// a command such as restore, which it commits together with the rows.
const JobKeyPrefix = SystemKeyPrefix + "job/"

// maxJobValueBytes is enough for a cursor, or for a description that quotes a binary key.
const maxJobValueBytes = 5 * MaxKeyBytes

// IsJobKey reports whether key starts with JobKeyPrefix.
func IsJobKey(key []byte) bool { return bytes.HasPrefix(key, []byte(JobKeyPrefix)) }

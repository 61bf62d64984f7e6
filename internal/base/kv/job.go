package kv

// JobKeyPrefix starts the only system keys that a client may write: the progress of
// a command such as restore, which it commits together with the rows.
const JobKeyPrefix = SystemKeyPrefix + "job/"

// FirstReleaseJobKeyPrefix is where the first release keeps the header of its restore. Its nodes refuse
// writes to JobKeyPrefix, so every job that starts at deployment version 1 uses this prefix.
const FirstReleaseJobKeyPrefix = "\x00plimsoll/"

// maxJobValueBytes is enough for a cursor, or for a description that quotes a binary key.
const maxJobValueBytes = 5 * MaxKeyBytes

// IsJobKey reports whether key starts with JobKeyPrefix.
func IsJobKey(key []byte) bool { return hasPrefix(key, JobKeyPrefix) }

// IsJobKeyOfAnyRelease reports whether key starts with JobKeyPrefix or FirstReleaseJobKeyPrefix.
func IsJobKeyOfAnyRelease(key []byte) bool {
	return IsJobKey(key) || hasPrefix(key, FirstReleaseJobKeyPrefix)
}

// RestoreJobName names the job of an unfinished restore, and RestoreJobKey is its header.
const (
	RestoreJobName = "restore-in-progress"
	RestoreJobKey  = JobKeyPrefix + RestoreJobName
)

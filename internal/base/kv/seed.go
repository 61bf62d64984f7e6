package kv

// SeedTimestamp is the version of the rows that a deployment has from its initialization. It is below every epoch that a sequencer issues.
const SeedTimestamp Timestamp = 1

package timing

import "time"

// Operators' commands, and the status.
const (
	ProcedurePollInterval = 20 * time.Millisecond
	// ProcedureRepeatInterval lets a caller tell a long step from a paused node.
	ProcedureRepeatInterval = time.Second
	// ProcedureReportTimeout is the silence after which a node that runs a procedure counts as paused.
	ProcedureReportTimeout = 7 * time.Second
	// ProcedureReconnectTimeout bounds the search for a node that can report a procedure.
	ProcedureReconnectTimeout  = 20 * time.Second
	ProcedureReconnectInterval = 100 * time.Millisecond
	NodeRecoveryTimeout        = 30 * time.Second
	NodeRecoveryPollInterval   = 500 * time.Millisecond
	// MaxShardStatusAge is how long a status can show a shard as working after its nodes have restarted without their replicas.
	MaxShardStatusAge = ShardReportTimeout + FailureDetectionTime
	// AuditWriteTimeout is how long a command waits for its audit record on a stalled disk, before it runs nevertheless.
	AuditWriteTimeout = 5 * time.Second
	// NodeRestartTimeout is how long the removal of a silent standby node waits for it, before its disk counts as lost.
	NodeRestartTimeout = 5 * time.Second
	// FailureDetectionTime is enough for a site to notice that a node has gone silent.
	FailureDetectionTime = time.Second
	// ElectionFindingDelay is enough for a new leader to hear from its followers and report them.
	ElectionFindingDelay        = time.Second
	ElectionFindingPollInterval = 100 * time.Millisecond
	// VerificationPinTTL covers the time until every replica has taken its own pin.
	VerificationPinTTL = time.Minute
	// AdminStatusTimeout bounds connecting to a node and reading its status.
	AdminStatusTimeout   = 2 * time.Second
	MetricsStatusTimeout = time.Second
	StatusPageTimeout    = 3 * time.Second
	// RemoteStatusTimeout applies to each node of the other site that the status page asks.
	RemoteStatusTimeout = 1400 * time.Millisecond
)

// Package stagetime counts the time that requests and their messages spend in each
// stage of their way through a node. docs/reference/performance.md lists the stages.
package stagetime

// Stage is one wait or piece of work. A request can pass it several times.
type Stage uint8

// The stages. Epoch, Confirmation and Quorum include the stages of the messages that they wait for.
const (
	// Pacing is an event's wait for a loop that is spacing out its batches.
	Pacing Stage = iota
	// GatewayMailbox and WorkerMailbox are an event's wait for a loop that is busy or not yet scheduled.
	GatewayMailbox
	WorkerMailbox
	// GatewayBatch and WorkerBatch last from the start of an event's batch until its output is sent.
	GatewayBatch
	WorkerBatch
	// PeerQueue lasts from the end of a batch until the socket has its frame for a node of the same site.
	PeerQueue
	// Epoch is a call's wait for an epoch fetch.
	Epoch
	// Confirmation is a finished read's wait for the confirmation of its leader's term.
	Confirmation
	LockWait
	DiskRead
	// Proposal is a vote's wait for its Raft entry to be proposed, and Quorum the wait from there until it is applied.
	Proposal
	Quorum
	// LogSync is one synced write to the log.
	LogSync
	// Reply lasts from the end of the gateway's batch until gRPC has the response.
	Reply
	// StageCount is the number of stages.
	StageCount
)

var names = [StageCount]string{
	Pacing: "pacing", GatewayMailbox: "gateway_mailbox", WorkerMailbox: "worker_mailbox", GatewayBatch: "gateway_batch",
	WorkerBatch: "worker_batch", PeerQueue: "peer_queue", Epoch: "epoch", Confirmation: "confirmation", LockWait: "lock_wait",
	DiskRead: "disk_read", Proposal: "proposal", Quorum: "quorum", LogSync: "log_sync", Reply: "reply",
}

// String returns the stage's metric label.
func (stage Stage) String() string { return names[stage] }

// Histograms holds the times of one node, indexed by Stage.
type Histograms [StageCount]Histogram

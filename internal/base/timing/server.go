package timing

import "time"

// A node's connections to its clients.
const (
	// ClientHandshakeTimeout covers TLS, and the HTTP/2 preface or a request's HTTP/1 headers.
	ClientHandshakeTimeout = 10 * time.Second
	// CommitScanTimeout bounds the search for transaction_id in a commit that has no call slot.
	CommitScanTimeout = 5 * time.Second
	// A stream whose client accepts no message for StreamSendTimeout, beyond the message's transfer time at the minimum rate, is closed.
	StreamSendTimeout = 30 * time.Second
	// OverloadedSendTimeout replaces it, also for a connection, while unread responses exceed the node's budget.
	OverloadedSendTimeout = 2 * time.Second
	// TransferChunkTimeout closes a connection that moves a large message too slowly.
	TransferChunkTimeout = 10 * time.Second
	HTTPReadTimeout      = 2 * time.Minute
	HTTPIdleTimeout      = 2 * time.Minute
	// RequestBudgetTimeout bounds a large request's wait for memory.
	RequestBudgetTimeout = 10 * time.Second
	// StalledBudgetTimeout ends that wait on a Batch stream, whose other requests wait too, if no large request finishes.
	StalledBudgetTimeout = 250 * time.Millisecond
	// TokenRevalidationInterval bounds how long revoked or expired credentials keep working on an open call or connection.
	TokenRevalidationInterval = 500 * time.Millisecond
	// RevokedConnectionDelay lets a client read why its calls have ended before its connection is closed.
	RevokedConnectionDelay = time.Second
	// InvalidCredentialsFileTimeout is how long the previous contents of an invalid file, which may be half-copied, authenticate clients.
	InvalidCredentialsFileTimeout = 10 * time.Second
	KeepAliveInterval             = 30 * time.Second
	KeepAliveTimeout              = 20 * time.Second
)

// Startup and shutdown.
const (
	StartupWriteTimeout     = 30 * time.Second
	ShutdownHandoverTimeout = 4 * time.Second
	ShutdownRequestTimeout  = 4 * time.Second
	// A failed disk may block a job or the log's writer forever.
	ShutdownCleanupTimeout = 10 * time.Second
	// ShutdownDecisionDelay lets the decisions of the last commits reach their participants.
	// Without it they would be resolved as in doubt, which is safe but slower.
	ShutdownDecisionDelay = 20 * time.Millisecond
)

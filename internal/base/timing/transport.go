package timing

import "time"

// Connections between nodes.
const (
	PeerHandshakeTimeout = 3 * time.Second
	MinPeerRedialDelay   = 10 * time.Millisecond
	MaxPeerRedialDelay   = 200 * time.Millisecond
	// A peer that rejects the handshake is misconfigured, and is retried less often.
	RejectedRedialDelay = time.Second
	// PeerRedialDuration is how long a connection that failed under a heavy load is dialed again without
	// a message to send. A peer that restarts then has its connections when its log has been replayed.
	PeerRedialDuration      = 30 * time.Second
	AcceptRetryDelay        = 50 * time.Millisecond
	SameSiteConnectTimeout  = 500 * time.Millisecond
	CrossSiteConnectTimeout = time.Second
	// These end a connection whose sent data stays unacknowledged.
	SameSiteAckTimeout  = 1500 * time.Millisecond
	CrossSiteAckTimeout = 4 * time.Second
)

package shard

import "time"

const (
	leaseDuration = 200 * time.Millisecond
	// A new leader votes only after leaseWait, which allows for clocks whose rates differ by a tenth.
	leaseWait = leaseDuration * 11 / 10
)

// leaderLease lets a leader answer direct reads without any confirmation. It trusts the monotonic clocks.
type leaderLease struct {
	// round was requested at requestTime.
	round               uint64
	requestTime, expiry time.Duration
}

// renewLease reports whether no other leader can have voted yet.
func (l *leader) renewLease() bool {
	lease, now := &l.direct.lease, l.env.Now()
	if lease.round != 0 && lease.round <= l.replica.raft.ConfirmedRound() {
		lease.round, lease.expiry = 0, lease.requestTime+leaseDuration
	}
	if lease.round == 0 && now > lease.expiry-leaseDuration/2 {
		lease.round, lease.requestTime = l.replica.raft.ConfirmLeadership(), now
	}
	return now < lease.expiry
}

package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The leader's heartbeats and the voters' reports keep arriving, but may have been sent before the rollback of a majority.
func TestHistoryLeaseNeedsTimelyMajority(t *testing.T) {
	for name, test := range map[string]struct {
		voters   string
		isLeader bool
		liveness *wire.Liveness
		expected bool
	}{
		"one late voter":        {"r1 r2 r3", false, &wire.Liveness{LatePeers: []uint32{3}}, true},
		"late heartbeats":       {"r1 r2 r3", false, &wire.Liveness{LatePeers: []uint32{2, 3}}, false},
		"late reports":          {"r1 r2 r3", true, &wire.Liveness{LatePeers: []uint32{2}, Dead: []uint32{3}}, false},
		"two of five are dead":  {"r1 r2 r3 r4 r5", false, &wire.Liveness{Dead: []uint32{4, 5}}, true},
		"only the leader lives": {"r1 r2 r3 r4 r5", false, &wire.Liveness{Dead: []uint32{3, 4, 5}}, false},
	} {
		v := newDefaultView(t)
		v.Applied.Voters, v.IsRaftLeader, v.Liveness = parseNumbers[uint64](t, test.voters), test.isLeader, test.liveness
		m := NewMachine(&v, false, func() uint64 { return 1 })
		for m.lease.renew(v.Now); v.Now < 2*timing.HistoryLeaseDuration; v.Now += timing.TickInterval {
			m.TickHistoryLease(&v, !test.isLeader)
			m.lease.recordReport(&v, 2, &wire.LogReport{Nonce: m.lease.nonce, HasEntry: true})
		}
		isValid, _ := m.GetHistoryLease(v.Now)
		require.Equal(t, test.expected, isValid, name)
	}
}

package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestRestoredReplicaResumesUnlessTrustedMajorityIsProven(t *testing.T) {
	for name, test := range map[string]struct {
		second, third *wire.LogReport
		expected      bool
	}{
		"leader":            {&wire.LogReport{Term: 2, IsLeader: true}, &wire.LogReport{Term: 2}, false},
		"settled voters":    {&wire.LogReport{HasAppliedCommits: true}, &wire.LogReport{HasAppliedCommits: true}, false},
		"deposed leader":    {&wire.LogReport{Term: 2, IsLeader: true}, &wire.LogReport{Term: 3}, true},
		"unapplied commits": {&wire.LogReport{HasAppliedCommits: true}, &wire.LogReport{}, true},
		"suspect voter":     {&wire.LogReport{Term: 2, IsLeader: true, HasAppliedCommits: true}, &wire.LogReport{IsSuspect: true, HasAppliedCommits: true}, true},
	} {
		v := newDefaultView(t)
		m := NewMachine(&v, true, func() uint64 { return 1 })
		var effects Effects
		for index, report := range []*wire.LogReport{test.second, test.third} {
			report.From, report.Nonce, report.Applied = v.Applied.Voters[index+1], m.check.nonce, v.Applied
			effects = m.ReceiveLogReport(&v, kv.NodeOfReplica(report.From), report)
		}
		require.True(t, m.MayAnswer(), name)
		require.Equal(t, test.expected, effects.ResumesVoter, name)
	}
}

package sim

import (
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func isChangeBatch(_, _ *machine, message wire.Message) bool {
	_, matches := message.(*wire.ChangeBatch)
	return matches
}

// isStandbyHeartbeatResponse selects the messages whose loss leaves the standby's followers working, but not current in their leaders' view.
func isStandbyHeartbeatResponse(from, _ *machine, message wire.Message) bool {
	raft, isRaft := message.(*wire.Raft)
	return isRaft && from.settings.Site == west && raftpb.MessageType(raft.Type) == raftpb.MsgHeartbeatResp
}

func TestSwitchoverWaitsBeforeItFences(t *testing.T) {
	for name, matches := range map[string]func(from, to *machine, message wire.Message) bool{
		"silent link": isBetweenSites, "lag": isChangeBatch, "no current majority": isStandbyHeartbeatResponse,
	} {
		t.Run(name, func(t *testing.T) {
			runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
				heal := s.dropMessages(matches)
				p.sleep(2 * time.Second)
				s.schedule(3*time.Second, func() {
					if mode := s.monitor.siteStates[east].Mode; mode.Version != 1 {
						s.fail("early fence", "the primary has the mode {%v} before the standby is ready", mode)
					}
					heal()
				})
				s.requireProcedure(p, s.machines[0], pb.ProcedureKind_SWITCHOVER)
			})
		})
	}
}

func TestSwitchoverIsRefusedAfterItsTimeout(t *testing.T) {
	runTwoSiteScript(t, siteShape{1, 1}, func(s *simulation, p *process) {
		defer s.dropMessages(isChangeBatch)()
		p.sleep(time.Second)
		procedure := s.runProcedure(p, s.machines[0], pb.ProcedureKind_SWITCHOVER)
		if !strings.Contains(procedure.GetMessage(), "the standby lags by") || s.monitor.siteStates[east].Mode.Version != 1 {
			s.fail("refusal", "got {%v} and the mode {%v}", procedure, s.monitor.siteStates[east].Mode)
		}
	})
}

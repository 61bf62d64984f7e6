package health

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestRefusalsOfAnyNodeAreFindings(t *testing.T) {
	setAdmission := func(admission *pb.AdmissionStatus) func(*pb.SiteStatus) {
		return func(s *pb.SiteStatus) { s.Nodes[2].Admission = admission }
	}
	expectFinding(t, Kind{"low_disk_space", Problem}, "node 3", setAdmission(&pb.AdmissionStatus{LowDiskSpace: true}))
	expectFinding(t, Kind{"writes_refused_for_lag", Problem}, "refuses writes", setAdmission(&pb.AdmissionStatus{AtLagLimit: true}))
	expectFinding(t, Kind{"overload", Warning}, "node 3", setAdmission(&pb.AdmissionStatus{Overloaded: true}))
	expectFinding(t, Kind{"standby_backlog", Warning}, "node 3", setAdmission(&pb.AdmissionStatus{SlowedForStandby: true}))
	expectFinding(t, Kind{"slow_disk", Warning}, "node 2", func(s *pb.SiteStatus) { s.Nodes[1].SlowDisk = true })
	expectFinding(t, Kind{"slow_cpu", Warning}, "node 2", func(s *pb.SiteStatus) { s.Nodes[1].SlowCpu = true })
	expectFinding(t, Kind{"slow_network", Warning}, "node 2", func(s *pb.SiteStatus) { s.Nodes[1].SlowNetwork = true })
}

func TestAftermathOfFailoverIsListed(t *testing.T) {
	expectFinding(t, Kind{"link_silent", Problem}, "site west", func(s *pb.SiteStatus) { s.LinkSilent = true })
	expectFinding(t, Kind{"high_lag", Warning}, "2.5s", func(s *pb.SiteStatus) { s.Standby.LagMs = 2500 })
	expectFinding(t, Kind{"lag_limit_lifted", Warning}, "suspended", func(s *pb.SiteStatus) { s.Standby.LimitLiftedReason = "suspended" })
	expectFinding(t, Kind{"pending_lost_transactions", Warning}, "1562 pending", func(s *pb.SiteStatus) { s.PendingLostTransactionCount = 1562 })
	expectFinding(t, Kind{"unmerged_lost_batches", Warning}, "4 batches", func(s *pb.SiteStatus) { s.UnmergedLostBatchCount = 4 })
	expectFinding(t, Kind{"primary_not_redundant", Warning}, "count of 1", func(s *pb.SiteStatus) { s.ReplicaCount = 1 })
	expectFinding(t, Kind{"procedure_running", Warning}, "rejoin: 3 shards remain", func(s *pb.SiteStatus) {
		s.SiteProcedure = &pb.Procedure{Kind: pb.ProcedureKind_REJOIN, State: pb.Procedure_RUNNING, Message: "3 shards remain"}
	})
}

func TestProcedureThatAwaitsOperatorIsNotAwaited(t *testing.T) {
	_, nextStep := checkProcedures(&pb.SiteStatus{SiteProcedure: &pb.Procedure{State: pb.Procedure_RUNNING, AwaitsOperator: true}})
	if !strings.HasPrefix(nextStep, "run one of the commands") {
		t.Errorf("the next step is %q, expected the procedure's commands", nextStep)
	}
}

func TestLogRepeatsLastingFindingsAndOmitsShortOnes(t *testing.T) {
	var output strings.Builder
	log := NewLog(slog.New(slog.NewTextHandler(&output, nil)))
	log.Record(time.Unix(0, 0), []Finding{{Kind: Kind{"election", Problem}}})
	for second := range int64(180) {
		log.Record(time.Unix(1+second, 0), []Finding{{Kind: Kind{"overload", Warning}, NextStep: "wait"}})
	}
	log.Record(time.Unix(181, 0), nil)
	if text := output.String(); strings.Contains(text, "election") || strings.Count(text, "next_step=wait") != 3 || strings.Count(text, "has ended") != 1 {
		t.Errorf("the log is %s, expected three lines about the overload and one about its end", text)
	}
}

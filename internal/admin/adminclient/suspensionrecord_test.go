package adminclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func newTestRecord(knownVoters ...uint32) *SuspensionRecord {
	return NewSuspensionRecord(&pb.SiteStatus{Timeline: 2, Timelines: []uint64{1, 2}}, &pb.Procedure{SummaryVersion: 10, ControlVoters: knownVoters})
}

func TestOnlyCurrentRefusalShowsReplacement(t *testing.T) {
	for name, test := range map[string]struct {
		node           *pb.SiteStatus
		summaryVersion uint64
		isReplaced     bool
	}{
		"running promotion":           {&pb.SiteStatus{Role: pb.SiteRole_STANDBY, Timeline: 2}, 11, true},
		"promotion of restored disks": {&pb.SiteStatus{Role: pb.SiteRole_STANDBY, Timeline: 2, ControlLeader: 4}, 5, true},
		"promotion of former primary": {&pb.SiteStatus{Role: pb.SiteRole_FENCED, Timeline: 1}, 10, true},
		"sibling timeline":            {&pb.SiteStatus{Role: pb.SiteRole_PRIMARY, Timeline: 3}, 10, true},
		"abandoned sibling timeline":  {&pb.SiteStatus{Role: pb.SiteRole_PRIMARY, Timeline: 3}, 9, false},
		"failed promotion":            {&pb.SiteStatus{Role: pb.SiteRole_STANDBY, Timeline: 2}, 9, false},
		"unfenced former primary":     {&pb.SiteStatus{Role: pb.SiteRole_PRIMARY, Timeline: 1, ControlLeader: 4}, 10, false},
		"earlier release":             {&pb.SiteStatus{Role: pb.SiteRole_STANDBY, Timeline: 2, ControlLeader: 4}, 0, false},
	} {
		record := newTestRecord(4)
		record.Add(test.node, &pb.Procedure{State: pb.Procedure_FAILED, SummaryVersion: test.summaryVersion}, nil)
		require.Error(t, record.Check(), name)
		require.Equal(t, test.isReplaced, record.Refusal != nil, name)
	}
}

func TestLocalRecordNeedsHalfOfEveryVoterSet(t *testing.T) {
	for name, test := range map[string]struct {
		knownVoters  []uint32
		votersByNode map[uint32][]uint32
		isComplete   bool
	}{
		"one of two":           {[]uint32{4, 5}, map[uint32][]uint32{5: {4, 5}}, true},
		"two of three":         {[]uint32{4, 5, 6}, map[uint32][]uint32{5: {4, 5, 6}, 6: {4, 5, 6}}, true},
		"control leader":       {[]uint32{4}, map[uint32][]uint32{4: nil, 5: {4, 5}}, true},
		"removed node":         {[]uint32{4}, map[uint32][]uint32{5: {4, 5}}, false},
		"missed growth":        {[]uint32{4, 5, 6}, map[uint32][]uint32{5: {4, 5}}, false},
		"change after the cut": {[]uint32{4, 5, 6}, map[uint32][]uint32{5: {4, 5, 6}, 6: {4, 6, 7}}, false},
	} {
		record := newTestRecord(test.knownVoters...)
		for node, voters := range test.votersByNode {
			record.Add(&pb.SiteStatus{NodeId: node}, &pb.Procedure{State: pb.Procedure_SUCCEEDED, ControlVoters: voters}, nil)
		}
		require.Equal(t, test.isComplete, record.Check() == nil, name)
	}
}

func TestRefusalOfNewInstanceNamesOnlyItsCause(t *testing.T) {
	record := newTestRecord(4)
	refusal := &pb.Procedure{State: pb.Procedure_FAILED, NeedsOverride: true, SummaryVersion: 11, Message: "the site has new disks"}
	record.Add(&pb.SiteStatus{NodeId: 4, Role: pb.SiteRole_STANDBY, Timeline: 2, ControlLeader: 4}, refusal, nil)
	require.EqualError(t, record.Check(), "node 4 reports that the site has new disks")
	require.Nil(t, record.Refusal)
}

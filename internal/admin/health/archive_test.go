package health

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestArchiveFindingNamesNodeWithLeastTimeLeft(t *testing.T) {
	for expected, second := range map[string]*pb.CommitArchiveStatus{
		"commit_archive_growing: 4.0 GB of 10 GB on node 1, about 1h40m0s left until writes are refused": nil,
		"commit_archive_growing: 1.0 GB of 7.0 GB on node 2, about 10m0s left until writes are refused":  {UsedBytes: 1e9, LimitBytes: 7e9, BytesPerSecond: 1e7},
		"commit_archive_full: 3.0 GB of 2.0 GB on node 2, no time left":                                  {UsedBytes: 3e9, LimitBytes: 2e9},
	} {
		site := &pb.SiteStatus{NodeId: 1, Role: pb.SiteRole_PRIMARY, Standby: &pb.StandbyStatus{LimitLiftedReason: "suspended"}}
		for index, archive := range []*pb.CommitArchiveStatus{{UsedBytes: 4e9, LimitBytes: 10e9, BytesPerSecond: 1e6}, second} {
			site.Nodes = append(site.Nodes, &pb.NodeStatus{Id: uint32(index + 1), Alive: true, Admission: &pb.AdmissionStatus{CommitArchive: archive}})
		}
		description := DescribeArchive(FindFullestArchive(site))
		findings := slices.DeleteFunc(CheckSite(site), func(finding Finding) bool { return finding.NextStep != archiveStep })
		require.Len(t, findings, 1)
		require.Contains(t, findings[0].Message, description)
		require.Equal(t, expected, findings[0].Name+": "+description)
	}
}

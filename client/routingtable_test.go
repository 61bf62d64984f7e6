package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestReinitializedNodeGetsRequestsOnlyUntilThePrimaryAnswers(t *testing.T) {
	newPrimary := func(timeline uint64, awaitsStandby bool) *node {
		return &node{conn: new(connection), topology: &pb.GetTopologyResponse{Role: pb.SiteRole_PRIMARY, Timelines: []uint64{timeline}, AwaitsStandby: awaitsStandby}}
	}
	reinitialized, serving := newPrimary(1, true), newPrimary(2, false)
	table := buildRoutingTable([]*node{reinitialized}, nil, &routingTable{})
	require.EqualValues(t, 1, table.primary.timeline)
	table = buildRoutingTable([]*node{reinitialized, serving}, nil, table)
	require.EqualValues(t, 2, table.primary.timeline)
}

func TestStandbyThatThePrimaryDoesNotListGetsNoRequest(t *testing.T) {
	newNode := func(role pb.SiteRole, id uint32, members ...*pb.NodeAddress) *node {
		return &node{conn: &connection{}, topology: &pb.GetTopologyResponse{NodeId: id, Role: role, Timelines: []uint64{1}, Nodes: members}}
	}
	east, west := &pb.NodeAddress{Id: 1, ClientAddress: "east:1"}, &pb.NodeAddress{Id: 2, ClientAddress: "west:1"}
	for _, north := range []*pb.NodeAddress{{Id: 3, ClientAddress: "north:1"}, {Id: west.Id, ClientAddress: "north:1"}} {
		primary := newNode(pb.SiteRole_PRIMARY, east.Id, east, north)
		replaced, attached := newNode(pb.SiteRole_STANDBY, west.Id, east, west), newNode(pb.SiteRole_STANDBY, north.Id, east, north)
		table := buildRoutingTable([]*node{primary, replaced, attached}, nil, &routingTable{})
		require.Len(t, table.standby.connections, 1)
		require.Same(t, attached.conn, table.standby.connections[0])
		require.Empty(t, buildRoutingTable([]*node{replaced}, nil, table).standby.connections, "after the loss of both current sites")
	}
}

func TestStandbyOfEarlierAttachmentGetsNoRequest(t *testing.T) {
	newStandby := func(timeline, attachmentCount uint64) *node {
		return &node{conn: &connection{}, topology: &pb.GetTopologyResponse{Role: pb.SiteRole_STANDBY, Timelines: []uint64{timeline}, AttachmentCount: attachmentCount}}
	}
	replaced, attached := newStandby(1, 0), newStandby(1, 1)
	table := buildRoutingTable([]*node{replaced, attached}, nil, &routingTable{})
	require.Len(t, table.standby.connections, 1)
	require.Same(t, attached.conn, table.standby.connections[0])
	require.Empty(t, buildRoutingTable([]*node{replaced}, nil, table).standby.connections, "after the loss of the attached standby")
	require.Len(t, buildRoutingTable([]*node{newStandby(2, 0)}, nil, table).standby.connections, 1, "on another primary's timeline")
}

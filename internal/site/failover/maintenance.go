package failover

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// addMaintenanceNodes returns the running suspension for standby nodes, or a new one, extended by nodes.
func (t *transition) addMaintenanceNodes(nodes []*pb.NodeDescription) (*wire.Maintenance, error) {
	maintenance := &wire.Maintenance{Processes: slices.Clone(t.state.Maintenance.GetProcesses())}
	for _, node := range nodes {
		if member := t.state.FindMember(node.Id); member == nil || member.Site == t.state.Site {
			return nil, fmt.Errorf("node %d is not one of the standby's nodes %v", node.Id, t.state.ListRemoteNodes())
		}
		maintenance.Processes = slices.DeleteFunc(maintenance.Processes, func(process *wire.Maintenance_Process) bool { return process.Node == node.Id })
		maintenance.Processes = append(maintenance.Processes, &wire.Maintenance_Process{Node: node.Id, Id: t.findProcessID(node.Id)})
	}
	return maintenance, nil
}

// findProcessID returns zero if node is silent.
func (t *transition) findProcessID(node uint32) uint64 {
	if index := slices.IndexFunc(t.Nodes.Live, func(settings *wire.NodeSettings) bool { return settings.Node == node }); index >= 0 {
		return t.Nodes.Live[index].ProcessId
	}
	return 0
}

func (t *transition) beginMaintenance(maintenance *wire.Maintenance) *pb.Procedure {
	var nodes []uint32
	for _, process := range maintenance.Processes {
		nodes = append(nodes, process.Node)
	}
	end := fmt.Sprintf("nodes %v have restarted or been removed, and the standby has caught up", nodes)
	t.setLimit(wire.LimitState_LIMIT_SUSPENDED, "suspended by an operator until "+end)
	t.edit().Maintenance = maintenance
	return newSuccess("the lag limit is lifted until %s; meanwhile new commits may exist only in site %q, "+
		"and a standby that has lost the only replica of a shard cannot be promoted", end, t.state.Site)
}

// advanceMaintenance ends the suspension. Right after a restart the lag can
// be low although a refill is about to begin, so the cut must pass a new timestamp.
func (t *transition) advanceMaintenance() {
	isAwaited := func(process *wire.Maintenance_Process) bool {
		id := t.findProcessID(process.Node)
		return t.state.FindMember(process.Node) != nil && (id == 0 || id == process.Id)
	}
	switch maintenance := t.state.Maintenance; {
	case maintenance.EndTimestamp != 0:
		if uint64(t.Cut) >= maintenance.EndTimestamp {
			t.setLimit(wire.LimitState_LIMIT_CATCHING_UP, catchingUpReason)
		}
	case t.NextEpoch != 0 && !slices.ContainsFunc(maintenance.Processes, isAwaited):
		t.edit().Maintenance.EndTimestamp = uint64(t.NextEpoch.Timestamp())
	}
}

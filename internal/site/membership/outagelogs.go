package membership

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A move does not copy outage logs, which have the standby's only copy of confirmed commits. A leaving
// holder therefore stays a member until they are dropped, unless --force has given up its disk (O5).

// findLeavingOutageLog returns a log for which the running membership change must wait, or nil.
func (v View) findLeavingOutageLog() *wire.OutageLog {
	target := v.State.MembershipTarget
	for _, log := range v.State.OutageLogs {
		if slices.Contains(target.Leaving, log.Holder) && (target.RequiresStagedRefills || !slices.Contains(target.Lost, log.Holder)) {
			return log
		}
	}
	return nil
}

// describeOutageLogWait returns the end of a removal's message while findLeavingOutageLog returns log.
func (v View) describeOutageLogWait(log *wire.OutageLog) string {
	message := fmt.Sprintf("; node %d stays until shard %d has its rows again and needs no outage log", log.Holder, log.Shard)
	if !v.Detector.HasAnswered(kv.NodeID(log.Holder)) {
		message += fmt.Sprintf(": start that node, or run `plimsoll node remove %d --force` to give up its logs", log.Holder)
	}
	return message
}

package sim

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

var mergedCommitsPattern = regexp.MustCompile(`up to timestamp (\d+)\.(\d+) are known to be whole, and shard (\d+) has merged later ones`)

const silentStandbyCause = "has not reported its cut"

// checkRecoveryRefusal reports whether procedure is a lasting refusal to continue a recovered primary. It fails the run if the cause is false.
// A refusal for a missing report does not count, so the operator repeats the command, which must make progress.
func (s *simulation) checkRecoveryRefusal(procedure *pb.Procedure) bool {
	message := procedure.GetMessage()
	if procedure.GetState() != pb.Procedure_FAILED || !strings.Contains(message, failover.DetachAdvice) {
		return false
	}
	var isTrue bool
	switch match := mergedCommitsPattern.FindStringSubmatch(message); {
	case match != nil:
		epoch, _ := strconv.ParseUint(match[1], 10, 64)
		counter, _ := strconv.ParseUint(match[2], 10, 64)
		shard, _ := strconv.Atoi(match[3])
		cut := kv.Epoch(epoch).Timestamp() + kv.Timestamp(counter)
		isTrue = slices.ContainsFunc(s.listMachines(east), func(m *machine) bool { return s.readBaseTimestamp(m, kv.ShardID(shard)) > cut })
	case strings.Contains(message, "cannot get those up to the standby's cut"):
		isTrue = s.faults.hasRefusedRecoveryFetch
	case strings.Contains(message, "has lost commits that the standby holds"):
		isTrue = s.monitor.siteStates[east].Fence.GetDiffersFromStandby()
	case strings.Contains(message, "two majorities"):
		isTrue = s.faults.historyLoss.isSplit
	default:
		s.logger.Info("repeating a refused promotion", "message", message)
		return false
	}
	if !isTrue {
		s.fail("false refusal", "the disks and faults do not justify %q", message)
	}
	return true
}

// readBaseTimestamp returns the checkpoint timestamp of shard on the disk of m, or zero.
func (s *simulation) readBaseTimestamp(m *machine, shard kv.ShardID) kv.Timestamp {
	return s.openBaseView(m, shard).Timestamp()
}

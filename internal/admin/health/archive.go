package health

import (
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// maxArchiveForecast is the longest time left that is named.
const maxArchiveForecast = 30 * 24 * time.Hour

const archiveStep = "let the other site catch up as the standby, or free disk space and raise any budgets.commit_archive; " +
	"`plimsoll standby discard-archive --force` frees the space at once, and gives up the export of lost commits as whole transactions"

func getArchive(node *pb.NodeStatus) *pb.CommitArchiveStatus {
	return node.GetAdmission().GetCommitArchive()
}

// GetArchiveSecondsLeft returns the time until node's commit archive stops writes, which is infinite if it does not grow.
// It accepts a nil node.
func GetArchiveSecondsLeft(node *pb.NodeStatus) float64 {
	switch archive := getArchive(node); {
	case archive.IsFull():
		return 0
	case archive.GetBytesPerSecond() == 0:
		return math.Inf(1)
	default:
		return float64(archive.LimitBytes-archive.UsedBytes) / float64(archive.BytesPerSecond)
	}
}

// FindFullestArchive returns the node of a primary whose commit archive has the least time left, or nil if none has one.
func FindFullestArchive(site *pb.SiteStatus) (fullest *pb.NodeStatus) {
	if !isPrimary(site) || !site.GetStandby().IsLimitLifted() {
		return nil
	}
	for _, node := range site.GetNodes() {
		seconds, leastSeconds := GetArchiveSecondsLeft(node), GetArchiveSecondsLeft(fullest)
		isFuller := seconds < leastSeconds || seconds == leastSeconds && getArchive(node).GetUsedBytes() > getArchive(fullest).GetUsedBytes()
		if getArchive(node) != nil && (fullest == nil || isFuller) {
			fullest = node
		}
	}
	return fullest
}

// DescribeArchive returns the size and the time left of the archive of node, which FindFullestArchive has returned.
func DescribeArchive(node *pb.NodeStatus) string {
	archive, seconds := getArchive(node), GetArchiveSecondsLeft(node)
	usage := fmt.Sprintf("%s of %s on node %d", humanize.Bytes(archive.UsedBytes), humanize.Bytes(archive.LimitBytes), node.Id)
	switch {
	case archive.IsFull():
		return usage + ", no time left"
	case seconds > maxArchiveForecast.Seconds():
		return fmt.Sprintf("%s, more than %d days left at the present rate", usage, maxArchiveForecast/(24*time.Hour))
	}
	return fmt.Sprintf("%s, about %v left until writes are refused", usage, time.Duration(seconds)*time.Second)
}

func checkFullArchive(site *pb.SiteStatus) (predicate, nextStep string) {
	if node := FindFullestArchive(site); getArchive(node).IsFull() {
		return "refuses writes, because its archive of the commits that the standby lacks is full: " + DescribeArchive(node), archiveStep
	}
	return "", ""
}

func checkGrowingArchive(site *pb.SiteStatus) (predicate, nextStep string) {
	if node := FindFullestArchive(site); getArchive(node).GetUsedBytes() > 0 && !getArchive(node).IsFull() {
		return "archives the commits that the standby lacks: " + DescribeArchive(node), archiveStep
	}
	return "", ""
}

func checkDiscardedArchive(site *pb.SiteStatus) (predicate, nextStep string) {
	if !isPrimary(site) || !site.GetStandby().GetCommitArchiveDiscarded() {
		return "", ""
	}
	return "has discarded its commit archive, so a failover may export lost commits only as rows",
		"let the other site catch up as the standby, or replace it with `plimsoll standby attach`"
}

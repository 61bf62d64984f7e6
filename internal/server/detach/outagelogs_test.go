package detach

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

const outageLogID = 7

// writeSegment stores a segment whose only batch has a commit at upTo.
func writeSegment(t *testing.T, engine storage.Engine, after, upTo kv.Timestamp) {
	commit := kv.Commit{Timestamp: upTo, Participants: kv.ShardList{}.WithDependency(nil, kv.ConditionalOnWrittenKeys)}
	batch := &wire.ChangeBatch{After: uint64(after), UpTo: uint64(upTo), Commits: new(wire.Scratch).Compress(nil, kv.AppendCommit(nil, commit))}
	segment := storage.OutageSegment{OutageSegmentID: storage.OutageSegmentID{LogID: outageLogID, After: after}}
	require.NoError(t, engine.AppendOutageRecords(segment, [][]byte{wire.Marshal(batch)}))
}

func TestCommitsAfterGapInOutageLogNeedReview(t *testing.T) {
	engine := membase.NewEngine()
	writeSegment(t, engine, 10, 20)
	writeSegment(t, engine, 20, 30)
	writeSegment(t, engine, 40, 50)
	writeSegment(t, engine, 50, 60)
	plan := &Plan{Cut: 10, Shards: []ShardPlan{{CompleteUpTo: 10}}, OutageLogs: []*wire.OutageLog{{Id: outageLogID, Start: 10}}}
	require.NoError(t, plan.spoolOutageLogs(engine))

	ids, err := engine.ListSpoolPages()
	require.NoError(t, err)
	var dependencies []kv.Dependency
	for _, id := range ids {
		page, err := shard.ReadSpoolPage(engine, id)
		require.NoError(t, err)
		commits, err := page.Batches[0].Batch.DecodeCommits()
		require.NoError(t, err)
		dependencies = append(dependencies, commits[0].Participants.Dependency())
	}
	require.Equal(t, []kv.Dependency{kv.ConditionalOnWrittenKeys, kv.ConditionalOnWrittenKeys, kv.Conditional, kv.Conditional}, dependencies)
}

// damagedOutageLogs ends every segment at its first record.
type damagedOutageLogs struct{ storage.OutageLogStore }

func (damagedOutageLogs) ReadOutageRecords(storage.OutageSegmentID, int64, func([]byte) bool) error {
	return nil
}

func TestReportWarnsOfDamagedOutageLog(t *testing.T) {
	engine, report := membase.NewEngine(), &Report{}
	writeSegment(t, engine, 10, 20)
	require.NoError(t, report.warnOfUnreadableOutageLogs(engine))
	require.Empty(t, report.Warnings)
	require.NoError(t, report.warnOfUnreadableOutageLogs(damagedOutageLogs{engine}))
	require.Len(t, report.Warnings, 1)
	require.Contains(t, report.Warnings[0], "outage log of shard 0 are torn or damaged")
}

package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// testArchive writes an archive without a deployment. Each segment has one commit, and covers ten timestamps and one hour.
type testArchive struct {
	t         *testing.T
	directory string
	last      changelog.Header
	// startsChain applies to the next segment, which follows end.
	startsChain bool
	end         changelog.Position
}

var testStartTime = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// newTestArchive has a base after each of the segments 1, 5 and 9, and ends with segment 13, at timestamp 130.
func newTestArchive(t *testing.T, startTime time.Time) *testArchive {
	a := &testArchive{t: t, directory: t.TempDir(), last: changelog.Header{DeploymentID: "test"}, end: changelog.Position{Timeline: 1, Time: startTime}}
	a.appendSegments(1)
	for range 3 {
		a.addBase()
		a.appendSegments(4)
	}
	return a
}

func (a *testArchive) appendSegments(count int) {
	log := changelog.Log{Store: openLocation(a.t, a.directory).Join(logDirectoryName)}
	for range count {
		builder := changelog.NewBuilder(a.last)
		if a.startsChain {
			builder.StartChain()
		}
		a.end.Timestamp, a.end.Time, a.startsChain = a.end.Timestamp+10, a.end.Time.Add(time.Hour), false
		builder.Add(&client.ChangeBatch{
			Transactions: []client.Transaction{{Timestamp: a.end.Timestamp, Time: a.end.Time, Mutations: []client.Mutation{{Kind: client.MutationPut, Key: []byte("key")}}}},
			Timeline:     a.end.Timeline, Resolved: a.end.Timestamp, ResolvedTime: a.end.Time, Token: kv.FeedPosition{}.EncodeToken(),
		})
		segment := builder.Cut()
		contents, err := segment.Encode()
		require.NoError(a.t, errors.Join(err, log.Stage(a.t.Context(), segment.Header, contents)()))
		a.last = segment.Header
	}
}

func (a *testArchive) addBase() {
	start := LogStart{Chain: a.last.Chain, Sequence: a.last.Sequence + 1}
	base := &Snapshot{store: openLocation(a.t, a.getBasePath(start.Sequence, ""))}
	base.Summary = Summary{FormatVersion: formatVersion, DeploymentID: a.last.DeploymentID, Timeline: a.end.Timeline, Timestamp: a.end.Timestamp, SnapshotTime: a.end.Time, ShardCount: 1}
	series := fileSeries{store: base.store, namePrefix: "shard-0000", open: dataFile{Counts: bulk.CountRow([]byte("key"), nil)}}
	series.open.FirstKey, series.open.LastKey = []byte("key"), []byte("key")
	series.writer.Add(newRowRecord([]byte("key"), nil))
	require.NoError(a.t, series.closeFile(a.t.Context()))
	base.LogStart, base.LogDigest, base.Files = start, a.last.ComputeDigest(), series.closed
	base.Counts, base.CompressedBytes = sumFiles(base.Files)
	require.NoError(a.t, base.writeManifest(a.t.Context()))
}

// addChain appends four segments after a gap, with a base after the first.
func (a *testArchive) addChain() {
	a.startsChain = true
	a.appendSegments(1)
	a.addBase()
	a.appendSegments(3)
}

func (a *testArchive) getBasePath(sequence uint64, name string) string {
	return filepath.Join(a.directory, baseDirectoryName, changelog.FormatName(sequence), name)
}

func (a *testArchive) getSegmentPath(sequence uint64) string {
	return filepath.Join(a.directory, logDirectoryName, changelog.FormatName(sequence))
}

func (a *testArchive) open() *Archive {
	archive, err := OpenArchive(a.t.Context(), openLocation(a.t, a.directory))
	require.NoError(a.t, err)
	return archive
}

// readState reads what a restore to point would, and returns the timestamp of that state.
func (a *testArchive) readState(point changelog.Point) (client.Timestamp, error) {
	state, err := a.open().FindState(a.t.Context(), point)
	if err != nil {
		return 0, err
	}
	return state.Position.Timestamp, state.Read(a.t.Context(), recordfile.KeyRange{}, func(recordfile.Record) {})
}

func (a *testArchive) requireState(point changelog.Point, expected client.Timestamp) {
	a.t.Helper()
	timestamp, err := a.readState(point)
	require.NoError(a.t, err)
	require.Equal(a.t, expected, timestamp)
}

func (a *testArchive) requireRefusal(point changelog.Point, expectedMessage string) {
	a.t.Helper()
	_, err := a.readState(point)
	require.ErrorContains(a.t, err, expectedMessage)
}

func damageFile(t *testing.T, path string) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[20] ^= 1
	require.NoError(t, os.WriteFile(path, contents, 0o600))
}

func TestDamagedManifestAffectsOnlyItsBase(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	damageFile(t, a.getBasePath(2, manifestName))
	damageFile(t, a.getBasePath(10, manifestName))
	a.requireState(changelog.Point{}, 130)
	a.requireRefusal(changelog.Point{Timestamp: 30}, "manifest.json is damaged")
	// An older chain must not pass for the latest state.
	a.addChain()
	damageFile(t, a.getBasePath(15, manifestName))
	a.requireRefusal(changelog.Point{}, "000000000015/manifest.json is damaged")
	a.requireState(changelog.Point{Timestamp: 125}, 125)
}

func TestDamagedSegmentAffectsOnlyTheStatesThatNeedIt(t *testing.T) {
	for damaged := uint64(3); damaged <= 13; damaged++ {
		a := newTestArchive(t, testStartTime)
		a.addChain()
		damageFile(t, a.getSegmentPath(damaged))
		a.requireState(changelog.Point{}, 170)
		for sequence := uint64(2); sequence <= 13; sequence++ {
			point, baseSequence := changelog.Point{Timestamp: client.Timestamp(sequence*10 - 5)}, (sequence-2)/4*4+2
			_, err := a.readState(point)
			require.Equal(t, baseSequence <= damaged && damaged <= sequence, err != nil, "segment %d is damaged, and %s gives the error %v", damaged, point, err)
		}
	}
}

func TestMissingSegmentEndsItsWindow(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	require.NoError(t, errors.Join(os.Remove(a.getSegmentPath(4)), os.Remove(a.getSegmentPath(12))))
	windows, err := a.open().ListWindows(t.Context())
	require.NoError(t, err)
	var bounds []client.Timestamp
	for _, window := range windows {
		bounds = append(bounds, window.Start.Timestamp, window.End.Timestamp)
	}
	require.Equal(t, []client.Timestamp{10, 30, 50, 110}, bounds)
	a.requireRefusal(changelog.Point{}, "000000000012")
}

func TestFilesOfAnotherBackupAreRefused(t *testing.T) {
	other := newTestArchive(t, testStartTime.Add(time.Second))
	for sequence := uint64(10); sequence <= 13; sequence++ {
		a := newTestArchive(t, testStartTime)
		require.NoError(t, os.Rename(other.getSegmentPath(sequence), a.getSegmentPath(sequence)))
		a.requireRefusal(changelog.Point{}, "from another backup")
	}
	a := newTestArchive(t, testStartTime)
	require.NoError(t, os.Rename(other.getBasePath(10, manifestName), a.getBasePath(10, manifestName)))
	a.requireRefusal(changelog.Point{}, "from another backup")
}

func TestTimestampOfTwoHistoriesIsRefused(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	a.end.Timestamp = 100
	a.addChain()
	a.requireRefusal(changelog.Point{Timestamp: 120}, "is ambiguous")
	a.requireState(changelog.Point{Timestamp: 90}, 90)
	a.requireState(changelog.Point{Timestamp: 139}, 139)
	// The abandoned history may have had a commit there, after the end of its log.
	a.requireRefusal(changelog.Point{Timestamp: 135}, "names no commit")
}

func TestTimestampOfALostChainIsRefusedAfterPruning(t *testing.T) {
	// A record of 4ec7aff2 has no End.
	for _, end := range []client.Timestamp{130, 0} {
		a := newTestArchive(t, testStartTime)
		a.end.Timestamp, a.last.LostChains = 100, []changelog.LostChain{{Chain: 1, KeptUpTo: 110, End: end}}
		a.addChain()
		require.NoError(t, a.open().Prune(t.Context(), a.last, time.Minute, t.Context().Err))
		require.NoFileExists(t, a.getSegmentPath(13))
		for _, timestamp := range []client.Timestamp{110, 120, 130} {
			if end == 0 {
				a.requireState(changelog.Point{Timestamp: timestamp}, timestamp)
			} else {
				a.requireRefusal(changelog.Point{Timestamp: timestamp}, "is ambiguous")
			}
		}
		a.requireRefusal(changelog.Point{Timestamp: 135}, "names no commit")
		a.requireState(changelog.Point{Timestamp: 140}, 140)
		a.requireState(changelog.Point{Time: a.end.Time.Add(-time.Minute)}, 139)
	}
}

func TestVerifyReadsOlderBasesAndSegments(t *testing.T) {
	require.NoError(t, verifyLocation(t, newTestArchive(t, testStartTime).directory))
	for _, name := range []string{"base/000000000002/shard-0000-000000", "base/000000000006/manifest.json", "log/000000000003"} {
		a := newTestArchive(t, testStartTime)
		damageFile(t, filepath.Join(a.directory, name))
		require.ErrorContains(t, verifyLocation(t, a.directory), name+" is damaged")
	}
}

// requireBases checks the directories, whether they have a manifest or not.
func (a *testArchive) requireBases(expected ...uint64) {
	a.t.Helper()
	sequences, err := a.open().listBaseSequences(a.t.Context())
	require.NoError(a.t, err)
	require.Equal(a.t, expected, sequences)
}

func TestPruneKeepsBasesThatItHasNotSeen(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	manifestPath := a.getBasePath(2, manifestName)
	require.NoError(t, os.Rename(manifestPath, manifestPath+".hidden"))
	archive := a.open()
	a.addBase()
	a.appendSegments(1)
	require.NoError(t, archive.Prune(t.Context(), a.last, 100*time.Hour, t.Context().Err))
	require.NoError(t, os.Rename(manifestPath+".hidden", manifestPath))
	a.requireBases(2, 6, 10, 14)
	require.NoError(t, verifyLocation(t, a.directory))
}

func TestPruneReliesOnlyOnAnIntactBase(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	require.NoError(t, os.Remove(a.getBasePath(10, "shard-0000-000000")))
	require.ErrorContains(t, a.open().Prune(t.Context(), a.last, time.Hour, t.Context().Err), "damaged or missing")
	a.requireBases(6, 10)
	a.requireState(changelog.Point{Timestamp: 55}, 55)
}

func TestPruneRemovesMarkedBasesWithoutManifest(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	// Base 20 is another writer's.
	for _, sequence := range []uint64{10, 12, 20} {
		require.NoError(t, openLocation(t, a.getBasePath(sequence, "")).Create(t.Context(), unfinishedMarkerName, []byte(unfinishedMarkerText)))
	}
	require.NoError(t, a.open().Prune(t.Context(), a.last, 100*time.Hour, t.Context().Err))
	a.requireBases(2, 6, 10, 20)
	require.NoFileExists(t, a.getBasePath(10, unfinishedMarkerName))
}

func TestClockJumpExpiresNoBaseAndHidesNoCommit(t *testing.T) {
	startTime := time.Now().Add(-24 * time.Hour)
	a := newTestArchive(t, startTime)
	a.end.Time = a.end.Time.AddDate(1, 0, 0)
	a.appendSegments(1)
	a.addBase()
	a.appendSegments(1)
	require.NoError(t, a.open().Prune(t.Context(), a.last, 48*time.Hour, t.Context().Err))
	a.requireBases(2, 6, 10, 15)

	a.end.Time = startTime.Add(15 * time.Hour)
	a.addChain()
	a.requireState(changelog.Point{Time: a.end.Time}, 190)
	a.requireRefusal(changelog.Point{Time: a.end.Time.Add(time.Hour)}, "does not cover")
	require.NoError(t, a.open().Prune(t.Context(), a.last, time.Hour, t.Context().Err))
	a.requireBases(17)
}

func TestLogKeepsTimesThatAreAheadOfTheLocalClock(t *testing.T) {
	a := newTestArchive(t, time.Now())
	a.requireState(changelog.Point{Time: a.end.Time.Add(-time.Minute)}, 129)
}

// version148423dDirectory is a continuous backup that 148423d wrote, with two bases and without digests. It must stay readable.
const version148423dDirectory = "testdata/continuous2"

func TestFrozenBackupWithoutDigestsRestoresAndContinues(t *testing.T) {
	t.Parallel()
	a := &testArchive{t: t, directory: t.TempDir()}
	require.NoError(t, os.CopyFS(a.directory, os.DirFS(version148423dDirectory)))
	a.last = a.open().Last
	a.end = a.last.End
	a.appendSegments(1)
	require.NoError(t, verifyLocation(t, a.directory))
	for point, expected := range map[changelog.Point]map[string]string{
		{Timestamp: 4784129, CommitTime: time.Date(2027, 1, 8, 14, 48, 59, 0, time.UTC)}: {"account/1": "200", "shipment/1": "booked", "shipment/2": "booked"},
		{}: {"account/1": "205", "shipment/2": "booked", "key": ""},
	} {
		target := openTarget(t, startEmptyCluster(t))
		_, err := Restore(t.Context(), target, openLocation(t, a.directory), RestoreOptions{To: point}, new(bulk.Progress))
		require.NoError(t, err)
		requireRows(t, target.DB, expected)
	}
	require.NoError(t, a.open().Prune(t.Context(), a.last, time.Minute, t.Context().Err))
	a.requireBases(6)

	other, err := os.ReadFile("testdata/continuous1/log/000000000003")
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(a.directory))
	require.NoError(t, errors.Join(os.CopyFS(a.directory, os.DirFS(version148423dDirectory)), os.WriteFile(a.getSegmentPath(3), other, 0o600)))
	require.ErrorContains(t, verifyLocation(t, a.directory), "from another backup")
}

// damageLastByte changes a block of a record file, and leaves its header and its size.
func damageLastByte(t *testing.T, path string) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[len(contents)-1] ^= 1
	require.NoError(t, os.WriteFile(path, contents, 0o600))
}

func TestPruneReadsTheBaseThatItReliesOn(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	damageLastByte(t, a.getBasePath(10, "shard-0000-000000"))
	require.ErrorContains(t, a.open().Prune(t.Context(), a.last, time.Hour, t.Context().Err), "is damaged")
	a.requireBases(6, 10)
}

func TestOlderBaseReplacesADamagedOne(t *testing.T) {
	t.Parallel()
	a := newTestArchive(t, testStartTime)
	damageLastByte(t, a.getBasePath(10, "shard-0000-000000"))
	damageLastByte(t, a.getBasePath(6, "shard-0000-000000"))
	location := openLocation(t, a.directory)
	_, err := Verify(t.Context(), location, RestoreOptions{To: changelog.Point{Timestamp: 130, CommitTime: a.end.Time}}, new(bulk.Progress))
	require.NoError(t, err)
	require.ErrorContains(t, verifyLocation(t, a.directory), "the latest state is intact")
	target := openTarget(t, startEmptyCluster(t))
	result, err := Restore(t.Context(), target, location, RestoreOptions{}, new(bulk.Progress))
	require.NoError(t, err)
	require.Equal(t, client.Timestamp(130), result.Timestamp)
	requireRows(t, target.DB, map[string]string{"key": ""})

	// The base of an earlier chain is no replacement.
	a.addChain()
	damageLastByte(t, a.getBasePath(15, "shard-0000-000000"))
	_, err = Verify(t.Context(), location, RestoreOptions{To: changelog.Point{Timestamp: 170, CommitTime: a.end.Time}}, new(bulk.Progress))
	require.ErrorContains(t, err, "is damaged")
}

func TestNewestBaseWithoutItsLogAffectsOnlyItsStates(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	for sequence := uint64(10); sequence <= 13; sequence++ {
		require.NoError(t, os.Remove(a.getSegmentPath(sequence)))
	}
	a.requireState(changelog.Point{Timestamp: 85}, 85)
	a.requireRefusal(changelog.Point{}, "000000000010")
}

func TestMissingBaseAfterAGapDoesNotSelectTheOlderChain(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	a.addChain()
	require.NoError(t, os.Remove(a.getBasePath(15, manifestName)))
	a.requireRefusal(changelog.Point{}, "000000000015/manifest.json is missing")
	require.NoError(t, os.RemoveAll(a.getBasePath(15, "")))
	a.requireRefusal(changelog.Point{}, "the base after it is missing")
	require.NoError(t, openLocation(t, a.getBasePath(15, "")).Create(t.Context(), unfinishedMarkerName, []byte(unfinishedMarkerText)))
	a.requireState(changelog.Point{}, 130)
}

func TestTimestampAfterAGapMustNameACommit(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	a.addChain()
	a.requireState(changelog.Point{Timestamp: 160}, 160)
	a.requireRefusal(changelog.Point{Timestamp: 155}, "names no commit")
}

func TestTimestampAboveAForkMustNameACommitAfterPruning(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	a.addBase()
	a.end.Timeline, a.end.Timestamp = 2, a.end.Timestamp+client.Timestamp(kv.TimelineEpochGap.Timestamp())
	a.appendSegments(2)
	require.NoError(t, a.open().Prune(t.Context(), a.last, time.Minute, t.Context().Err))
	require.NoFileExists(t, a.getSegmentPath(13))
	a.requireRefusal(changelog.Point{Timestamp: 135}, "names no commit")
	a.requireState(changelog.Point{Timestamp: 130}, 130)
	a.requireState(changelog.Point{Timestamp: a.end.Timestamp - 5}, a.end.Timestamp-5)
}

func TestBaseThatSecondReleaseLeftUnfinishedIsNoDamage(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	// A segment of 148423d has no previous_digest.
	builder := changelog.NewBuilder(a.last)
	builder.Add(&client.ChangeBatch{Timeline: a.end.Timeline, Resolved: a.end.Timestamp, ResolvedTime: a.end.Time, Token: kv.FeedPosition{}.EncodeToken()})
	segment := builder.Cut()
	segment.PreviousDigest = ""
	contents, err := segment.Encode()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(a.getSegmentPath(segment.Sequence), contents, 0o600))
	a.last = segment.Header
	a.addBase()
	require.NoError(t, os.Remove(a.getBasePath(15, manifestName)))
	require.Empty(t, a.open().UnreadableBases)
	a.requireState(changelog.Point{}, 130)

	require.NoError(t, os.Remove(a.getBasePath(10, manifestName)))
	require.Len(t, a.open().UnreadableBases, 1)
}

func TestBaseOfARewrittenLogDoesNotShiftThePoint(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	for sequence := uint64(9); sequence <= 13; sequence++ {
		require.NoError(t, os.Remove(a.getSegmentPath(sequence)))
	}
	var err error
	a.last, err = a.open().Log.ReadHeader(t.Context(), 8)
	require.NoError(t, err)
	// The base of hour 9 remains. Segments 9 and 10 now have the commits 100 and 110, of the hours 12 and 13.
	a.end.Timestamp, a.end.Time = 90, testStartTime.Add(11*time.Hour)
	a.appendSegments(3)
	a.requireState(changelog.Point{Time: testStartTime.Add(10 * time.Hour)}, 99)
}

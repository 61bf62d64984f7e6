package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

const (
	// A shard that has received fillBytesPerShard does not count as idle, so it checkpoints within 15 s.
	fillBytesPerShard = 512 << 10
	fillValueBytes    = 16 << 10
	// maxReaderPinCount is above the nodes' limit.
	maxReaderPinCount = 100
)

var snapshotScenarios = []Scenario{{
	Name:        "pinned-snapshots",
	Description: "take all pins with a read token, then restart and move replicas under an administrator's snapshots",
	script:      runPinnedSnapshots,
	configure: func(options *localcluster.Options) {
		configureMemoryBudget(options)
		options.UseTLS = true
	},
}}

func runPinnedSnapshots(t *trial) {
	reader := t.openReaderClient()
	defer reader.Close()
	var readerSnapshots []*client.Snapshot
	var snapshots []digestedSnapshot
	t.runProbed(func() {
		t.fillDeltas()
		readerSnapshots = t.takeAllPins(reader)
		for _, isStandby := range []bool{false, true} {
			snapshot, err := t.database.OpenSnapshot(t.ctx, client.SnapshotOptions{Standby: isStandby, MaxAge: client.AnyAge, TTL: time.Hour, Label: "drill"})
			t.require(err)
			snapshots = append(snapshots, digestedSnapshot{snapshot, t.digestSnapshot(snapshot)})
		}
		t.waitForCheckpoints()
		if byteCount := t.fetchMetric(t.cluster.NodeIDs(), "retained_bytes"); byteCount > 0 {
			t.fail("the snapshots retain %.0f bytes of memory, expected none", byteCount)
		}
		t.releaseReaderSnapshots(readerSnapshots)
	})

	t.restartNodes(t.cluster.NodeIDs()...)
	t.checkSnapshots(snapshots, "a restart of each node")
	t.addNode(t.primarySite)
	t.addNode(t.standbySite)
	t.checkSnapshots(snapshots, "moves of replicas")
	t.killNodes(t.cluster.NodeIDs()...)
	t.startNodes(t.cluster.NodeIDs()...)
	t.waitUntilSynchronized()
	t.checkSnapshots(snapshots, "a crash of all nodes")
	for _, snapshot := range snapshots {
		t.require(snapshot.Close())
	}
}

// openReaderClient returns a client that has only the role read.
func (t *trial) openReaderClient() *client.Client {
	token, err := security.Directory(t.cluster.Config().Security.TLSDirectory).CreateToken("reader", security.RoleRead)
	t.require(err)
	readerConfig := t.clientConfig
	readerConfig.Token, readerConfig.TLS = token, readerConfig.TLS.Clone()
	readerConfig.TLS.Certificates, readerConfig.TLS.GetClientCertificate = nil, nil
	var database *client.Client
	t.waitUntil("the nodes to accept the token", func(ctx context.Context) error {
		for _, reply := range adminclient.FetchAllStatuses(ctx, readerConfig) {
			if reply.Err != nil {
				return reply.Err
			}
		}
		database, err = client.Open(t.ctx, readerConfig)
		return err
	})
	return database
}

// fillDeltas overwrites the same rows of every shard with new values.
func (t *trial) fillDeltas() {
	for index := range t.cluster.Config().ShardCount * fillBytesPerShard / fillValueBytes {
		t.waitUntil("a write", func(ctx context.Context) error {
			return t.database.Put(ctx, fmt.Appendf(nil, "fill/%d", index), newRandomValue(fillValueBytes))
		})
	}
}

// waitForCheckpoints writes until the checkpoints of both sites have passed every earlier commit.
func (t *trial) waitForCheckpoints() {
	// A commit reaches the base within 15 s, unless the machine is slow.
	const checkpointDelay = 16 * time.Second
	nodes := t.cluster.NodeIDs()
	expectedBytes := t.fetchMetric(nodes, "base_written_bytes_total") + t.fetchMetric(nodes, "replicas")*fillBytesPerShard
	t.fillDeltas()
	t.sleep(checkpointDelay)
	t.waitForMetric(expectedBytes, nodes, "base_written_bytes_total")
}

// takeAllPins opens snapshots until one is refused.
func (t *trial) takeAllPins(database *client.Client) (snapshots []*client.Snapshot) {
	for len(snapshots) < maxReaderPinCount {
		ctx, cancel := context.WithTimeout(t.ctx, 2*time.Second)
		snapshot, err := database.OpenSnapshot(ctx, client.SnapshotOptions{TTL: 24 * time.Hour})
		cancel()
		switch {
		case err == nil:
			snapshots = append(snapshots, snapshot)
		case errors.Is(err, client.ErrThrottled) && len(snapshots) > 0:
			t.logf("the reader holds %d snapshots: %v", len(snapshots), err)
			return snapshots
		case !errors.Is(err, context.DeadlineExceeded):
			t.require(err)
		}
	}
	t.fail("a reader opened %d snapshots, expected a refusal", len(snapshots))
	return nil
}

// releaseReaderSnapshots does what `snapshot list` and `snapshot release` do.
func (t *trial) releaseReaderSnapshots(snapshots []*client.Snapshot) {
	t.waitUntil("the release of the reader's snapshots", func(ctx context.Context) error {
		listed, _ := adminclient.ListSnapshots(ctx, t.clientConfig)
		var ids []uint64
		for _, snapshot := range listed {
			if !snapshot.HolderIsAdmin {
				ids = append(ids, snapshot.Id)
			}
		}
		if failures := adminclient.ReleaseSnapshots(ctx, t.clientConfig, ids); len(failures) > 0 {
			return errors.Join(failures...)
		}
		for _, snapshot := range snapshots {
			if _, err := snapshot.Get(ctx, probeKey); !errors.Is(err, client.ErrSnapshotExpired) {
				return errors.Join(errors.New("a released snapshot has not expired"), err)
			}
		}
		return nil
	})
}

// digestedSnapshot is a snapshot with the digest of its first scan.
type digestedSnapshot struct {
	*client.Snapshot
	digest uint64
}

func (t *trial) checkSnapshots(snapshots []digestedSnapshot, event string) {
	for _, snapshot := range snapshots {
		if t.digestSnapshot(snapshot.Snapshot) != snapshot.digest {
			t.addViolation(checker.FaultTolerance, "the snapshot at %v has other rows after %s", snapshot.ReadPoint().Timestamp, event)
		}
	}
	t.logf("both snapshots were read after %s", event)
}

// digestSnapshot hashes all rows. It repeats a scan that fails for any reason but expiry.
func (t *trial) digestSnapshot(snapshot *client.Snapshot) uint64 {
	digest := xxhash.New()
	t.waitUntil("a scan of the snapshot", func(ctx context.Context) error {
		digest.Reset()
		for row, err := range snapshot.Scan(ctx, client.Range{}) {
			if errors.Is(err, client.ErrSnapshotExpired) {
				t.require(err)
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(digest, "%x %x %d\n", row.Key, xxhash.Sum64(row.Value), row.Version)
		}
		return nil
	})
	return digest.Sum64()
}

package adminclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/grpc/status"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// Verification is the result of comparing all replicas at one timestamp.
type Verification struct {
	// IsVerified means that Problems is empty.
	IsVerified   bool     `json:"verified"`
	Timestamp    uint64   `json:"timestamp,string"`
	Sites        []string `json:"sites"`
	ShardCount   int      `json:"shard_count"`
	ReplicaCount int      `json:"replica_count"`
	// RowCount counts each row once.
	RowCount uint64 `json:"row_count"`
	// MismatchCount is the number of replicas that differ from the first replica of their shard.
	MismatchCount int      `json:"mismatch_count"`
	Problems      []string `json:"problems"`

	// differences holds the Problems that MismatchCount counts.
	differences []string
	// isPartial means that some shard has no digest from one of the sites.
	isPartial bool
}

// CompareSites describes the replicas of both sites that differ from the first
// replica of their shard. A replica may be down, but the comparison fails unless
// every shard has a digest from each site.
func CompareSites(ctx context.Context, config client.Config) (differences []string, err error) {
	primary, err := ConnectToSite(ctx, config, SiteSelector{Role: plimsollv1.SiteRole_PRIMARY})
	if err != nil {
		return nil, err
	}
	defer primary.Close()
	result, err := VerifyReplicas(ctx, config, []string{primary.Status.Site, primary.Status.OtherSite})
	if err != nil {
		return nil, err
	}
	if result.isPartial {
		return result.differences, fmt.Errorf("a site lacks the digest of a shard: %s", result.Problems[0])
	}
	return result.differences, nil
}

// VerifyReplicas compares the digests of every replica in sites at a timestamp
// that the first site chooses. Writes may go on meanwhile.
func VerifyReplicas(ctx context.Context, config client.Config, sites []string) (*Verification, error) {
	connections := make([]*Connection, len(sites))
	for index, site := range sites {
		connection, err := ConnectToSite(ctx, config, SiteSelector{Name: site})
		if err != nil {
			return nil, err
		}
		defer connection.Close()
		if isDiverged := connection.Status.PrimaryLostHistory || len(connection.Status.DivergedShards) > 0; isDiverged && len(sites) > 1 {
			return nil, errors.New("the sites have different histories: see `plimsoll status`")
		}
		connections[index] = connection
	}
	if err := requireOneTimeline(ctx, connections); err != nil {
		return nil, err
	}
	first, store := connections[0].Status, plimsollv1.NewKeyValueClient(connections[0].ClientConn)
	pin, err := store.PinSnapshot(ctx, &plimsollv1.PinSnapshotRequest{
		ReadPoint: &plimsollv1.ReadPoint{Standby: first.Role == plimsollv1.SiteRole_STANDBY, AnyAge: true}, TtlMs: uint64(timing.VerificationPinTTL.Milliseconds()), Label: "verify",
		Unconfirmed: true,
	})
	if err != nil {
		return nil, fmt.Errorf("pin a snapshot in site %q: %s", first.Site, status.Convert(err).Message())
	}
	defer func() {
		_, _ = store.PinSnapshot(ctx, &plimsollv1.PinSnapshotRequest{ReadPoint: pin.ReadPoint}) // The pin also expires.
	}()

	responses, errs := make([]*plimsollv1.CollectDigestsResponse, len(sites)), make([]error, len(sites))
	var group sync.WaitGroup
	for index, connection := range connections {
		group.Go(func() {
			responses[index], errs[index] = connection.CollectDigests(ctx, &plimsollv1.CollectDigestsRequest{Timestamp: pin.ReadPoint.Timestamp})
		})
	}
	group.Wait()
	if err := requireOneTimeline(ctx, connections); err != nil {
		return nil, err
	}
	result := &Verification{Timestamp: pin.ReadPoint.Timestamp, Sites: sites, ShardCount: len(first.Shards), Problems: []string{}}
	var digests []*plimsollv1.ReplicaDigest
	for index, site := range sites {
		if errs[index] != nil {
			result.addProblem("site %q returned no digests: %s", site, status.Convert(errs[index]).Message())
		}
		digests = append(digests, responses[index].GetDigests()...)
		if count := countDigestedShards(responses[index].GetDigests()); count < result.ShardCount {
			result.isPartial = true
			result.addProblem("only %d of %d shards have a digest in site %q", count, result.ShardCount, site)
		}
	}
	result.compareDigests(digests)
	return result, nil
}

// requireOneTimeline fails unless the other connections are on the timeline that the first one had when it was opened.
// On another timeline, the same timestamp selects another state.
func requireOneTimeline(ctx context.Context, connections []*Connection) error {
	expected := connections[0].Status
	for _, connection := range connections[1:] {
		reply := connection.fetchStatus(ctx, "")
		if reply.Err != nil {
			return fmt.Errorf("read the timeline of site %q: %w", connection.Status.Site, reply.Err)
		}
		if reply.Status.Timeline != expected.Timeline {
			return fmt.Errorf("site %q is on timeline %016x, and site %q on %016x: see `plimsoll status`",
				expected.Site, expected.Timeline, reply.Status.Site, reply.Status.Timeline)
		}
	}
	return nil
}

func countDigestedShards(digests []*plimsollv1.ReplicaDigest) int {
	shards := map[uint32]bool{}
	for _, digest := range digests {
		if digest.Failure == "" {
			shards[digest.Shard] = true
		}
	}
	return len(shards)
}

func (v *Verification) addProblem(format string, arguments ...any) {
	v.Problems = append(v.Problems, fmt.Sprintf(format, arguments...))
}

func (v *Verification) compareDigests(digests []*plimsollv1.ReplicaDigest) {
	references := map[uint32]*plimsollv1.ReplicaDigest{}
	for _, digest := range digests {
		if digest.Failure != "" {
			v.addProblem("shard %d on node %d has no digest: %s", digest.Shard, digest.Node, digest.Failure)
			continue
		}
		v.ReplicaCount++
		switch reference := references[digest.Shard]; {
		case reference == nil:
			references[digest.Shard] = digest
			v.RowCount += digest.RowCount
		case digest.RowCount != reference.RowCount || !bytes.Equal(digest.Digest, reference.Digest):
			v.MismatchCount++
			v.addProblem("shard %d differs: node %d has %d rows with digest %x, and node %d has %d rows with digest %x",
				digest.Shard, reference.Node, reference.RowCount, reference.Digest, digest.Node, digest.RowCount, digest.Digest)
			v.differences = append(v.differences, v.Problems[len(v.Problems)-1])
		}
	}
	if len(references) < v.ShardCount {
		v.addProblem("only %d of %d shards have a digest", len(references), v.ShardCount)
	}
	v.IsVerified = len(v.Problems) == 0
}

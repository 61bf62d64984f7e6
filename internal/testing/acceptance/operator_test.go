package acceptance

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
)

const (
	// waitTimeout bounds a wait for something that must happen, on however slow a machine.
	waitTimeout  = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// operator runs plimsoll commands against a cluster. The types below are the
// parts of their JSON output that the tests use.
type operator struct {
	t       *testing.T
	cluster *localcluster.Cluster
}

type deploymentStatus struct {
	Problems []string
	Sites    []siteStatus
}

type siteStatus struct {
	Site, Role    string
	Timeline      history.TimelineID `json:",string"`
	Watermark     history.Timestamp  `json:",string"`
	ReplicaCount  int                `json:"replica_count"`
	UnmergedCount int                `json:"unmerged_lost_batch_count,string"`
	Procedure     procedure          `json:"site_procedure"`
	Nodes         []struct {
		ID           kv.NodeID
		CatchUpBytes int64 `json:"catch_up_bytes,string"`
	}
	Shards []struct {
		Leader                         kv.NodeID
		Voters, Learners, Synchronized []kv.NodeID
	}
	Standby struct {
		LimitLiftedReason string `json:"limit_lifted_reason"`
	}
}

type procedure struct {
	State         string
	Timeline      history.TimelineID `json:",string"`
	ForkTimestamp history.Timestamp  `json:"fork_timestamp,string"`
	LossWindow    struct {
		Bound       string
		StartUnixMs int64 `json:"start_unix_ms,string"`
		EndUnixMs   int64 `json:"end_unix_ms,string"`
	} `json:"loss_window"`
}

type exportedEntry struct {
	ID              string
	TransactionID   string `json:"transaction_id"`
	Timeline, State string
	CommitTimestamp history.Timestamp `json:"commit_timestamp,string"`
	Complete        bool
	OutcomeUnknown  bool  `json:"outcome_unknown,omitempty"`
	Conditional     *bool `json:",omitempty"`
	Mutations       []exportedMutation
}

type exportedMutation struct {
	Operation        history.MutationKind
	Key, Value       string
	Amount           int64 `json:",string"`
	Minimum          string
	ChangedSinceFork bool `json:"changed_since_fork"`
}

// runCommand decodes the output of a command into result, unless that is nil.
func (o operator) runCommand(result any, arguments ...string) error {
	output, err := localclustertest.RunCommand(o.t, append(arguments, "--dir", o.cluster.Directory(), "--output", "json")...)
	if err != nil {
		return fmt.Errorf("%w%.2000s", err, output)
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal([]byte(output), result)
}

func (o operator) requireNoError(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

// waitUntil repeats check until it returns nil.
func (o operator) waitUntil(description string, check func() error) {
	o.t.Helper()
	poll.Poller{Timeout: waitTimeout, Interval: pollInterval}.WaitForSuccess(o.t, description, func() error {
		err := check()
		if err != nil {
			o.requireNoError(o.cluster.CheckCrashes())
		}
		return err
	})
}

// repeatCommand runs an idempotent command until it succeeds. Commands refuse to start while, for example, a shard has no leader.
func (o operator) repeatCommand(result any, arguments ...string) {
	o.t.Helper()
	o.waitUntil(strings.Join(arguments, " ")+" succeeds", func() error { return o.runCommand(result, arguments...) })
}

func (o operator) fetchSiteStatus(site string) (siteStatus, error) {
	var status deploymentStatus
	err := o.runCommand(&status, "status")
	index := slices.IndexFunc(status.Sites, func(other siteStatus) bool { return other.Site == site })
	if index < 0 {
		return siteStatus{}, errors.Join(err, fmt.Errorf("site %s does not answer", site))
	}
	return status.Sites[index], nil
}

func (o operator) checkRole(site, expected string) error {
	status, err := o.fetchSiteStatus(site)
	if err == nil && status.Role != expected {
		return fmt.Errorf("site %s has the role %s, expected %s", site, status.Role, expected)
	}
	return err
}

func (o operator) waitForRole(site, expected string) {
	o.t.Helper()
	o.waitUntil("the role has changed", func() error { return o.checkRole(site, expected) })
}

// waitUntilHealthy waits until both sites have all their replicas and the lag limit is in force, so that any fault may follow.
func (o operator) waitUntilHealthy() {
	o.t.Helper()
	o.waitUntil("the deployment is healthy", func() error {
		var status deploymentStatus
		if err := o.runCommand(&status, "status", "--check"); err != nil {
			return err
		}
		for _, site := range status.Sites {
			if site.Standby.LimitLiftedReason != "" || site.UnmergedCount > 0 {
				return fmt.Errorf("site %s has the limit lifted or unmerged lost commits: %+v", site.Site, site)
			}
			for _, shard := range site.Shards {
				if len(shard.Synchronized) != site.ReplicaCount || len(shard.Voters) != site.ReplicaCount || len(shard.Learners) > 0 {
					return fmt.Errorf("site %s has a shard with the replicas %+v", site.Site, shard)
				}
			}
		}
		return nil
	})
}

func (o operator) getDataDirectory(node kv.NodeID) string {
	configured, err := o.cluster.Config().FindNode(node)
	o.requireNoError(err)
	return configured.DataDirectory
}

func (o operator) fetchLinkBytes() int64 {
	var link struct {
		EastToWest int64 `json:"east_to_west_bytes"`
		WestToEast int64 `json:"west_to_east_bytes"`
	}
	o.requireNoError(o.runCommand(&link, "local", "link"))
	return link.EastToWest + link.WestToEast
}

func (o operator) changeLink(flags ...string) {
	o.t.Helper()
	o.requireNoError(o.runCommand(nil, append([]string{"local", "link"}, flags...)...))
}

func (o operator) readAllRows(database *client.Client, isStandby bool) (rows []history.Row) {
	o.t.Helper()
	o.waitUntil("all rows are read", func() error {
		snapshot, err := database.OpenSnapshot(o.t.Context(), client.SnapshotOptions{Standby: isStandby, MaxAge: client.AnyAge})
		if err != nil {
			return err
		}
		defer snapshot.Close()
		rows, err = collectRows(snapshot.Scan(o.t.Context(), client.Range{}))
		return err
	})
	return rows
}

func (o operator) exportEntries() []exportedEntry {
	var output string
	o.waitUntil("the reconciliation log is exported", func() (err error) {
		output, err = localclustertest.RunCommand(o.t, "reconcile", "export", "--dir", o.cluster.Directory())
		return err
	})
	var entries []exportedEntry
	for decoder := json.NewDecoder(strings.NewReader(output)); ; {
		var entry exportedEntry
		err := decoder.Decode(&entry)
		if errors.Is(err, io.EOF) {
			return entries
		}
		o.requireNoError(err)
		entries = append(entries, entry)
	}
}

func (e exportedEntry) convertToHistory() (history.LostEntry, error) {
	timeline, err := strconv.ParseUint(e.Timeline, 16, 64)
	entry := history.LostEntry{
		Commit:        history.Position{Timeline: history.TimelineID(timeline), Timestamp: e.CommitTimestamp},
		TransactionID: e.TransactionID,
		IsComplete:    e.Complete,
		IsApplied:     e.State == "applied",
	}
	for _, mutation := range e.Mutations {
		entry.Mutations = append(entry.Mutations, history.Mutation{
			Kind: mutation.Operation, Key: mutation.Key, Value: mutation.Value, Amount: mutation.Amount, IsBounded: mutation.Minimum == "0",
		})
	}
	return entry, err
}

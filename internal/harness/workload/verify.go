package workload

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// VerifyOptions describes the run that Verify checks.
type VerifyOptions struct {
	// Forks has one element per forced failover: the abandoned timeline and the
	// fork timestamp. Its commits above that timestamp must be absent.
	Forks []CommitPoint
	// SkipStandby omits the comparison of the sites, for a deployment that has no standby now.
	SkipStandby bool
	// IsRestored means that the rows were restored from a backup, which gives them new versions.
	IsRestored bool
	// Feeds, unless it is empty, must together have exactly the committed operations.
	Feeds []*FeedLog
	// RowCount, unless nil, counts the rows that were checked so far.
	RowCount *atomic.Uint64
}

// Verdict is the result of Verify.
type Verdict struct {
	// Violations describes the first wrong answers of the whole run, and ViolationCount counts all.
	Violations     []string
	ViolationCount int
	RowCount       uint64
	// UnknownCount transactions had an unknown outcome.
	UnknownCount int
	// LostCommits lists the acknowledged commits above a fork, in commit order.
	LostCommits []CommitPoint
	// DigestError, unless nil, is why the sites had to be compared row by row.
	DigestError error
}

// evidence is the set of a transaction's writes that the final state contains.
// Bit i stands for plan.inserts[i].
type evidence = uint32

const rewriteEvidence evidence = 1 << maxInserts

func (p *plan) completeEvidence() evidence {
	complete := evidence(1)<<len(p.inserts) - 1
	if p.rewritesTarget() {
		complete |= rewriteEvidence
	}
	return complete
}

// verifier compares the final state with the histories. It first scans every
// row and attributes it to the operations that wrote it, and then checks every
// operation against that evidence.
type verifier struct {
	*Workload
	options   VerifyOptions
	histories historySet
	// areDigestsEqual means that the sites are known to hold the same rows.
	areDigestsEqual bool
	// evidence is indexed by OperationID.
	evidence []atomic.Uint32
	// initialRowCounts counts the loaded rows that were found.
	initialRowCounts [tableCount]atomic.Uint64
	// balances is indexed by account. Each element is written by the scan of one shard.
	balances []int64

	mutex            sync.Mutex
	expectedBalances []int64
	verdict          Verdict
}

// Verify checks the final state of both sites against histories, which holds
// the History of every generator in index order. All operations must have
// finished. An error means that the state could not be read.
func (w *Workload) Verify(ctx context.Context, histories []*History, options VerifyOptions) (Verdict, error) {
	if options.RowCount == nil {
		options.RowCount = new(atomic.Uint64)
	}
	v := &verifier{
		Workload:         w,
		options:          options,
		histories:        histories,
		evidence:         make([]atomic.Uint32, historySet(histories).getLastID()+1),
		balances:         make([]int64, w.accounts.count()),
		expectedBalances: make([]int64, w.accounts.count()),
	}
	err := v.scanSites(ctx)
	if err == nil {
		v.checkOperations()
		v.checkInitialRows()
	}
	if count := w.invisibleCommitCount.Swap(0); count > 0 && len(options.Forks) == 0 {
		w.violations.add(divergedStandby, "%d standby reads missed a commit at or below their timestamp", count)
	}
	slices.SortFunc(v.verdict.LostCommits, func(left, right CommitPoint) int { return cmp.Compare(left.Timestamp, right.Timestamp) })
	v.verdict.RowCount = options.RowCount.Load()
	v.verdict.Violations, v.verdict.ViolationCount = w.Violations()
	return v.verdict, err
}

func (v *verifier) scanSites(ctx context.Context) error {
	if !v.options.SkipStandby {
		if err := v.SynchronizeStandby(ctx); err != nil {
			return err
		}
		if err := v.waitForStandbyRows(ctx); err != nil {
			return err
		}
		v.compareDigests(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scansPerCore * runtime.GOMAXPROCS(0))
	for shard := range v.shardCount {
		group.Go(func() error {
			scanner := shardScanner{verifier: v, checker: valueChecker{workload: v.Workload}, shard: shard}
			if err := scanner.scanShard(ctx); err != nil {
				return fmt.Errorf("verify shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// waitForStandbyRows returns once every shard of the standby serves reads. Until then, the shards of a restarted node have no digest.
func (v *verifier) waitForStandbyRows(ctx context.Context) error {
	accounts := kv.PrefixRange(v.keys.tablePrefixes[accountTable])
	if _, err := v.store.Scan(ctx, ScanRequest{Site: Standby, Start: accounts.Start, End: accounts.End, Shard: AllShards, Limit: 1}); err != nil {
		return fmt.Errorf("wait for the rows of the standby: %w", err)
	}
	return nil
}

// compareDigests keeps the scan from moving the standby's rows across the link.
// Without a complete set of equal digests, the scan compares every row.
func (v *verifier) compareDigests(ctx context.Context) {
	differences, err := v.store.CompareDigests(ctx)
	for _, difference := range differences {
		v.violations.add(divergedStandby, "%s", difference)
	}
	v.areDigestsEqual = err == nil && len(differences) == 0
	v.verdict.DigestError = err
}

// operationChecker accumulates the results for one range of operations.
type operationChecker struct {
	*verifier
	plan         plan
	balanceSums  []int64
	unknownCount int
	lostCommits  []CommitPoint
}

func (v *verifier) checkOperations() {
	var group sync.WaitGroup
	idCount, partCount := len(v.evidence), runtime.GOMAXPROCS(0)
	for part := range partCount {
		group.Go(func() {
			checker := operationChecker{verifier: v, balanceSums: make([]int64, len(v.balances))}
			for id := idCount * part / partCount; id < idCount*(part+1)/partCount; id++ {
				if r := v.histories.findRecord(OperationID(id)); r != nil {
					checker.checkOperation(OperationID(id), r)
				}
			}
			checker.mergeResults()
		})
	}
	group.Wait()
}

func (c *operationChecker) mergeResults() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for account, sum := range c.balanceSums {
		c.expectedBalances[account] += sum
	}
	c.verdict.UnknownCount += c.unknownCount
	c.verdict.LostCommits = append(c.verdict.LostCommits, c.lostCommits...)
}

func (c *operationChecker) checkOperation(id OperationID, r *record) {
	c.generatePlan(&c.plan, id, r.phase)
	if r.observedWriter != 0 {
		c.checkRead(id, r.getObserved())
	}
	if c.plan.kind == track {
		return
	}
	found, complete := c.evidence[id].Load(), c.plan.completeEvidence()
	isAboveFork := c.isAboveFork(r)
	switch {
	case found != 0 && found != complete:
		c.violations.add(partialTransaction, "%s %d on shards %v has the writes %#b, expected %#b", c.plan.kind, id, c.plan.shards, found, complete)
	case found != 0 && r.outcome == Rejected:
		c.violations.add(unexpectedCommit, "%s %d on shards %v was rejected but is present", c.plan.kind, id, c.plan.shards)
	case found != 0 && isAboveFork:
		c.violations.add(unexpectedCommit, "%s %d at timestamp %d is above the fork but is present", c.plan.kind, id, r.commit.Timestamp)
	case found == 0 && isAboveFork:
		c.lostCommits = append(c.lostCommits, r.commit)
	case found == 0 && r.outcome == Acknowledged:
		c.violations.add(lostWrite, "%s %d on shards %v was acknowledged at timestamp %d but is absent", c.plan.kind, id, c.plan.shards, r.commit.Timestamp)
	}
	c.checkFeed(id, r, found != 0)
	if r.outcome == Unknown {
		c.unknownCount++
	}
	if found != 0 {
		for _, entry := range c.plan.postings {
			c.balanceSums[entry.account] += entry.amount
		}
	}
}

// checkRead checks that the revision that operation id read was committed.
func (c *operationChecker) checkRead(id OperationID, observed revision) {
	writer := c.histories.findRecord(observed.writer)
	isCommitted := writer != nil && writer.observedRewriteCount+1 == observed.rewriteCount
	if isCommitted && writer.outcome != Acknowledged {
		// A fork may have dropped an unknown commit after it was read.
		isCommitted = c.evidence[observed.writer].Load() != 0 || writer.outcome == Unknown && len(c.options.Forks) > 0
	}
	if !isCommitted {
		c.violations.add(phantomValue, "%s %d read rewrite %d of %s by operation %d, which did not commit it",
			c.plan.kind, id, observed.rewriteCount, c.keys.appendKey(nil, c.plan.target), observed.writer)
	}
}

func (v *verifier) isAboveFork(r *record) bool {
	return r.outcome == Acknowledged && slices.ContainsFunc(v.options.Forks, func(fork CommitPoint) bool {
		return r.commit.Timeline == fork.Timeline && r.commit.Timestamp > fork.Timestamp
	})
}

// checkInitialRows checks that all loaded rows exist and that every balance is exact.
func (v *verifier) checkInitialRows() {
	for rowTable := range tableCount {
		if found, expected := v.initialRowCounts[rowTable].Load(), v.countInitialRows(rowTable); found != expected {
			v.violations.add(lostWrite, "table %s has %d of the %d loaded rows", tableNames[rowTable], found, expected)
		}
	}
	for account, balance := range v.balances {
		if expected := v.expectedBalances[account]; balance != expected {
			v.violations.add(wrongBalance, "%s on shard %d holds %d, expected %d",
				v.keys.appendKey(nil, rowID{table: accountTable, id: uint64(account)}), v.accounts.shardOfAccount[account], balance, expected)
		}
	}
}

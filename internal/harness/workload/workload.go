// Package workload defines the freight benchmark workloads and verifies runs of them.
//
// Invariants that the verifier relies on:
//
//   - The keys and amounts of an operation are a pure function of the Config,
//     its OperationID and its hot set phase. A History therefore stores only
//     outcomes, and the verifier regenerates everything else.
//   - Every value except an account balance starts with the operation that wrote
//     it and the row's rewrite count. The rest is a pure function of the key and
//     that header, so a value can be checked without any other state.
//   - Every transaction inserts a row with a unique key or rewrites a row, so the
//     final state shows whether it was applied, even if its outcome was unknown.
//   - The amounts of every transaction sum to zero, and balances start at zero.
package workload

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
)

// Row counts at scale 1.
const (
	shipmentsAtUnitScale = 5_000_000
	invoicesAtUnitScale  = 1_000_000
	accountsAtUnitScale  = 100_000
	// maxScale keeps row indexes within 32 bits.
	maxScale = 800
)

// Zipf exponents.
const (
	hotExponent  = 0.99
	mildExponent = 0.6
)

// HotSetPeriod is the length of one phase, after which other rows become hot.
const HotSetPeriod = 10 * time.Second

// variant holds what differs between the workloads.
type variant struct {
	name string
	// commitsPerRead is the number of read-write transactions per track read.
	commitsPerRead  int
	rewriteExponent float64
	// readModifyWrite replaces Add by a locking read and a Put.
	readModifyWrite bool
	// isBlocking runs each operation on a goroutine of its own, through Update, Commit or Get.
	isBlocking bool
	// scansEvents makes update_status begin with a scan of the shipment's first events. It requires isBlocking.
	scansEvents bool
	// heavy selects more, larger and incompressible records.
	heavy bool
	// connectionCount is the minimum number of client connections.
	connectionCount int
}

var variants = []variant{
	{name: "freight", commitsPerRead: 4, rewriteExponent: mildExponent},
	{name: "freight-hot", commitsPerRead: 4, rewriteExponent: hotExponent, readModifyWrite: true},
	{name: "freight-heavy", commitsPerRead: 1, rewriteExponent: mildExponent, heavy: true, connectionCount: 1000},
	{name: "freight-scan", commitsPerRead: 4, rewriteExponent: mildExponent, isBlocking: true, scansEvents: true},
	{name: "freight-blocking", commitsPerRead: 4, rewriteExponent: mildExponent, isBlocking: true},
}

// Config selects a workload and its data.
type Config struct {
	// Name is that of freight or one of its variants.
	Name string
	// Scale multiplies the initial row counts. It may be a fraction.
	Scale float64
	Seed  uint64
	// Namespace is the first path element of every key, so that runs can share a cluster.
	Namespace string
}

// Validate returns an error that names the first invalid field.
func (c Config) Validate() error {
	if _, err := findVariant(c.Name); err != nil {
		return err
	}
	if !(c.Scale > 0 && c.Scale <= maxScale) {
		return fmt.Errorf("scale must be above 0 and at most %d, got %v", maxScale, c.Scale)
	}
	if c.Namespace == "" || strings.ContainsAny(c.Namespace, "{}/") {
		return fmt.Errorf("namespace must be non-empty and contain no '{', '}' or '/', got %q", c.Namespace)
	}
	return nil
}

// MinimumConnectionCount returns the number of client connections that the
// workload prescribes, or zero if it prescribes none.
func (c Config) MinimumConnectionCount() int {
	selected, _ := findVariant(c.Name)
	return selected.connectionCount
}

func findVariant(name string) (variant, error) {
	var names []string
	for _, candidate := range variants {
		if candidate.name == name {
			return candidate, nil
		}
		names = append(names, candidate.name)
	}
	return variant{}, fmt.Errorf("workload must be one of %s, got %q", strings.Join(names, ", "), name)
}

// Workload generates, executes and verifies the operations of one run. It is
// safe for concurrent use.
type Workload struct {
	variant
	store      Store
	seed       uint64
	shardCount int
	keys       keyFormat

	shipmentCount, invoiceCount uint64
	trackedShipments            distribution
	rewrittenShipments          distribution
	rewrittenInvoices           distribution
	accounts                    *accountSampler

	// The padding keeps the counters below off the cache lines that every operation reads.
	_              cpu.CacheLinePad
	committedBytes atomic.Int64
	violations     violationLog
	// invisibleCommitCount counts the occurrences of ErrNotVisible.
	invisibleCommitCount atomic.Uint64
}

// New returns the workload that config selects, bound to store.
func New(config Config, store Store) (*Workload, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	shardCount := store.ShardCount()
	if shardCount < minParticipants {
		return nil, fmt.Errorf("workload %s needs at least %d shards, the cluster has %d", config.Name, minParticipants, shardCount)
	}
	selected, _ := findVariant(config.Name)
	scaleCount := func(count float64) uint64 { return uint64(math.Ceil(count * config.Scale)) }
	w := &Workload{
		variant:       selected,
		store:         store,
		seed:          config.Seed,
		shardCount:    shardCount,
		keys:          newKeyFormat(config.Namespace),
		shipmentCount: scaleCount(shipmentsAtUnitScale),
		invoiceCount:  scaleCount(invoicesAtUnitScale),
	}
	// The shipment distributions share a seed: the most tracked shipments are also the most rewritten.
	w.trackedShipments = newDistribution(w.shipmentCount, hotExponent, mixBits(w.seed, uint64(shipmentTable)))
	w.rewrittenShipments = newDistribution(w.shipmentCount, w.rewriteExponent, mixBits(w.seed, uint64(shipmentTable)))
	w.rewrittenInvoices = newDistribution(w.invoiceCount, w.rewriteExponent, mixBits(w.seed, uint64(invoiceTable)))
	w.accounts = newAccountSampler(scaleCount(accountsAtUnitScale), shardCount, mixBits(w.seed, uint64(accountTable)))
	return w, nil
}

// ShardCount returns the number of shards of the store.
func (w *Workload) ShardCount() int { return w.shardCount }

// OperationsPerCommit returns the number of operations, reads included, per read-write transaction.
func (w *Workload) OperationsPerCommit() float64 { return 1 + 1/float64(w.commitsPerRead) }

// InitialRowCount returns the number of rows that Load writes to all shards.
func (w *Workload) InitialRowCount() uint64 {
	return w.shipmentCount + w.invoiceCount + w.accounts.count()
}

// CommittedBytes returns the size of the keys, values and amounts of all acknowledged writes, the loaded rows included.
func (w *Workload) CommittedBytes() int64 { return w.committedBytes.Load() }

// Violations returns the wrong answers found so far. The list is bounded; count includes omitted ones.
func (w *Workload) Violations() (descriptions []string, count int) {
	w.violations.mutex.Lock()
	defer w.violations.mutex.Unlock()
	return slices.Clone(w.violations.descriptions), w.violations.count
}

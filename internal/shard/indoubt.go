package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/intrusive"
)

// inDoubtQueue orders a leader's prepared transactions by the time at which each is
// next reported as in doubt (C5). The zero value is empty.
type inDoubtQueue struct {
	// orphans are due at once. The others are in waiting, by ascending dueTime.
	orphans, waiting intrusive.List[*transaction]
}

// inDoubtEntry is a transaction's position in an inDoubtQueue.
type inDoubtEntry struct {
	node intrusive.Node[*transaction]
	// dueTime is zero for an element of orphans.
	dueTime time.Duration
}

func (q *inDoubtQueue) getList(t *transaction) *intrusive.List[*transaction] {
	if t.inDoubt.dueTime == 0 {
		return &q.orphans
	}
	return &q.waiting
}

func (q *inDoubtQueue) move(t *transaction, dueTime time.Duration) {
	q.remove(t)
	t.inDoubt.node.Value, t.inDoubt.dueTime = t, dueTime
	q.getList(t).PushBack(&t.inDoubt.node)
}

// schedule makes t due after timing.ResolutionDelay.
func (q *inDoubtQueue) schedule(t *transaction, now time.Duration) {
	q.move(t, now+timing.ResolutionDelay)
}

// addOrphan makes t, whose coordinator is dead or unknown, due at once.
func (q *inDoubtQueue) addOrphan(t *transaction) { q.move(t, 0) }

func (q *inDoubtQueue) remove(t *transaction) {
	if t.inDoubt.node.Value != nil {
		q.getList(t).Remove(&t.inDoubt.node)
		t.inDoubt.node.Value = nil
	}
}

// markOrphans makes the transactions due whose coordinator isDead.
func (q *inDoubtQueue) markOrphans(isDead func(kv.NodeID) bool) {
	for node := range q.waiting.All {
		if isDead(node.Value.coordinator) {
			q.addOrphan(node.Value)
		}
	}
}

// takeDue returns a transaction that is due and schedules it again, or returns nil.
func (q *inDoubtQueue) takeDue(now time.Duration) *transaction {
	node := q.orphans.Front()
	if node == nil {
		node = q.waiting.Front()
	}
	if node == nil || now < node.Value.inDoubt.dueTime {
		return nil
	}
	t := node.Value
	q.schedule(t, now)
	return t
}

// maxReportCountPerTick keeps the resolution of a hot shard's backlog from saturating the gateway.
const maxReportCountPerTick = 512

// reportInDoubt asks the local gateway to resolve the prepares that are old,
// were inherited from an earlier leader, or have lost their coordinator (C5).
func (table *transactionTable) reportInDoubt() {
	now := table.env.Now()
	for range maxReportCountPerTick {
		t := table.inDoubt.takeDue(now)
		if t == nil {
			return
		}
		report := &wire.InDoubt{IdHigh: t.id.High, IdLow: t.id.Low, Fingerprint: uint64(t.fingerprint), Timeline: table.timeline, Participants: t.getParticipants()}
		if t.coordinator != 0 && !table.site.isDead(t.coordinator) {
			report.AgeWithLiveCoordinator = int64(now - t.stageStart)
		}
		table.env.Send(table.site.self, report)
	}
}

// reportOrphans follows a change of the failure detector's verdict.
func (table *transactionTable) reportOrphans() {
	table.inDoubt.markOrphans(table.site.isDead)
	table.reportInDoubt()
}

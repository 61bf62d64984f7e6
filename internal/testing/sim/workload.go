package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// A key is a prefix followed by one of tagCount hash tags. So few keys make conflicts common.
const (
	accountPrefix = "account"
	flagPrefix    = "flag"
	listPrefix    = "list"
	paddingPrefix = "padding"
	rangePrefix   = "range"
	// markerPrefix sorts after all other prefixes.
	markerPrefix = "written"

	tagCount     = 8
	maxListBytes = 40
)

// clientOperations is drawn from uniformly, so repeats are weights.
var clientOperations = []func(*client){
	(*client).appendToLists, (*client).appendToLists, (*client).appendToLists,
	(*client).appendToHotList, (*client).queueForHotList,
	(*client).transferAmount, (*client).transferAmount, (*client).transferAmount,
	(*client).updateFlag, (*client).updateFlag,
	(*client).updateRange,
	(*client).readPrimary, (*client).readPrimary, (*client).readPrimary,
	(*client).readOneShard, (*client).readOneShard,
	(*client).copyFlag,
	(*client).readStandby, (*client).readStandby,
	(*client).revisitCommit, (*client).revisitCommit,
}

func formatKey(prefix string, tag int) []byte { return fmt.Appendf(nil, "%s{%d}", prefix, tag) }

func getTag(key []byte) byte { return key[bytes.IndexByte(key, '{')+1] }

func newPut(key, value []byte) *pb.Mutation {
	return &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: value}
}

// drawKeys returns from 1 to maxCount different keys.
func (c *client) drawKeys(prefix string, maxCount int) (keys [][]byte) {
	for _, tag := range c.sim.random.Perm(tagCount)[:1+c.sim.random.IntN(maxCount)] {
		keys = append(keys, formatKey(prefix, tag))
	}
	return keys
}

func (c *client) drawValue() []byte { return fmt.Appendf(nil, "%04x,", c.sim.random.Uint32N(1<<16)) }

// appendToLists reads lists and appends to some of them, which would allow write skew without validation.
func (c *client) appendToLists() {
	c.readAndAppend(&pb.GetRequest{Keys: c.drawKeys(listPrefix, 3), BindToLeader: c.sim.drawChance(0.7), ReadPendingWrites: c.sim.drawChance(0.3)})
}

// appendToHotList runs two transactions on one list at once, so that the second often meets a pending write.
func (c *client) appendToHotList() {
	s, key := c.sim, formatKey(listPrefix, 0)
	newGet := func() *pb.GetRequest {
		return &pb.GetRequest{Keys: [][]byte{key}, BindToLeader: true, ReadPendingWrites: s.drawChance(0.6)}
	}
	if read := c.callPrimary(&pb.Request{Get: newGet()}).GetGet(); read != nil {
		first := &pb.CommitRequest{ReadPoint: read.ReadPoint, ReadKeys: [][]byte{key}}
		first.Mutations = []*pb.Mutation{drawElement(s, newPut(key, c.drawValue()), &pb.Mutation{Kind: pb.Mutation_DELETE, Key: key})}
		c.assignID(first, kv.Timestamp(read.ReadPoint.Timestamp).Epoch())
		s.submit(c.lastMachine, &pb.Request{Commit: first}, func(*pb.Response) {})
		c.process.sleep(s.drawDuration(0, 2*time.Millisecond))
		c.readAndAppend(newGet())
	}
}

func (c *client) readAndAppend(get *pb.GetRequest) {
	s := c.sim
	if s.drawChance(0.2) {
		get.LockOwner = s.random.Uint64()
	}
	get.Direct = c.sendsDuplicates && s.drawChance(0.6)
	get.DefersStandbyWait = s.options.hasDurability && s.drawChance(0.7)
	read := c.callPrimary(&pb.Request{Get: get}).GetGet()
	if read == nil {
		return
	}
	if point := read.ReadPoint; get.LockOwner != 0 && point.Binding.GetPendingFetch() == 0 && s.drawChance(0.3) {
		get = c.newFurtherLockRequest(get, read)
		if read = c.callPrimary(&pb.Request{Get: get}).GetGet(); read == nil {
			return
		}
	}
	if read.ReadPoint.Binding.GetHasPendingWrites() && s.drawChance(0.2) {
		// The commit may then reach a leader that lacks the pending write.
		c.process.sleep(s.drawDuration(0, 600*time.Millisecond))
	}
	c.maybeDelay()
	request := &pb.CommitRequest{ReadPoint: read.ReadPoint, ReadKeys: get.Keys, LockOwner: get.LockOwner}
	for index, key := range get.Keys[:1+s.random.IntN(len(get.Keys))] {
		list := append(bytes.Clone(read.Values[index].Value), c.drawValue()...)
		request.Mutations = append(request.Mutations, newPut(key, list[max(0, len(list)-maxListBytes):]))
	}
	if read.ReadPoint.Binding != nil && s.drawChance(0.3) {
		request.Mutations = append(request.Mutations, &pb.Mutation{Kind: pb.Mutation_ADD, Key: c.drawKeys(accountPrefix, 1)[0]})
	}
	if s.scenario.paddingBytes > 0 {
		request.Mutations = append(request.Mutations, newPut(c.drawKeys(paddingPrefix, 1)[0], make([]byte, s.scenario.paddingBytes)))
	}
	c.commit(request)
}

// newFurtherLockRequest follows get and its result, as a second GetForUpdate does.
func (c *client) newFurtherLockRequest(get *pb.GetRequest, read *pb.GetResponse) *pb.GetRequest {
	keys := slices.Concat(get.Keys, c.drawKeys(listPrefix, 1))
	slices.SortFunc(keys, bytes.Compare)
	return &pb.GetRequest{
		Keys: slices.CompactFunc(keys, bytes.Equal), LockOwner: get.LockOwner, LockPriority: read.LockPriority,
		PreviousReadPoint: &pb.ReadPoint{Timestamp: read.ReadPoint.Timestamp, Timeline: read.ReadPoint.Timeline},
	}
}

// maybeDelay occasionally lets a read point age across faults and checkpoints.
func (c *client) maybeDelay() {
	if c.sim.drawChance(0.03) {
		c.process.sleep(c.sim.drawDuration(0, 1500*time.Millisecond))
	}
}

func (c *client) transferAmount() {
	s, request := c.sim, &pb.CommitRequest{}
	keys := c.drawKeys(accountPrefix, 3)
	var total int64
	for _, key := range keys[1:] {
		amount := 1 + s.random.Int64N(20)
		total += amount
		request.Mutations = append(request.Mutations, &pb.Mutation{Kind: pb.Mutation_ADD, Key: key, Amount: amount})
	}
	debit := &pb.Mutation{Kind: pb.Mutation_ADD, Key: keys[0], Amount: -total}
	if s.drawChance(0.5) {
		debit.Minimum = new(int64(-30))
	}
	request.Mutations = append(request.Mutations, debit)
	c.commit(request)
}

// updateFlag writes flags blindly, or on a condition that may be on another shard.
func (c *client) updateFlag() {
	s, request := c.sim, &pb.CommitRequest{}
	if s.drawChance(0.7) {
		condition := &pb.Condition{Kind: drawElement(s, pb.Condition_ABSENT, pb.Condition_PRESENT, pb.Condition_VALUE_EQUALS)}
		if condition.Kind == pb.Condition_VALUE_EQUALS {
			condition.Value = []byte("on")
		}
		condition.Key = c.drawKeys(flagPrefix, 1)[0]
		request.Conditions = append(request.Conditions, condition)
	}
	for _, key := range c.drawKeys(flagPrefix, 2) {
		request.Mutations = append(request.Mutations,
			drawElement(s, newPut(key, []byte("on")), newPut(key, nil), &pb.Mutation{Kind: pb.Mutation_DELETE, Key: key}))
	}
	c.commit(request)
}

// copyFlag reads a flag directly and writes another, possibly on a condition that a third shard checks.
func (c *client) copyFlag() {
	keys := c.drawKeys(flagPrefix, 3)
	read := c.callPrimary(&pb.Request{Get: &pb.GetRequest{Keys: keys[:1], BindToLeader: true, Direct: true}}).GetGet()
	if read == nil {
		return
	}
	request := &pb.CommitRequest{ReadPoint: read.ReadPoint, ReadKeys: keys[:1], Mutations: []*pb.Mutation{newPut(keys[len(keys)-1], read.Values[0].Value)}}
	if len(keys) == 3 {
		request.Conditions = []*pb.Condition{{Kind: drawElement(c.sim, pb.Condition_ABSENT, pb.Condition_PRESENT), Key: keys[1]}}
	}
	c.commit(request)
}

// updateRange scans one shard or all, and inserts or deletes a key in the range.
func (c *client) updateRange() {
	s := c.sim
	prefix := c.drawKeys(rangePrefix, 1)[0]
	keys := kv.PrefixRange(drawElement(s, prefix, []byte(rangePrefix)))
	ranges := []*pb.KeyRange{{Start: keys.Start, End: keys.End}}
	var point *pb.ReadPoint
	var lockOwner uint64
	if s.drawChance(0.3) {
		lockOwner = s.random.Uint64()
		point = c.callPrimary(&pb.Request{Get: &pb.GetRequest{LockRanges: ranges, LockOwner: lockOwner}}).GetGet().GetReadPoint()
	}
	rows, point := c.scanInDirection(point, keys, drawElement[uint32](s, 0, 3), c.selectScanDirection())
	if point == nil {
		return
	}
	c.maybeDelay()
	mutation := newPut(fmt.Appendf(nil, "%s%d", prefix, s.random.IntN(3)), c.drawValue())
	if len(rows) > 0 && s.drawChance(0.4) {
		mutation = &pb.Mutation{Kind: pb.Mutation_DELETE, Key: drawElement(s, rows...).Key}
	}
	c.commit(&pb.CommitRequest{ReadPoint: point, ReadRanges: ranges, Mutations: []*pb.Mutation{mutation}, LockOwner: lockOwner})
}

// readSnapshot reads some keys or everything but the markers, and returns the read point or nil.
func (c *client) readSnapshot(point *pb.ReadPoint) *pb.ReadPoint {
	if c.sim.drawChance(0.2) {
		_, point = c.scanInDirection(point, kv.Range{End: []byte(markerPrefix)}, 0, c.selectScanDirection())
		return point
	}
	return c.getKeys(point, c.drawKeys(drawElement(c.sim, accountPrefix, flagPrefix, listPrefix), tagCount)...).GetReadPoint()
}

func (c *client) readPrimary() {
	if kept := c.sim.history.keptPoints; len(kept) > 0 && c.sim.drawChance(0.1) {
		c.readSnapshot(drawElement(c.sim, kept...))
	}
	var point *pb.ReadPoint
	if c.sim.drawChance(0.03) {
		point = c.callPrimary(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{TtlMs: 100_000}}).GetPinSnapshot().GetReadPoint()
	}
	if point = c.readSnapshot(point); point != nil && (point.Pinned || c.sim.drawChance(0.3)) {
		c.maybeDelay()
		c.readSnapshot(point)
	}
	if point.GetPinned() && !c.sim.keepSnapshot(point) {
		c.callPrimary(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{ReadPoint: point}})
	}
}

// readOneShard makes a bound read, and may continue at its read point on other shards.
func (c *client) readOneShard() {
	tag := c.sim.random.IntN(tagCount)
	keys := [][]byte{formatKey(accountPrefix, tag), formatKey(flagPrefix, tag), formatKey(listPrefix, tag)}
	read := c.callPrimary(&pb.Request{Get: &pb.GetRequest{Keys: keys, BindToLeader: true, Direct: c.sim.drawChance(0.6)}}).GetGet()
	if read != nil && c.sim.drawChance(0.5) {
		c.maybeDelay()
		c.readSnapshot(read.ReadPoint)
	}
}

func (c *client) readStandby() {
	if !c.sim.hasStandby() {
		return
	}
	point := c.readSnapshot(&pb.ReadPoint{Standby: true, AnyAge: true, Timeline: c.standbyPoint.GetTimeline(), MinTimestamp: c.standbyPoint.GetTimestamp()})
	if c.standbyPoint = point; point != nil && c.sim.drawChance(0.2) {
		c.maybeDelay()
		c.readSnapshot(point)
	}
}

// revisitCommit repeats or resolves an earlier request, or reads or commits at
// its read point. The shards may have forgotten or checkpointed past it by now.
func (c *client) revisitCommit() {
	if len(c.commits) == 0 {
		return
	}
	switch request := drawElement(c.sim, c.commits...); c.sim.random.IntN(4) {
	case 0:
		c.callPrimary(&pb.Request{Commit: request})
	case 1:
		c.resolve(request)
	case 2:
		if len(request.ReadKeys) > 0 {
			c.commit(&pb.CommitRequest{ReadPoint: request.ReadPoint, ReadKeys: request.ReadKeys[:1], Mutations: []*pb.Mutation{newPut(request.ReadKeys[0], nil)}})
		}
	default:
		c.readSnapshot(request.ReadPoint)
	}
}

package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

const (
	expiredRowCountName   = "expired row"
	outlastedRowCountName = "change after an immutable period"
	refusedRowCountName   = "refusal of an immutable row"
	day                   = 24 * time.Hour
)

// retainedRow is the JSON value of the rows with a TTL or an immutable period.
type retainedRow struct {
	Start time.Time `json:"start"`
	At    time.Time `json:"at"`
}

// policyClient works on keys with policies. The model of the other clients cannot follow expiry, so it has its own history.
type policyClient struct {
	sim     *simulation
	process *process
}

func (s *simulation) getTrueTime() time.Time { return wallClockStart.Add(s.getClock()) }

// call returns nil after a timeout, or if there is no primary.
func (c policyClient) call(request *pb.Request) *pb.Response {
	s := c.sim
	site, hasPrimary := s.findSite(wire.Role_ROLE_PRIMARY)
	if !hasPrimary {
		site = s.drawSite()
	}
	return c.callSiteNode(site, request)
}

func (c policyClient) callSiteNode(site string, request *pb.Request) *pb.Response {
	i := drawElement(c.sim, c.sim.listMembers(site)...).instance
	if i == nil || i.node.Agent.GetState() == nil {
		c.process.sleep(10 * time.Millisecond)
		return nil
	}
	return i.callInternally(c.process, request)
}

// callUntilAnswered repeats the result of newRequest until it has succeeded, or a shard has refused it for an immutable row.
func (c policyClient) callUntilAnswered(newRequest func() *pb.Request) *pb.Response {
	for deadline := c.sim.now + recoveryTimeout; ; c.process.sleep(20 * time.Millisecond) {
		response := c.call(newRequest())
		if response != nil && (response.Error == nil || response.Error.Immutable) {
			return response
		}
		if c.sim.now > deadline {
			c.sim.fail("progress", "{%v} got {%v}", newRequest(), response)
		}
	}
}

func (c policyClient) changeCatalog(prefix string, edit func(*wire.Catalog)) {
	c.callUntilAnswered(func() *pb.Request {
		read := c.callUntilAnswered(func() *pb.Request { return &pb.Request{Get: catalog.NewReadRequest()} }).Get
		current, _ := catalog.Decode(read.Values[0].Value)
		next := current.CloneStored()
		edit(next)
		request, err := catalog.NewChangeRequest(next, []byte(prefix), read.ReadPoint, c.sim.scenario.deployment.ShardCount, c.sim.random.Uint32())
		if err != nil {
			c.sim.fail("policy", "%v", err)
		}
		return &pb.Request{Commit: request}
	})
}

func (c policyClient) setRule(prefix string, rule checker.RetentionRule) {
	policy := &pb.Policy{Prefix: []byte(prefix), TtlMs: uint64(rule.TTL.Milliseconds()), ImmutableMs: uint64(rule.ImmutableFor.Milliseconds())}
	if rule.UsesField {
		policy.TtlField = "at"
	}
	c.changeCatalog(prefix, func(next *wire.Catalog) {
		if _, err := catalog.SetPolicy(next, policy); err != nil {
			c.sim.fail("policy", "%v", err)
		}
	})
}

func encodeRetainedRow(row retainedRow) []byte {
	value, _ := json.Marshal(row)
	return value
}

// tryPut returns false if key is immutable. The row's JSON time is the present.
func (c policyClient) tryPut(key string) bool {
	return c.callUntilAnswered(func() *pb.Request {
		now := c.sim.getTrueTime()
		return &pb.Request{Commit: &pb.CommitRequest{Mutations: []*pb.Mutation{newPut([]byte(key), encodeRetainedRow(retainedRow{now, now}))}}}
	}).Error == nil
}

func (c policyClient) listKeys(prefix string) (keys []string) {
	for bounds := kv.PrefixRange([]byte(prefix)); len(bounds.Start) > 0; {
		page := c.callUntilAnswered(func() *pb.Request {
			return &pb.Request{Scan: &pb.ScanRequest{Range: &pb.KeyRange{Start: bounds.Start, End: bounds.End}}}
		}).Scan
		for _, row := range page.Rows {
			keys = append(keys, string(row.Key))
		}
		bounds.Start = page.NextKey
	}
	return keys
}

// retentionHistory has the states of the rows under one prefix, by timeline.
type retentionHistory struct {
	prefix string
	rule   checker.RetentionRule
	states map[*timeline][]checker.RowState
}

// runOperation reads some keys of history. It then writes or deletes up to two of them, on one shard or on two.
func (c policyClient) runOperation(history *retentionHistory, keyCount int) {
	s := c.sim
	var keys [][]byte
	for _, index := range s.random.Perm(keyCount)[:3] {
		keys = append(keys, fmt.Appendf(nil, "%s%d", history.prefix, index))
	}
	read := c.call(&pb.Request{Get: &pb.GetRequest{Keys: keys}}).GetGet()
	if read == nil {
		return
	}
	record := func(key, value []byte, timestamp, version uint64) {
		var row retainedRow
		_ = json.Unmarshal(value, &row) // An absent row has no times.
		state := checker.RowState{Key: string(key), Timestamp: timestamp, Version: version, WriteStart: row.Start, FieldTime: row.At, End: s.getTrueTime()}
		line := s.monitor.timelines[read.ReadPoint.Timeline]
		history.states[line] = append(history.states[line], state)
	}
	for index, value := range read.Values {
		record(keys[index], value.Value, read.ReadPoint.Timestamp, value.Version)
	}
	row := retainedRow{s.getTrueTime(), s.getTrueTime().Add(time.Second)}
	commit := &pb.CommitRequest{ReadPoint: &pb.ReadPoint{Timeline: read.ReadPoint.Timeline}}
	for index, key := range keys[:s.random.IntN(3)] {
		if history.rule.UsesField {
			// A delayed write without a reply could otherwise replace the last known row by one with an earlier time.
			commit.Conditions = append(commit.Conditions, &pb.Condition{Kind: pb.Condition_VERSION_EQUALS, Key: key, Version: read.Values[index].Version})
		}
		mutation := newPut(key, encodeRetainedRow(row))
		if history.rule.TTL == 0 && s.drawChance(0.4) {
			mutation = &pb.Mutation{Kind: pb.Mutation_DELETE, Key: key}
		}
		commit.Mutations = append(commit.Mutations, mutation)
	}
	if len(commit.Mutations) == 0 {
		return
	}
	response := c.call(&pb.Request{Commit: commit.CloneVT()})
	if response.GetError().GetImmutable() {
		if s.counts[refusedRowCountName]++; history.rule.ImmutableFor == 0 {
			s.fail("immutability", "{%v} got {%v}", commit, response)
		}
	}
	for _, mutation := range commit.Mutations {
		if timestamp := response.GetCommit().GetCommitTimestamp(); timestamp != 0 && mutation.Kind == pb.Mutation_PUT {
			record(mutation.Key, mutation.Value, timestamp, timestamp)
		} else if timestamp != 0 {
			record(mutation.Key, nil, timestamp, 0)
		}
	}
}

func (s *simulation) checkRetention(history *retentionHistory) {
	for _, line := range s.monitor.timelineOrder {
		var states []checker.RowState
		for _, origin := range s.monitor.timelineOrder {
			limit, _ := line.getSharedLimit(origin)
			states = append(states, slices.DeleteFunc(slices.Clone(history.states[origin]), func(state checker.RowState) bool { return state.Timestamp > uint64(limit) })...)
		}
		counts, err := checker.CheckRetention(history.rule, states)
		if err != nil {
			s.fail("retention", "on timeline %x: %v", line.getID(), err)
		}
		if s.counts[expiredRowCountName] += counts.ExpiryCount; history.rule.ImmutableFor != 0 {
			s.counts[outlastedRowCountName] += counts.ChangeCount
		}
	}
}

// retainRowsAmidFaults runs clients of every kind of policy beside the usual ones. One clock per site is wrong by up to a day.
func (s *simulation) retainRowsAmidFaults(p *process) {
	histories := []*retentionHistory{
		{prefix: retainedPrefix + "age/", rule: checker.RetentionRule{TTL: time.Second}},
		{prefix: retainedPrefix + "field/", rule: checker.RetentionRule{TTL: time.Second, UsesField: true}},
		{prefix: retainedPrefix + "immutable/", rule: checker.RetentionRule{ImmutableFor: 3 * time.Second}},
		{prefix: retainedPrefix + "both/", rule: checker.RetentionRule{TTL: time.Second, ImmutableFor: 5 * time.Second}},
	}
	var clients []*process
	p.sleep(time.Second)
	for _, history := range histories {
		policyClient{s, p}.setRule(history.prefix, history.rule)
		history.states = map[*timeline][]checker.RowState{}
		for range 3 {
			clients = append(clients, s.startProcess(func(p *process) {
				for ; ; p.sleep(s.drawDuration(0, drawElement(s, time.Millisecond, 300*time.Millisecond))) {
					policyClient{s, p}.runOperation(history, drawElement(s, 4, 100))
				}
			}))
		}
	}
	// The faults meet rows of every age, and the first sample has correct clocks.
	s.faults.clientsPausedUntil = s.now + 7*time.Second
	p.sleep(7 * time.Second)
	kinds := slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return kind.name == "wall clock jump" })
	// A site gets further machines, and two wrong clocks can be a majority.
	initialMachines := map[string][]*machine{east: s.listMachines(east), west: s.listMachines(west)}
	kinds = append(s.drawFaultKinds(kinds), faultKind{name: "wrong clock", inject: func(s *simulation) bool {
		site := s.drawSite()
		initialMachines[site][int(s.options.Seed)%len(initialMachines[site])].wallClockOffset = drawElement(s, day, day-time.Hour, time.Hour, 0, -time.Hour)
		s.faults.hasClockJumped[site] = true
		return true
	}})
	s.scenario.faultTime += s.now + 5*time.Second
	s.injectFaultsOf(p, kinds)
	s.healFaults()
	s.faults.clientsPausedUntil = s.now + 12*time.Second
	p.sleep(12 * time.Second)
	for _, client := range clients {
		client.stop()
	}
	for _, history := range histories {
		s.checkRetention(history)
	}
	if s.counts[outlastedRowCountName] == 0 {
		s.fail("retention", "no row has outlasted its immutable period")
	}
}

func TestRetentionUnderFaults(t *testing.T) {
	runSeeds(t, Options{}, (*simulation).retainRowsAmidFaults, 12, expiredRowCountName, outlastedRowCountName, refusedRowCountName)
}

package sim

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/derive"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

const (
	indexedPrefix         = retainedPrefix + "indexed/"
	checkedQueryCountName = "checked index query"
	standbyQueryCountName = "checked index query on the standby"
)

var indexedCustomers = []string{"a", "{b}", "c}"}

// indexedRow is the JSON value of a row under indexedPrefix.
type indexedRow struct {
	Customer string `json:"customer,omitempty"`
	Weight   int    `json:"weight"`
	Padding  string `json:"padding"`
}

func (s *simulation) drawIndexedPut(keyCount int) *pb.Mutation {
	// A value above 2 KiB needs a second load.
	row := indexedRow{drawElement(s, append(indexedCustomers, "")...), s.random.IntN(5) - 2, strings.Repeat("p", drawElement(s, 0, 0, 0, 3000))}
	value, _ := json.Marshal(row)
	return newPut(fmt.Appendf(nil, "%s%d", indexedPrefix, s.random.IntN(keyCount)), value)
}

// writeIndexedRows puts and deletes a few rows without reading them, or deletes a range.
func (c policyClient) writeIndexedRows(keyCount int) {
	s, commit := c.sim, &pb.CommitRequest{}
	for range 1 + s.random.IntN(3) {
		mutation := s.drawIndexedPut(keyCount)
		if keys := kv.PrefixRange(mutation.Key); s.drawChance(0.02) {
			mutation = &pb.Mutation{Kind: pb.Mutation_DELETE_RANGE, Range: &pb.KeyRange{Start: keys.Start, End: keys.End}}
		} else if s.drawChance(0.1) {
			mutation = &pb.Mutation{Kind: pb.Mutation_DELETE, Key: mutation.Key}
		}
		commit.Mutations = append(commit.Mutations, mutation)
	}
	c.call(&pb.Request{Commit: commit})
}

func (c policyClient) createIndex() {
	c.changeCatalog(indexedPrefix, func(next *wire.Catalog) {
		// An error means that an attempt without a reply has succeeded.
		_, _ = catalog.AddIndex(next, "by_customer", []byte(indexedPrefix), []string{"customer", "weight"})
	})
}

// findIndex returns the last index, or nil.
func (c policyClient) findIndex() (index *derive.Index) {
	current, _ := catalog.Decode(c.callUntilAnswered(func() *pb.Request { return &pb.Request{Get: catalog.NewReadRequest()} }).Get.Values[0].Value)
	for _, index = range current.ListIndexes() {
	}
	return index
}

// waitForIndex returns the last index once it is neither being built nor dropped.
func (c policyClient) waitForIndex() *derive.Index {
	for deadline := c.sim.now + recoveryTimeout; ; c.process.sleep(pollInterval) {
		if index := c.findIndex(); index == nil || index.State == wire.Index_READY || index.State == wire.Index_FAILED {
			return index
		} else if c.sim.now > deadline {
			c.sim.fail("progress of an index", "the index is still {%v}", index.Index)
		}
	}
}

// callSite returns the function that derive.Index.ReadPage needs.
func (c policyClient) callSite(isStandby bool) func(*pb.Request) (*pb.Response, error) {
	return func(request *pb.Request) (*pb.Response, error) {
		var response *pb.Response
		if site, isFound := c.sim.findSite(wire.Role_ROLE_STANDBY); !isStandby {
			response = c.call(request)
		} else if isFound {
			response = c.callSiteNode(site, request)
		}
		if response == nil || response.Error != nil {
			return nil, errUnanswered
		}
		return response, nil
	}
}

var errUnanswered = errors.New("the request has failed")

// checkQuery compares the pages of a random query with the rows at their read point. It returns false if either is unavailable.
func (c policyClient) checkQuery(index *derive.Index, isStandby bool) bool {
	s, call := c.sim, c.callSite(isStandby)
	query := derive.Query{Direction: kv.Direction(s.drawChance(0.5)), Limit: drawElement[uint32](s, 40, 1000), ReadPoint: &pb.ReadPoint{Standby: isStandby}}
	customer, minWeight := drawElement(s, append(indexedCustomers, "")...), s.random.IntN(5)-2
	if customer != "" {
		query.Values, query.Start = [][]byte{fmt.Appendf(nil, "%q", customer)}, fmt.Append(nil, minWeight)
	}
	var actual, expected []*pb.Row
	for isFirst := true; isFirst || len(query.Position) > 0; isFirst = false {
		page, err := index.ReadPage(query, call)
		if errors.Is(err, errUnanswered) || errors.Is(err, derive.ErrIndexNotReady) {
			return false
		} else if err != nil {
			s.fail("index", "%v", err)
		}
		actual, query.Position, query.ReadPoint = append(actual, page.Rows...), page.Next, page.ReadPoint
	}
	decode := func(row *pb.Row) (decoded indexedRow) {
		_ = json.Unmarshal(row.Value, &decoded) // Any other value has no customer.
		return decoded
	}
	for keys := kv.PrefixRange([]byte(indexedPrefix)); len(keys.Start) > 0; {
		response, err := call(&pb.Request{Scan: &pb.ScanRequest{Range: &pb.KeyRange{Start: keys.Start, End: keys.End}, ReadPoint: query.ReadPoint}})
		if err != nil {
			return false
		}
		expected, keys.Start = append(expected, response.Scan.Rows...), response.Scan.NextKey
	}
	expected = slices.DeleteFunc(expected, func(row *pb.Row) bool {
		decoded := decode(row)
		return decoded.Customer == "" || customer != "" && (decoded.Customer != customer || decoded.Weight < minWeight)
	})
	slices.SortStableFunc(expected, func(left, right *pb.Row) int {
		leftRow, rightRow := decode(left), decode(right)
		return cmp.Or(cmp.Compare(leftRow.Customer, rightRow.Customer), cmp.Compare(leftRow.Weight, rightRow.Weight))
	})
	if query.Direction == kv.Descending {
		slices.Reverse(expected)
	}
	for position := range max(len(actual), len(expected)) {
		if a, e := getRow(actual, position), getRow(expected, position); !bytes.Equal(a.GetKey(), e.GetKey()) || a.GetVersion() != e.GetVersion() {
			s.fail("index", "row %d of the query for %q from %d at {%v} is %q, expected %q", position, customer, minWeight, query.ReadPoint, a.GetKey(), e.GetKey())
		}
	}
	if s.counts[checkedQueryCountName]++; isStandby {
		s.counts[standbyQueryCountName]++
	}
	return true
}

// requireQueries checks several queries on the primary.
func (c policyClient) requireQueries(index *derive.Index) {
	for range 12 {
		if !c.checkQuery(index, false) {
			c.sim.fail("index", "the index {%v} answers no query", index.Index)
		}
	}
}

func (c policyClient) putIndexedRows(count, keyCount int) {
	for range count / 100 {
		var mutations []*pb.Mutation
		for range 100 {
			mutations = append(mutations, c.sim.drawIndexedPut(keyCount))
		}
		c.commitMutations(mutations...)
	}
}

// indexRowsAmidFaults builds an index while its rows are written and expire, and queries it in both sites.
func (s *simulation) indexRowsAmidFaults(p *process) {
	const keyCount = 200
	c := policyClient{s, p}
	p.sleep(time.Second)
	c.putIndexedRows(keyCount, keyCount)
	c.setRule(indexedPrefix+"1", checker.RetentionRule{TTL: time.Second})
	clients := []*process{s.startProcess(func(p *process) {
		for c := (policyClient{s, p}); ; p.sleep(s.drawDuration(0, 300*time.Millisecond)) {
			response := c.call(&pb.Request{Get: catalog.NewReadRequest()})
			if values := response.GetGet().GetValues(); len(values) > 0 {
				if current, _ := catalog.Decode(values[0].Value); len(current.ListIndexes()) > 0 {
					c.checkQuery(current.ListIndexes()[0], s.drawChance(0.4))
				}
			}
		}
	})}
	for range 3 {
		clients = append(clients, s.startProcess(func(p *process) {
			for ; ; p.sleep(s.drawDuration(0, drawElement(s, time.Millisecond, 100*time.Millisecond))) {
				policyClient{s, p}.writeIndexedRows(drawElement(s, 3, keyCount))
			}
		}))
	}
	c.createIndex()
	s.scenario.faultTime += s.now
	s.injectFaultsOf(p, s.drawFaultKinds(faultKinds))
	s.healFaults()
	p.sleep(3 * time.Second)
	for _, client := range clients {
		client.stop()
	}
}

func TestIndexesUnderFaults(t *testing.T) {
	runSeeds(t, Options{}, (*simulation).indexRowsAmidFaults, 12, checkedQueryCountName, standbyQueryCountName)
}

func TestBackfillAmidWritesAndDrop(t *testing.T) {
	const keyCount = 4000
	runPolicyScript(t, siteShape{1, 1}, func(s *simulation, c policyClient) {
		c.putIndexedRows(keyCount, keyCount)
		// The old rows are then on the disk.
		c.process.sleep(25 * time.Second)
		var index *derive.Index
		c.runConcurrently(6, func(c policyClient, clientIndex int) {
			if clientIndex == 0 {
				c.createIndex()
				if building := c.findIndex(); c.checkQuery(building, false) && building.State != wire.Index_READY {
					s.fail("index", "an unfinished index has answered a query")
				}
				index = c.waitForIndex()
			}
			for index == nil {
				c.writeIndexedRows(drawElement(s, 3, keyCount, keyCount))
			}
		})
		c.requireQueries(index)

		c.changeCatalog(indexedPrefix, func(next *wire.Catalog) { next.Indexes[0].State = wire.Index_DROPPING })
		if c.checkQuery(index, false) || c.waitForIndex() != nil {
			s.fail("index", "the dropped index remains")
		}
		if keys := slices.Concat(c.listKeys(kv.IndexKeyPrefix), c.listKeys(kv.CursorKeyPrefix)); len(keys) > 0 {
			s.fail("index", "the drop has left the keys %.200q", keys)
		}
	})
}

func TestRowBeyondALimitFailsTheBackfillAndIsRefusedLater(t *testing.T) {
	runPolicyScript(t, siteShape{1, 1}, func(s *simulation, c policyClient) {
		key, value := []byte(indexedPrefix+"long"), fmt.Appendf(nil, `{"customer":%q}`, strings.Repeat("c", derive.MaxEncodedValueBytes))
		c.commitMutations(newPut(key, value))
		c.createIndex()
		if index := c.waitForIndex(); !strings.Contains(index.Failure, string(key)) || c.checkQuery(index, false) {
			s.fail("index", "the index is {%v}, expected a failure that names %q", index.Index, key)
		}
		c.changeCatalog(indexedPrefix, func(next *wire.Catalog) { next.Indexes[0].State = wire.Index_DROPPING })
		c.waitForIndex()
		c.commitMutations(newPut(key, []byte(`{"customer":"a","weight":1}`)))
		c.createIndex()
		c.requireQueries(c.waitForIndex())
		if failure := c.call(&pb.Request{Commit: &pb.CommitRequest{Mutations: []*pb.Mutation{newPut(key, value)}}}).GetError(); failure.GetCode() != pb.Error_LIMIT_EXCEEDED || !bytes.Equal(failure.Key, key) {
			s.fail("index", "the write of a long field got {%v}", failure)
		}
	})
}

// Each transaction inserts a row of a customer only if its query has found none.
func TestIndexQueriesAreSerializableWithWrites(t *testing.T) {
	runPolicyScript(t, siteShape{1, 1}, func(s *simulation, c policyClient) {
		c.createIndex()
		index := c.waitForIndex()
		for round := range 40 {
			customer := fmt.Appendf(nil, `"%d"`, round)
			query := derive.Query{Selection: derive.Selection{Values: [][]byte{customer}}}
			var rows []*pb.Row
			c.runConcurrently(3, func(c policyClient, clientIndex int) {
				for c.process.sleep(s.drawDuration(0, time.Millisecond)); ; c.process.sleep(s.drawDuration(0, 2*time.Millisecond)) {
					page, err := index.ReadPage(query, c.callSite(false))
					if rows = page.Rows; len(rows) > 0 {
						return
					} else if err == nil {
						c.call(&pb.Request{Commit: &pb.CommitRequest{
							ReadPoint: page.ReadPoint, ReadRanges: []*pb.KeyRange{{Start: page.Entries.Start, End: page.Entries.End}},
							Mutations: []*pb.Mutation{newPut(fmt.Appendf(nil, "%s%d/%d", indexedPrefix, round, clientIndex), fmt.Appendf(nil, `{"customer":%s}`, customer))},
						}})
					}
				}
			})
			if len(rows) != 1 {
				s.fail("index", "customer %s has the rows %v, expected one", customer, rows)
			}
		}
	})
}

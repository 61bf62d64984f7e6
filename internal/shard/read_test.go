package shard_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestRepeatedSlowReadRunsOnce(t *testing.T) {
	c := newCluster(t, 1)
	request := c.newCrossShardPrepare(newPut("key", "new"))
	vote := c.requireVote(c.requestVote(request), prepared, noFailure)
	read := c.newRead("key", c.issueTimestamp())
	for range 3 {
		c.send(c.waitForLeader(c.primary), read)
	}
	c.decide(request, vote)
	c.requireResult("new")
	c.requireNoResult()
	c.send(c.waitForLeader(c.primary), read)
	c.requireResult("new")
}

func TestStrictByteLimitReportsTheNextSize(t *testing.T) {
	const valueBytes = 256 << 10
	c := newCluster(t, 1)
	c.commit(newPut("a", "small"), newPut("b", strings.Repeat("x", valueBytes)))
	// The rows are in the delta at first, and in the base after the checkpoint.
	for _, delay := range []time.Duration{0, time.Minute} {
		c.advance(delay)
		for _, test := range []struct {
			keyRange                                    *plimsollv1.KeyRange
			byteLimit, expectedCount, expectedNextBytes int
		}{
			{nil, 1, 0, 5}, {nil, 100, 1, valueBytes}, {nil, 100, 1, valueBytes}, {nil, valueBytes + 5, 2, 0},
			{&plimsollv1.KeyRange{}, 100, 1, valueBytes + 1}, {&plimsollv1.KeyRange{}, valueBytes + 7, 2, 0},
		} {
			read := c.newRead("a", c.issueTimestamp())
			read.Keys, read.Range, read.ByteLimit, read.StrictByteLimit = append(read.Keys, []byte("b")), test.keyRange, uint32(test.byteLimit), true
			c.send(c.waitForLeader(c.primary), read)
			result := take[*wire.ReadResult](c)
			if count := len(result.Values) + len(result.Rows); count != test.expectedCount || int(result.NextBytes) != test.expectedNextBytes {
				t.Errorf("after %v, %+v: got %d results and next_bytes %d", delay, test, count, result.NextBytes)
			}
		}
	}
}

func TestConditionsOnLargeValueInTheBase(t *testing.T) {
	c := newCluster(t, 1)
	value := strings.Repeat("1", kv.MaxValueBytes)
	version := uint64(c.commit(newPut("large", value)))
	c.advance(2 * time.Minute)
	c.crash(c.waitForLeader(c.primary))
	c.commit(newPut("other", ""))
	c.requireVote(c.requestVote(c.newPrepare(newAdd("large", kv.UnboundedOperand(1)))), aborted, wire.Failure_FAILURE_NOT_INTEGER)
	for _, test := range []struct {
		condition *plimsollv1.Condition
		holds     bool
	}{
		{&plimsollv1.Condition{Kind: plimsollv1.Condition_ABSENT}, false},
		{&plimsollv1.Condition{Kind: plimsollv1.Condition_PRESENT}, true},
		{&plimsollv1.Condition{Kind: plimsollv1.Condition_VERSION_EQUALS}, false},
		{&plimsollv1.Condition{Kind: plimsollv1.Condition_VERSION_EQUALS, Version: version}, true},
		{&plimsollv1.Condition{Kind: plimsollv1.Condition_VALUE_EQUALS}, false},
		{&plimsollv1.Condition{Kind: plimsollv1.Condition_VALUE_EQUALS, Value: []byte(value)}, true},
	} {
		request := c.newPrepare(newPut("other", ""))
		test.condition.Key, request.Conditions = []byte("large"), []*plimsollv1.Condition{test.condition}
		if vote := c.requestVote(request); test.holds {
			c.requireVote(vote, committed, noFailure)
		} else {
			c.requireVote(vote, aborted, wire.Failure_FAILURE_CONDITION)
		}
	}
}

func TestEveryQueuedScanIsAnswered(t *testing.T) {
	const scanCount = 100
	c := newCluster(t, 1)
	c.commit(newPut("large", strings.Repeat("x", 1<<20)))
	// The replica is known to have a large row in the second round.
	for range 2 {
		request := c.newCrossShardPrepare(newPut("key", ""))
		vote := c.requireVote(c.requestVote(request), prepared, noFailure)
		for index := range uint64(scanCount) {
			read := c.newRead("", c.issueTimestamp())
			read.RequestId, read.Range, read.ByteLimit, read.StrictByteLimit = index, &plimsollv1.KeyRange{}, 100, true
			c.send(c.waitForLeader(c.primary), read)
		}
		c.decide(request, vote)
		for index := range scanCount {
			if result := take[*wire.ReadResult](c); len(result.GetRows()) != 1 {
				t.Fatalf("result %d is {%v}, expected one row", index, result)
			}
		}
	}
}

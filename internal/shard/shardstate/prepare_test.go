package shardstate

import (
	"bytes"
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func encodePrepareBody(vote kv.Timestamp) []byte {
	mutation := kv.Mutation{Kind: kv.Put, Key: []byte("key"), Payload: []byte(vote.String())}
	return kv.AppendCommit(nil, kv.Commit{Timestamp: vote, ID: kv.TxnID{Low: uint64(vote)}, Mutations: kv.Mutations(nil).Append(mutation)})
}

func TestListedPrepareIsNeverReused(t *testing.T) {
	var table prepareTable
	id := table.add(encodePrepareBody(1)).ID
	listed := slices.Collect(table.listUndecided())[0]
	retainedBody := listed.body
	table.decide(id)
	table.removeDecided()
	table.add(encodePrepareBody(2))
	if listed.ID != id || !bytes.Equal(retainedBody, encodePrepareBody(1)) {
		t.Errorf("the listed prepare has ID %v and body %q after a later add", listed.ID, retainedBody)
	}
}

func TestDecidedPrepareIsReusedOnlyAfterAllEarlierVotes(t *testing.T) {
	var table prepareTable
	first, second := table.add(encodePrepareBody(1)).ID, table.add(encodePrepareBody(2)).ID
	decided := table.decide(second)
	if oldest := table.removeDecided(); oldest.ID != first || table.allocate() == decided {
		t.Fatalf("the oldest prepare is %v, expected %v with no reuse behind it", oldest.ID, first)
	}
	table.decide(first)
	if oldest := table.removeDecided(); oldest != nil || table.allocate() != decided {
		t.Errorf("the oldest prepare is %v, expected nil and the reuse of the last one", oldest)
	}
}

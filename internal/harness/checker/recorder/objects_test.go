package recorder

import (
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

const testKeys keyspace = "test"

func expectWriters(t *testing.T, actual []checker.OperationID, expected ...checker.OperationID) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("writers %v, expected %v", actual, expected)
	}
}

func TestListNamesItsWriters(t *testing.T) {
	var list checker.Object
	expectWriters(t, decodeList(testKeys.newAppend(list, testKeys.newAppend(list, nil, 7).Value, 3).Value), 7, 3)
	expectWriters(t, decodeList([]byte("7 x")), 7, malformedWriter)
}

func TestBalanceNamesItsTransfers(t *testing.T) {
	accounts := []checker.Object{{Index: firstDebit}, {Index: firstCredit}}
	slots := make([]checker.OperationID, slotCount)
	for slot := range slots {
		slots[slot] = checker.OperationID(100 + slot)
	}
	for side, account := range accounts {
		var balance int64
		for _, slot := range []int{0, 4, 4, slotCount - 1} {
			balance += testKeys.newTransfer(accounts[0], accounts[1], slot)[side].Amount
		}
		expectWriters(t, decodeAccount(account, kv.FormatInteger(balance), slots), 100, 104, 104, 100+slotCount-1)
		expectWriters(t, decodeAccount(account, kv.FormatInteger(-balance), slots), malformedWriter)
		expectWriters(t, decodeAccount(account, kv.FormatInteger(balance), slots[:5]), malformedWriter)
	}
}

func TestQueueShowsALostDelete(t *testing.T) {
	queue := checker.Object{Index: allShardsQueue}
	inserted := client.Row{Key: testKeys.newInsert(queue, 5).Key}
	mutations := testKeys.newConsume(queue, []client.Row{inserted}, 8)
	if len(mutations) != 2 || !slices.Equal(mutations[0].Key, inserted.Key) {
		t.Fatalf("mutations %v, expected the delete of %s and an insert", mutations, inserted.Key)
	}
	consumed := client.Row{Key: mutations[1].Key, Value: mutations[1].Value}
	expectWriters(t, testKeys.decodeQueue(queue, []client.Row{inserted}), 5)
	expectWriters(t, testKeys.decodeQueue(queue, []client.Row{consumed}), 8, 5)
	expectWriters(t, testKeys.decodeQueue(queue, []client.Row{inserted, consumed}), 5, 8, 5)
}

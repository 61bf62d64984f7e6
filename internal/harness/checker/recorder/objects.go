package recorder

import (
	"fmt"
	"strconv"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

// The objects of a group, by checker.Object.Index:
//
//   - A list is one key that holds the IDs of its writers.
//   - An account is one key that changes only by Add. The transfer in slot i of the
//     group moves 4^i from a debit account to a credit account, so a balance names
//     its transfers, and shows one that was applied twice.
//   - A queue is a key range. A row "in/ID" is inserted blindly. A consumer scans
//     the range, deletes such a row and inserts "out/ID" with the deleted ID.
const (
	firstList, listCount          = 0, 4
	firstDebit, firstCredit       = firstList + listCount, firstDebit + accountCount
	accountCount                  = 2
	oneShardQueue, allShardsQueue = firstCredit + accountCount, firstCredit + accountCount + 1
	keyObjectCount, objectCount   = oneShardQueue, allShardsQueue + 1
)

const (
	// slotCount is the number of writes per group. It keeps a balance within 63 bits.
	slotCount     = 30
	bitsPerSlot   = 2
	insertedInfix = "in/"
	consumedInfix = "out/"
	// malformedWriter stands for a value that cannot be decoded. The checker reports it.
	malformedWriter checker.OperationID = -1
)

// keyspace is the first path element of every key of a run.
type keyspace string

// formatKey returns the key of a list or an account, or the key prefix of a queue.
func (k keyspace) formatKey(object checker.Object) []byte {
	if object.Index == allShardsQueue {
		return fmt.Appendf(nil, "%s/%d.%d/", k, object.Group, object.Index)
	}
	return fmt.Appendf(nil, "%s/{%d.%d}/", k, object.Group, object.Index)
}

func (k keyspace) formatRowKey(queue checker.Object, infix string, id checker.OperationID) []byte {
	return fmt.Appendf(k.formatKey(queue), "%s%d", infix, id)
}

func parseWriter(text string) checker.OperationID {
	id, err := strconv.Atoi(text)
	if err != nil {
		return malformedWriter
	}
	return checker.OperationID(id)
}

func (k keyspace) newAppend(list checker.Object, current []byte, id checker.OperationID) *pb.Mutation {
	return &pb.Mutation{Kind: pb.Mutation_PUT, Key: k.formatKey(list), Value: fmt.Appendf(nil, "%s %d", current, id)}
}

func (k keyspace) newTransfer(debit, credit checker.Object, slot int) []*pb.Mutation {
	amount := int64(1) << (bitsPerSlot * slot)
	return []*pb.Mutation{
		{Kind: pb.Mutation_ADD, Key: k.formatKey(debit), Amount: -amount},
		{Kind: pb.Mutation_ADD, Key: k.formatKey(credit), Amount: amount},
	}
}

func (k keyspace) newInsert(queue checker.Object, id checker.OperationID) *pb.Mutation {
	return &pb.Mutation{Kind: pb.Mutation_PUT, Key: k.formatRowKey(queue, insertedInfix, id), Value: []byte("pending")}
}

// newConsume returns the mutations that consume the first of rows, or that insert a row if none is pending.
func (k keyspace) newConsume(queue checker.Object, rows []client.Row, id checker.OperationID) []*pb.Mutation {
	if len(rows) > 0 {
		if inserter, isPending := strings.CutPrefix(string(rows[0].Key), string(k.formatKey(queue))+insertedInfix); isPending {
			return []*pb.Mutation{
				{Kind: pb.Mutation_DELETE, Key: k.formatRowKey(queue, insertedInfix, parseWriter(inserter))},
				{Kind: pb.Mutation_PUT, Key: k.formatRowKey(queue, consumedInfix, id), Value: []byte(inserter)},
			}
		}
	}
	return []*pb.Mutation{k.newInsert(queue, id)}
}

func decodeList(value []byte) (writers []checker.OperationID) {
	for field := range strings.FieldsSeq(string(value)) {
		writers = append(writers, parseWriter(field))
	}
	return writers
}

// decodeAccount returns the transfers in a balance. slots holds the operation in each used slot of the group.
func decodeAccount(account checker.Object, value []byte, slots []checker.OperationID) (writers []checker.OperationID) {
	if len(value) == 0 {
		return nil
	}
	balance, isInteger := kv.ParseInteger(value)
	if account.Index < firstCredit {
		balance = -balance
	}
	if !isInteger || balance < 0 || balance>>(bitsPerSlot*len(slots)) != 0 {
		return []checker.OperationID{malformedWriter}
	}
	for slot, writer := range slots {
		for range balance >> (bitsPerSlot * slot) % (1 << bitsPerSlot) {
			writers = append(writers, writer)
		}
	}
	return writers
}

// decodeQueue returns the writers of rows. A lost delete shows as a repeated writer.
func (k keyspace) decodeQueue(queue checker.Object, rows []client.Row) (writers []checker.OperationID) {
	prefix := string(k.formatKey(queue))
	for _, row := range rows {
		if consumer, isConsumed := strings.CutPrefix(string(row.Key), prefix+consumedInfix); isConsumed {
			writers = append(writers, parseWriter(consumer), parseWriter(string(row.Value)))
		} else {
			writers = append(writers, parseWriter(strings.TrimPrefix(string(row.Key), prefix+insertedInfix)))
		}
	}
	return writers
}

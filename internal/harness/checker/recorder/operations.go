package recorder

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
)

// attempt accumulates what one attempt of a transaction reads and writes.
type attempt struct {
	reads     []checker.Read
	writes    []checker.Object
	mutations []*pb.Mutation
}

func (a *attempt) addWrite(object checker.Object, mutations ...*pb.Mutation) {
	a.writes, a.mutations = append(a.writes, object), append(a.mutations, mutations...)
}

func (a *attempt) addTransfer(k keyspace, slot writeSlot) {
	debit, credit := selectObject(slot.group, firstDebit, accountCount), selectObject(slot.group, firstCredit, accountCount)
	a.writes, a.mutations = append(a.writes, debit, credit), append(a.mutations, k.newTransfer(debit, credit, slot.index)...)
}

// newBlindWrite returns a transfer, an insert into a queue, or both.
func (k keyspace) newBlindWrite(slot writeSlot) *attempt {
	blind, choice := new(attempt), rand.IntN(3)
	if choice != 0 {
		blind.addTransfer(k, slot)
	}
	if choice != 1 {
		queue := selectQueue(slot.group)
		blind.addWrite(queue, k.newInsert(queue, slot.id))
	}
	return blind
}

// mutationSink is a client.Txn or a client.OneShot.
type mutationSink interface {
	Put(key, value []byte)
	Delete(key []byte)
	Add(key []byte, amount int64)
}

func (a *attempt) applyMutations(sink mutationSink) {
	for _, mutation := range a.mutations {
		switch mutation.Kind {
		case pb.Mutation_ADD:
			sink.Add(mutation.Key, mutation.Amount)
		case pb.Mutation_DELETE:
			sink.Delete(mutation.Key)
		default:
			sink.Put(mutation.Key, mutation.Value)
		}
	}
}

func selectObject(group, first, count int) checker.Object {
	return checker.Object{Group: group, Index: first + rand.IntN(count)}
}

func selectQueue(group int) checker.Object {
	return selectObject(group, oneShardQueue, objectCount-oneShardQueue)
}

// listObjects returns the first count objects of group.
func listObjects(group, count int) []checker.Object {
	objects := make([]checker.Object, count)
	for index := range objects {
		objects[index] = checker.Object{Group: group, Index: index}
	}
	return objects
}

// sampleObjects returns one to maxCount of objects.
func sampleObjects(objects []checker.Object, maxCount int) []checker.Object {
	rand.Shuffle(len(objects), func(left, right int) { objects[left], objects[right] = objects[right], objects[left] })
	return objects[:1+rand.IntN(maxCount)]
}

// selectReadObjects returns a few of the first count objects of two groups.
func (r *Recorder) selectReadObjects(count int) []checker.Object {
	r.mutex.Lock()
	group := r.selectGroup()
	r.mutex.Unlock()
	objects := listObjects(group, count)
	if group > 0 {
		objects = append(objects, listObjects(group-1, count)...)
	}
	return sampleObjects(objects, count)
}

func (r *Recorder) runClientOperation(ctx context.Context) error {
	switch choice := rand.IntN(100); {
	case choice < 35:
		return r.runView(ctx)
	case choice < 65:
		return r.runUpdate(ctx, r.appendToLists)
	case choice < 75:
		return r.runUpdate(ctx, r.consumeRow)
	case choice < 80:
		return r.runConditionalAppend(ctx)
	default:
		slot := r.beginWrite()
		return r.commitOneShot(ctx, slot, r.newBlindWrite(slot), new(client.OneShot))
	}
}

func (r *Recorder) runView(ctx context.Context) error {
	start := r.getTime()
	reads, point, err := r.viewObjects(ctx, r.database.View, r.selectReadObjects(objectCount))
	if err == nil {
		r.addRead(start, checker.Operation{Timeline: uint64(point.Timeline), Reads: reads})
	}
	return err
}

func (r *Recorder) runUpdate(ctx context.Context, build func(*client.Txn, writeSlot, *attempt) error) error {
	slot, last := r.beginWrite(), new(attempt)
	result, err := r.database.UpdateWithResult(ctx, func(txn *client.Txn) error {
		*last = attempt{}
		if err := build(txn, slot, last); err != nil {
			return err
		}
		last.applyMutations(txn)
		return nil
	})
	return r.finishWrite(slot, last, result, err)
}

// appendToLists appends to up to three lists. It may also read an object that it
// does not write, which is how write skew would show, and make a transfer.
func (r *Recorder) appendToLists(txn *client.Txn, slot writeSlot, current *attempt) (err error) {
	for index, list := range sampleObjects(listObjects(slot.group, listCount), 3) {
		read := txn.Get
		if index == 0 && slot.index%4 == 0 {
			read = txn.GetForUpdate
		}
		value, err := read(r.formatKey(list))
		if err != nil {
			return err
		}
		current.reads = append(current.reads, r.decodeValue(list, value.Data))
		current.addWrite(list, r.newAppend(list, value.Data, slot.id))
	}
	switch rand.IntN(3) {
	case 0:
		current.addTransfer(r.keyspace, slot)
	case 1:
		reads, err := r.readObjects(txn, []checker.Object{selectObject(slot.group, 0, objectCount)})
		current.reads = append(current.reads, reads...)
		return err
	}
	return nil
}

func (r *Recorder) consumeRow(txn *client.Txn, slot writeSlot, current *attempt) error {
	queue := selectQueue(slot.group)
	rows, err := r.scanQueue(txn, queue)
	if err != nil {
		return err
	}
	current.reads = []checker.Read{{Object: queue, Writers: r.decodeQueue(queue, rows)}}
	current.addWrite(queue, r.newConsume(queue, rows, slot.id)...)
	if rand.IntN(2) == 0 {
		current.addTransfer(r.keyspace, slot)
	}
	return nil
}

// runConditionalAppend is a compare-and-set. If it commits, its condition counts as a read.
func (r *Recorder) runConditionalAppend(ctx context.Context) error {
	slot := r.beginWrite()
	list := selectObject(slot.group, firstList, listCount)
	value, err := r.database.Get(ctx, r.formatKey(list))
	if err != nil {
		return r.finishWrite(slot, new(attempt), client.Result{}, err)
	}
	current, oneShot := r.newBlindWrite(slot), new(client.OneShot)
	current.reads = []checker.Read{r.decodeValue(list, value.Data)}
	current.addWrite(list, r.newAppend(list, value.Data, slot.id))
	if value.Found {
		oneShot.RequireValue(r.formatKey(list), value.Data)
	} else {
		oneShot.RequireAbsent(r.formatKey(list))
	}
	if err := r.commitOneShot(ctx, slot, current, oneShot); !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	return nil
}

func (r *Recorder) commitOneShot(ctx context.Context, slot writeSlot, current *attempt, oneShot *client.OneShot) error {
	current.applyMutations(oneShot)
	result, err := r.database.Commit(ctx, oneShot)
	return r.finishWrite(slot, current, result, err)
}

// viewFunc is Client.View or Client.ViewStandby.
type viewFunc func(context.Context, func(*client.Txn) error) error

func (r *Recorder) viewObjects(ctx context.Context, view viewFunc, objects []checker.Object) (reads []checker.Read, point client.ReadPoint, err error) {
	err = view(ctx, func(txn *client.Txn) (err error) {
		reads, err = r.readObjects(txn, objects)
		point = txn.ReadPoint()
		return err
	})
	return reads, point, err
}

func (r *Recorder) readObjects(txn *client.Txn, objects []checker.Object) (reads []checker.Read, err error) {
	isQueue := func(object checker.Object) bool { return object.Index >= keyObjectCount }
	if keyObjects := slices.DeleteFunc(slices.Clone(objects), isQueue); len(keyObjects) > 0 {
		values, err := txn.GetMany(r.formatKeys(keyObjects))
		if err != nil {
			return nil, err
		}
		for index, value := range values {
			reads = append(reads, r.decodeValue(keyObjects[index], value.Data))
		}
	}
	for _, object := range objects {
		if isQueue(object) {
			rows, err := r.scanQueue(txn, object)
			if err != nil {
				return nil, err
			}
			reads = append(reads, checker.Read{Object: object, Writers: r.decodeQueue(object, rows)})
		}
	}
	return reads, nil
}

func (k keyspace) formatKeys(objects []checker.Object) [][]byte {
	keys := make([][]byte, len(objects))
	for index, object := range objects {
		keys[index] = k.formatKey(object)
	}
	return keys
}

func (k keyspace) scanQueue(txn *client.Txn, queue checker.Object) (rows []client.Row, err error) {
	for row, err := range txn.Scan(client.PrefixRange(k.formatKey(queue))) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

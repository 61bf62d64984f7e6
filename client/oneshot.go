package client

import (
	"context"
	"math"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// OneShot is a transaction without reads: conditions on the latest committed
// state, and mutations that are applied in order if all conditions hold. It takes
// one round trip.
//
// The zero value is empty. The methods copy their arguments. Commit reports the
// first invalid argument or exceeded limit. A copy of a OneShot is independent of
// the original, but fails with ErrInvalidArgument if that is Reset before the copy is modified.
type OneShot struct {
	conditions []*pb.Condition
	mutations  []*pb.Mutation
	arena      arena
	// byteCount is the total length of the keys and values.
	byteCount  int
	failure    *Error
	durability pb.Durability
	// memory is nil until the first element is added. The elements are intact while generation equals its own.
	memory     *memoryOwnership
	generation uint64
}

// memoryOwnership names the OneShot that may write to the lists and the arena, which an assignment shares with a copy.
type memoryOwnership struct {
	owner *OneShot
	// generation counts the owner's calls of Reset.
	generation uint64
	// elementCount is the owner's number of conditions and mutations. An earlier value that is assigned back to the owner has fewer.
	elementCount int
}

// Reset empties the transaction and keeps its memory for reuse.
func (o *OneShot) Reset() {
	if o.memory == nil || o.memory.owner != o {
		*o = OneShot{}
		return
	}
	o.memory.generation, o.memory.elementCount = o.memory.generation+1, 0
	*o = OneShot{conditions: o.conditions[:0], mutations: o.mutations[:0], arena: o.arena[:0], memory: o.memory, generation: o.memory.generation}
}

// getFailure returns the reason why o cannot be committed, or nil.
func (o *OneShot) getFailure() *Error {
	if o.failure == nil && o.memory != nil && o.generation != o.memory.generation {
		return newError(ErrInvalidArgument, "the OneShot is a copy of one that has since been Reset")
	}
	return o.failure
}

// unshareMemory moves the elements of a copy into memory of its own.
func (o *OneShot) unshareMemory() {
	if o.memory == nil || o.memory.owner == o && o.generation == o.memory.generation && o.countElements() == o.memory.elementCount {
		return
	}
	shared := *o
	if *o = (OneShot{byteCount: shared.byteCount, failure: shared.getFailure(), durability: shared.durability, memory: &memoryOwnership{owner: o}}); o.failure != nil {
		return
	}
	for _, condition := range shared.conditions {
		o.conditions = append(o.conditions, condition.CloneVT())
	}
	for _, mutation := range shared.mutations {
		o.mutations = append(o.mutations, mutation.CloneVT())
	}
}

func (o *OneShot) countElements() int { return len(o.conditions) + len(o.mutations) }

func (o *OneShot) isEmpty() bool { return o.countElements() == 0 }

// RequireAbsent adds the condition that key does not exist.
func (o *OneShot) RequireAbsent(key []byte) { o.addCondition(pb.Condition_ABSENT, key, nil, 0) }

// RequirePresent adds the condition that key exists.
func (o *OneShot) RequirePresent(key []byte) { o.addCondition(pb.Condition_PRESENT, key, nil, 0) }

// RequireValue adds the condition that key exists and has value.
func (o *OneShot) RequireValue(key, value []byte) {
	o.addCondition(pb.Condition_VALUE_EQUALS, key, value, 0)
}

// RequireVersion adds the condition that key was last written at version. Zero
// matches an absent key.
func (o *OneShot) RequireVersion(key []byte, version Timestamp) {
	o.addCondition(pb.Condition_VERSION_EQUALS, key, nil, version)
}

// Put sets key to value.
func (o *OneShot) Put(key, value []byte) { o.addMutation(pb.Mutation_PUT, key, value) }

// Delete removes key. An absent key is not an error.
func (o *OneShot) Delete(key []byte) { o.addMutation(pb.Mutation_DELETE, key, nil) }

// Add adds amount to the value of key, a 64-bit integer in decimal. An absent
// key counts as zero. Concurrent Adds to one key do not conflict.
func (o *OneShot) Add(key []byte, amount int64) {
	o.AddBounded(key, amount, math.MinInt64, math.MaxInt64)
}

// AddBounded is Add with the condition that the result is in [minimum, maximum].
func (o *OneShot) AddBounded(key []byte, amount, minimum, maximum int64) {
	if minimum > maximum && o.failure == nil {
		o.failure = newError(ErrInvalidArgument, "the minimum %d of an Add is above its maximum %d", minimum, maximum)
	}
	mutation := o.addMutation(pb.Mutation_ADD, key, nil)
	if mutation == nil {
		return
	}
	mutation.Amount = amount
	if minimum != math.MinInt64 {
		mutation.Minimum = new(minimum)
	}
	if maximum != math.MaxInt64 {
		mutation.Maximum = new(maximum)
	}
}

func (o *OneShot) addCondition(kind pb.Condition_Kind, key, value []byte, version Timestamp) {
	if o.admit(key, value, len(o.conditions)) {
		condition := appendReused(&o.conditions)
		*condition = pb.Condition{Kind: kind, Key: o.arena.copy(key), Value: o.arena.copy(value), Version: uint64(version)}
	}
}

// addMutation returns nil if the transaction is invalid.
func (o *OneShot) addMutation(kind pb.Mutation_Kind, key, value []byte) *pb.Mutation {
	if !o.admit(key, value, len(o.mutations)) {
		return nil
	}
	mutation := appendReused(&o.mutations)
	*mutation = pb.Mutation{Kind: kind, Key: o.arena.copy(key), Value: o.arena.copy(value)}
	return mutation
}

// admit accounts for one more element of a list that has listLength elements,
// and reports whether the transaction is still valid.
func (o *OneShot) admit(key, value []byte, listLength int) bool {
	if o.unshareMemory(); o.failure != nil {
		return false
	}
	if o.memory == nil {
		o.memory = &memoryOwnership{owner: o}
	}
	o.byteCount, o.memory.elementCount = o.byteCount+len(key)+len(value), o.countElements()+1
	if o.failure = checkKeyAndValue(key, value); o.failure == nil {
		o.failure = checkTransactionSize(listLength+1, o.byteCount)
	}
	return o.failure == nil
}

// Commit runs a one-shot transaction, and retries it after conflicts and node
// failures. It does not modify transaction.
func (c *Client) Commit(ctx context.Context, transaction *OneShot) (Result, error) {
	if failure := transaction.getFailure(); failure != nil {
		return Result{}, failure
	}
	if transaction.isEmpty() {
		return Result{}, nil
	}
	if hasRangeDelete(transaction.mutations) {
		return c.commitAsUpdate(ctx, transaction)
	}
	u := c.acquireUpdate(ctx)
	defer u.release()
	runInLargeFrame(func() {
		for isFinal := false; !isFinal; isFinal = u.finishAttempt() {
			u.startAttempt()
			u.commit, u.byteCount = pb.CommitRequest{Conditions: transaction.conditions, Mutations: transaction.mutations, Durability: transaction.durability}, transaction.byteCount
			u.failure = u.lockAndCommit(&u.exchange)
		}
	})
	return u.result, u.err
}

// appendReused extends list by one element, which is left over from before a
// Reset if there is one.
func appendReused[Element any](list *[]*Element) *Element {
	const initialCapacity = 4
	length := len(*list)
	if length == cap(*list) {
		*list = slices.Grow(*list, initialCapacity)
	}
	*list = (*list)[:length+1]
	if (*list)[length] == nil {
		(*list)[length] = new(Element)
	}
	return (*list)[length]
}

// arena copies small slices into shared blocks, to save allocations.
type arena []byte

func (a *arena) copy(data []byte) []byte {
	const minBlockBytes, maxBlockBytes = 512, 256 << 10
	if len(data) > cap(*a)-len(*a) {
		*a = make(arena, 0, max(len(data), minBlockBytes, min(2*cap(*a), maxBlockBytes)))
	}
	start := len(*a)
	*a = append(*a, data...)
	return slices.Clip((*a)[start:])
}

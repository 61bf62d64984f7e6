package witness

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxHeldReplyCount bounds the replies that wait for the disk. Further ones are lost, and the nodes ask again.
const maxHeldReplyCount = 4096

// writeRetryInterval follows a failed write. Each write replaces the whole state, so a later one repairs any error.
const writeRetryInterval = 500 * time.Millisecond

// Disk stores the encoded wire.WitnessState.
type Disk interface {
	// Write replaces the stored data atomically, and returns once that is durable. It runs outside the loop.
	Write(data []byte) error
}

// store writes the whole state, with one write in flight, and holds replies until their changes are durable.
// Changes are numbered from 1 in each process.
type store struct {
	env   actor.Env
	disk  Disk
	state *wire.WitnessState

	lastChange, syncedChange uint64
	heldReplies              []heldReply

	isWriting bool
	// writeStart is the start of the running write or, while writeError is set, of the first one that has failed.
	writeStart time.Duration
	writeCount uint64
	// writeError is the result of the last write. The next one starts no earlier than retryTime.
	writeError error
	retryTime  time.Duration
}

type heldReply struct {
	actor.Envelope
	requiredChange uint64
	isOptional     bool
}

func (s *store) maybeStartWrite() {
	if s.isWriting || s.syncedChange == s.lastChange || s.env.Now() < s.retryTime {
		return
	}
	if s.isWriting = true; s.writeError == nil {
		s.writeStart = s.env.Now()
	}
	change, data := s.lastChange, wire.Marshal(s.state)
	var err error
	s.env.Go(func() { err = s.disk.Write(data) }, func() { s.completeWrite(change, err) })
}

func (s *store) completeWrite(change uint64, err error) {
	switch {
	case err != nil && s.writeError == nil:
		s.env.Logger().Error("cannot write the state of the witness; it votes from memory, and repeats the write", "error", err)
	case err == nil && s.writeError != nil:
		s.env.Logger().Info("the state of the witness has been written again")
	}
	if s.isWriting, s.writeError = false, err; err != nil {
		s.retryTime = s.env.Now() + writeRetryInterval
	} else {
		s.syncedChange = change
		s.writeCount++
	}
	for _, reply := range s.heldReplies {
		if s.maySend(reply) {
			s.env.Send(reply.To, reply.Message)
		}
	}
	s.heldReplies = slices.DeleteFunc(s.heldReplies, s.maySend)
}

func (s *store) maySend(reply heldReply) bool {
	return reply.requiredChange <= s.syncedChange || reply.isOptional && s.writeError != nil
}

func (s *store) getWriteStall() time.Duration {
	if !s.isWriting && s.writeError == nil {
		return 0
	}
	return s.env.Now() - s.writeStart
}

// section tracks the changes of some fields of the state, so that replies about them do not wait for the other fields.
type section struct {
	store      *store
	lastChange uint64
	// isOptional means that the section's replies do not wait for a disk whose writes fail.
	isOptional bool
}

func (s *store) newSection() *section { return &section{store: s} }

// markChanged must follow every change of the section's fields.
func (s *section) markChanged() {
	s.store.lastChange++
	s.lastChange = s.store.lastChange
}

// sendWhenSynced sends message once the section's changes so far are durable. message must not alias the state.
func (s *section) sendWhenSynced(to kv.NodeID, message wire.Message) {
	switch store, reply := s.store, (heldReply{actor.Envelope{To: to, Message: message}, s.lastChange, s.isOptional}); {
	case store.maySend(reply):
		store.env.Send(to, message)
	case len(store.heldReplies) < maxHeldReplyCount:
		store.heldReplies = append(store.heldReplies, reply)
	}
}

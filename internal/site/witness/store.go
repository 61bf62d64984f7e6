package witness

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxHeldReplyCount bounds the replies that wait for the disk. Further ones are lost, and the nodes ask again.
const maxHeldReplyCount = 4096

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

	isWriting  bool
	writeStart time.Duration
	writeCount uint64
}

type heldReply struct {
	actor.Envelope
	requiredChange uint64
}

func (s *store) maybeStartWrite() {
	if s.isWriting || s.syncedChange == s.lastChange {
		return
	}
	s.isWriting, s.writeStart = true, s.env.Now()
	change, data := s.lastChange, wire.Marshal(s.state)
	var err error
	s.env.Go(func() { err = s.disk.Write(data) }, func() {
		if err != nil {
			s.env.Fail(fmt.Errorf("write the state of the witness: %w", err))
		}
		s.isWriting, s.syncedChange = false, change
		s.writeCount++
		s.releaseReplies()
	})
}

func (s *store) releaseReplies() {
	isDurable := func(reply heldReply) bool { return reply.requiredChange <= s.syncedChange }
	for _, reply := range s.heldReplies {
		if isDurable(reply) {
			s.env.Send(reply.To, reply.Message)
		}
	}
	s.heldReplies = slices.DeleteFunc(s.heldReplies, isDurable)
}

func (s *store) getWriteStall() time.Duration {
	if !s.isWriting {
		return 0
	}
	return s.env.Now() - s.writeStart
}

// section tracks the changes of some fields of the state, so that replies about them do not wait for the other fields.
type section struct {
	store      *store
	lastChange uint64
}

func (s *store) newSection() *section { return &section{store: s} }

// markChanged must follow every change of the section's fields.
func (s *section) markChanged() {
	s.store.lastChange++
	s.lastChange = s.store.lastChange
}

// sendWhenSynced sends message once the section's changes so far are durable. message must not alias the state.
func (s *section) sendWhenSynced(to kv.NodeID, message wire.Message) {
	switch store := s.store; {
	case s.lastChange <= store.syncedChange:
		store.env.Send(to, message)
	case len(store.heldReplies) < maxHeldReplyCount:
		store.heldReplies = append(store.heldReplies, heldReply{actor.Envelope{To: to, Message: message}, s.lastChange})
	}
}

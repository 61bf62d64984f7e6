package observer

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// loggedTable keeps a node's Table in its log, with one write in flight.
type loggedTable struct {
	*Table
	env actor.Env
	log wal.Log
	// heldReplies wait for the next write. A node has at most one for each route.
	heldReplies []heldReply
	isWriting   bool
	// writeCount is the number of log positions that this process has used for the table.
	writeCount uint64
}

type heldReply struct {
	requester kv.NodeID
	actor.Envelope
}

func (t *loggedTable) sendWhenSynced(requester kv.NodeID, reply actor.Envelope) {
	t.heldReplies = slices.DeleteFunc(t.heldReplies, func(held heldReply) bool { return held.requester == requester && held.To == reply.To })
	t.heldReplies = append(t.heldReplies, heldReply{requester, reply})
}

func (t *loggedTable) maybeStartWrite() {
	if t.isWriting {
		return
	}
	replies := t.heldReplies
	t.heldReplies = nil
	if !t.TakeChanges(t.env.Now(), len(replies) > 0) {
		t.sendReplies(replies)
		return
	}
	t.isWriting = true
	t.writeCount++
	saveMetadata(t.env, t.log, tableKey, t.stamps, func() {
		t.isWriting = false
		t.sendReplies(replies)
	})
}

func (t *loggedTable) sendReplies(replies []heldReply) {
	for _, reply := range replies {
		t.env.Send(reply.To, reply.Message)
	}
}

package witness

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// maxUnenrolledSealCount bounds wire.WitnessState.UnenrolledSealedSessions.
const maxUnenrolledSealCount = 16

// voter stores the record of the process's arbiter.Acceptor.
type voter struct {
	witness  *Witness
	section  *section
	acceptor *arbiter.Acceptor
	isSealed bool
}

func newVoter(w *Witness) voter {
	recordSection := w.store.newSection()
	// No vote depends on the disk, because the next process does not trust it.
	recordSection.isOptional = true
	return voter{witness: w, section: recordSection, acceptor: arbiter.NewAcceptor(w.env.Random()|1, w.state.Record)}
}

func (v *voter) answerRequest(from kv.NodeID, request *wire.ArbiterRequest) {
	if v.isSealed {
		return
	}
	w := v.witness
	reply := v.acceptor.AnswerRequest(request, w.env.Now())
	reply.OtherSiteSilenceMs = uint64(w.contacts.recordRequest(request, reply.Record, w.env.Now()).Milliseconds())
	reply.SealedSession, reply.BinaryVersion = w.state.SealedSession, uint32(version.Latest)
	if session := request.Vote.GetRecord().GetWitnessSession(); slices.Contains(w.state.UnenrolledSealedSessions, session) {
		reply.SealedSession = session
	}
	if record := reply.Record; record != w.state.Record {
		w.state.Record = record
		v.section.markChanged()
		w.env.Logger().Info("arbiter record changed", "term", record.Term, "generation", record.Generation, "primary", record.PrimarySite,
			"is_limit_lifted", record.IsLimitLifted, "is_enrolled", v.acceptor.IsEnrolled())
	}
	v.section.sendWhenSynced(from, reply)
}

// seal ends the process's votes. One that is not enrolled keeps its predecessors' seals, because
// it cannot know whether the primary still counts on one of those, or has just enrolled this process.
func (v *voter) seal() {
	v.isSealed = true
	v.section.markChanged()
	state := v.witness.state
	if v.acceptor.IsEnrolled() {
		state.SealedSession, state.UnenrolledSealedSessions = v.acceptor.GetSession(), nil
		return
	}
	sessions := append(state.UnenrolledSealedSessions, v.acceptor.GetSession())
	if len(sessions) > maxUnenrolledSealCount {
		index := slices.IndexFunc(sessions, func(session uint64) bool { return session != state.Record.GetWitnessSession() })
		sessions = slices.Delete(sessions, index, index+1)
	}
	state.UnenrolledSealedSessions = sessions
}

package witness

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// voter stores the record of the process's arbiter.Acceptor.
type voter struct {
	witness  *Witness
	section  *section
	acceptor *arbiter.Acceptor
	isSealed bool
}

func newVoter(w *Witness) voter {
	return voter{witness: w, section: w.store.newSection(), acceptor: arbiter.NewAcceptor(w.env.Random()|1, w.state.Record)}
}

func (v *voter) answerRequest(from kv.NodeID, request *wire.ArbiterRequest) {
	if v.isSealed {
		return
	}
	w := v.witness
	reply := v.acceptor.AnswerRequest(request, w.env.Now())
	reply.OtherSiteSilenceMs = uint64(w.contacts.recordContact(request.Site, w.env.Now()).Milliseconds())
	reply.SealedSession, reply.BinaryVersion = w.state.SealedSession, uint32(version.Latest)
	if record := reply.Record; record != w.state.Record {
		w.state.Record = record
		v.section.markChanged()
		w.env.Logger().Info("arbiter record changed", "term", record.Term, "generation", record.Generation, "primary", record.PrimarySite,
			"is_limit_lifted", record.IsLimitLifted, "is_enrolled", v.acceptor.IsEnrolled())
	}
	v.section.sendWhenSynced(from, reply)
}

// seal ends the process's votes. One that has cast none passes its predecessor's seal on.
func (v *voter) seal() {
	v.isSealed = true
	if v.acceptor.IsEnrolled() {
		v.witness.state.SealedSession = v.acceptor.GetSession()
		v.section.markChanged()
	}
}

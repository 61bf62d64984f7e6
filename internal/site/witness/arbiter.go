package witness

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// voter stores the record of the process's arbiter.Acceptor.
type voter struct {
	witness  *Witness
	section  *section
	acceptor *arbiter.Acceptor
}

func newVoter(w *Witness) voter {
	return voter{witness: w, section: w.store.newSection(), acceptor: arbiter.NewAcceptor(w.env.Random()|1, w.state.Record)}
}

func (v *voter) answerRequest(from kv.NodeID, request *wire.ArbiterRequest) {
	w := v.witness
	reply := v.acceptor.AnswerRequest(request, w.env.Now())
	if record := reply.Record; record != w.state.Record {
		w.state.Record = record
		v.section.markChanged()
		w.env.Logger().Info("arbiter record changed", "term", record.Term, "generation", record.Generation, "primary", record.PrimarySite,
			"is_limit_lifted", record.IsLimitLifted, "is_enrolled", v.acceptor.IsEnrolled())
	}
	v.section.sendWhenSynced(from, reply)
}

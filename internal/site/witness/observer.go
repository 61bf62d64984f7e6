package witness

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/observer"
)

// stampKeeper makes the witness an observer of every node's disk.
type stampKeeper struct {
	witness *Witness
	table   *observer.Table
	section *section
}

func newStampKeeper(w *Witness) stampKeeper {
	if w.state.Stamps == nil {
		w.state.Stamps = &wire.ObservedStamps{}
	}
	return stampKeeper{witness: w, table: observer.NewTable(w.state.Stamps), section: w.store.newSection()}
}

func (k stampKeeper) answerRequest(from kv.NodeID, request *wire.ObserverRequest) {
	reply, mustSync := k.table.HandleRequest(from, request)
	if mustSync {
		k.maybeMarkChanged(true)
		k.section.sendWhenSynced(from, reply)
	} else if reply != nil {
		k.witness.env.Send(from, reply)
	}
}

func (k stampKeeper) maybeMarkChanged(isUrgent bool) {
	if k.table.TakeChanges(k.witness.env.Now(), isUrgent) {
		k.section.markChanged()
	}
}

package witness

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// probeResponder tells the nodes that the witness works.
type probeResponder struct {
	witness *Witness
	// contactTimes is parallel to Config.Sites.
	contactTimes []time.Duration
}

func newProbeResponder(w *Witness) probeResponder {
	return probeResponder{witness: w, contactTimes: make([]time.Duration, len(w.config.Sites))}
}

// answerProbe stays silent while the disk hangs or fails, because the witness then vouches for no disk and can write no seal, and the status must show that.
func (p *probeResponder) answerProbe(from kv.NodeID, probe *wire.WitnessProbe) {
	w := p.witness
	w.contacts.recordContact(probe.Site, probe.InstanceId, w.env.Now())
	if index := slices.Index(w.config.Sites, probe.Site); index >= 0 {
		p.contactTimes[index] = w.env.Now()
	}
	if w.store.getWriteStall() >= timing.WitnessSilenceTimeout {
		return
	}
	report := &wire.WitnessReport{ProbeTime: probe.SendTime, Session: w.voter.acceptor.GetSession(), Build: w.config.Build, BinaryVersion: uint32(version.Latest)}
	if w.config.GetCertificateExpiry != nil {
		report.CertificateExpiryUnixMs = w.config.GetCertificateExpiry().UnixMilli()
	}
	w.env.Send(from, report)
}

func (p *probeResponder) getSiteSilence() map[string]time.Duration {
	silence := map[string]time.Duration{}
	for index, site := range p.witness.config.Sites {
		silence[site] = p.witness.env.Now() - p.contactTimes[index]
	}
	return silence
}

// Package witness implements the actor that runs in a third location. It holds no rows and is not on the commit path.
//
// Invariants:
//   - It only answers: it starts no exchange, and needs no list of members.
//   - A reply leaves only when the state that it depends on is durable. Only votes go on while writes fail.
//   - It trusts no disk: each process votes only once the sites have enrolled it.
package witness

import (
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Config holds a Witness's settings.
type Config struct {
	// Sites are the names of the sites whose contact times the Stats include.
	Sites []string
	// Build is the version of the binary, for the status.
	Build string
	// GetCertificateExpiry is nil without TLS.
	GetCertificateExpiry func() time.Time
}

// Witness is the actor of the witness process. All methods must run on its loop.
type Witness struct {
	env    actor.Env
	config Config
	// state may be ahead of the disk. Each part changes its own fields, and then marks its section.
	state *wire.WitnessState
	store *store

	probes probeResponder
	voter  voter
	stamps stampKeeper

	contacts contactTable
}

var _ actor.Actor = (*Witness)(nil)

// New restores a witness from stored, which is the data of the last durable Disk.Write, or nil.
func New(env actor.Env, disk Disk, stored []byte, config Config) (*Witness, error) {
	w := &Witness{env: env, config: config, state: &wire.WitnessState{}}
	if err := w.state.UnmarshalVT(stored); err != nil {
		return nil, fmt.Errorf("decode the state of the witness: %w", err)
	}
	w.store = &store{env: env, disk: disk, state: w.state}
	w.probes = newProbeResponder(w)
	w.stamps = newStampKeeper(w)
	w.voter = newVoter(w)
	return w, nil
}

// Receive implements actor.Actor.
func (w *Witness) Receive(from kv.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.ArbiterRequest:
		w.voter.answerRequest(from, message)
	case *wire.WitnessProbe:
		w.probes.answerProbe(from, message)
	case *wire.ObserverRequest:
		w.stamps.answerRequest(from, message)
	}
}

// Tick implements actor.Actor.
func (w *Witness) Tick() { w.stamps.maybeMarkChanged(false) }

// Flush implements actor.Actor.
func (w *Witness) Flush() { w.store.maybeStartWrite() }

// Seal prepares an orderly stop. Once IsSynced holds, the disk proves that it has every vote of
// this process, which lets the primary enroll the next one while the standby is down.
func (w *Witness) Seal() { w.voter.seal() }

// IsSynced reports whether the disk has the whole state.
func (w *Witness) IsSynced() bool { return w.store.syncedChange == w.store.lastChange }

// Stats describes a running witness.
type Stats struct {
	// WriteCount is the number of finished writes, and WriteStall the age of the running one, or of the first that has failed.
	WriteCount uint64
	WriteStall time.Duration
	// SiteSilence has the time since the last probe of each of Config.Sites, or since the start without one.
	SiteSilence map[string]time.Duration
}

// GetStats returns the current statistics.
func (w *Witness) GetStats() Stats {
	return Stats{
		WriteCount: w.store.writeCount, WriteStall: w.store.getWriteStall(),
		SiteSilence: w.probes.getSiteSilence(),
	}
}

package sim

import (
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/witness"
)

// witnessLocation takes the position of a site's name in the settings of the witness's machine.
const witnessLocation = "witness"

// witnessMachine hosts the production witness on the agent's loop of a machine without a node or a log.
// It is not in simulation.machines.
type witnessMachine struct {
	*machine
	// stored is the durable state, or nil on an empty disk.
	stored []byte
	// pastStates has the data of every write.
	pastStates [][]byte
}

func newWitnessConfig() *config.Witness { return &config.Witness{PeerAddress: "witness.invalid:1"} }

func newWitnessMachine(s *simulation) *witnessMachine {
	m := &machine{sim: s, settings: config.Node{ID: kv.WitnessNode, Site: witnessLocation}, logger: s.logger.With("node", witnessLocation)}
	// The disk supplies only the latency of jobs.
	m.disk = &disk{machine: m}
	return &witnessMachine{machine: m}
}

func (m *machine) isWitness() bool { return m.settings.ID == kv.WitnessNode }

// Write implements witness.Disk. A crash before the job loses the write, and one after it only the completion.
func (w *witnessMachine) Write(data []byte) error {
	w.stored, w.pastStates = data, append(w.pastStates, data)
	return nil
}

// start does nothing if the witness is running.
func (w *witnessMachine) start() {
	if w.instance != nil {
		return
	}
	i := w.createInstance(0)
	target, err := witness.New(i.loops[actor.Agent], w, w.stored, witness.Config{})
	if err != nil {
		w.sim.fail("node failure", "the witness cannot start: %v", err)
	}
	i.loops[actor.Gateway].actor, i.loops[actor.Agent].actor = actor.Group{}, target
	i.startTicks()
}

// crash ends the process. The nodes notice at once only if closesConnections.
func (w *witnessMachine) crash(closesConnections bool) {
	if w.instance == nil {
		return
	}
	w.logger.Info("crashing", "closes_connections", closesConnections)
	w.instance = nil
	if closesConnections {
		w.sim.closeConnections(w.machine)
	}
}

// seal begins the orderly stop of the running process.
func (w *witnessMachine) seal() {
	loop := w.instance.loops[actor.Agent]
	loop.Post(loop.actor.(*witness.Witness).Seal)
}

// pause stops the running process, if there is one, until the first call of resume.
func (w *witnessMachine) pause() (resume func()) {
	i := w.instance
	if i == nil {
		return func() {}
	}
	w.logger.Info("pausing")
	i.pauseCount++
	return sync.OnceFunc(func() { i.pauseCount-- })
}

// saveDisk returns a backup for replaceDisk.
func (w *witnessMachine) saveDisk() []byte { return w.stored }

// replaceDisk crashes the witness, and gives it the backup saved, or an empty disk for nil.
func (w *witnessMachine) replaceDisk(saved []byte) {
	w.crash(true)
	w.logger.Info("replacing the disk", "is_empty", saved == nil)
	w.stored, w.hasLostDisk = saved, true
}

// cutLocations loses all messages between two of east, west and witnessLocation, until heal is called.
func (s *simulation) cutLocations(first, second string) (heal func()) {
	return s.network.addRule(&networkRule{lossChance: 1, matches: func(from, to *machine, _ wire.Message) bool {
		link := [2]string{from.settings.Site, to.settings.Site}
		return link == [2]string{first, second} || link == [2]string{second, first}
	}})
}

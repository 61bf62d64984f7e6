package control

import "github.com/jinhai-freight/plimsoll/internal/base/wire"

// maybeRaiseFencedState lifts the state of a rolled-back group above one of its lost history, which a returning node
// has spread. No successor of that state could be committed. The group's fence ends only with a new timeline, so it is the safer of the two.
func (l *leader) maybeRaiseFencedState() {
	known := l.group.machine.State
	isFinal := known.Fence.GetCause() == wire.Fence_SUPERSEDED || known.Fence.GetCause() == wire.Fence_LOST_HISTORY
	if isFinal && l.state.Version > known.Version && l.state.Mode.Timeline == known.Mode.Timeline && !mayGroupAdopt(known, l.state) {
		l.group.propose(&wire.ControlRecord{MinStateVersion: l.state.Version + lostStateVersionGap})
	}
}

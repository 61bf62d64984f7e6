package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const testContinuation = 7

func (c *testCluster) startContinuation() {
	c.updateSite(c.primary, func(state *wire.SiteState) {
		state.Timelines = []*wire.Timeline{{Id: state.Mode.Timeline, Continuations: []*wire.Continuation{{Id: testContinuation}}}}
	})
}

func TestShardIgnoresPrepareOfOtherContinuation(t *testing.T) {
	t.Parallel()
	c := newClusterAtVersion4(t)
	prepare := c.newPrepare(newPut("key", "1"))
	c.startContinuation()
	require.Nil(t, c.requestVote(prepare))
	prepare.Continuation = testContinuation + 1
	require.Nil(t, c.requestVote(prepare))
	prepare.Continuation = testContinuation
	c.requireVote(c.requestVote(prepare), committed, noFailure)
}

func TestWaitingPrepareAbortsAfterContinuation(t *testing.T) {
	t.Parallel()
	c := newClusterAtVersion4(t)
	prepare := c.newPrepare(newPut("key", "1"))
	c.isSequencerDown = true
	c.restartAll(c.primary)
	require.Nil(t, c.requestVote(prepare))
	c.startContinuation()
	c.isSequencerDown = false
	c.advance(time.Second)
	c.requireVote(take[*wire.Vote](c), aborted, wire.Failure_FAILURE_WRONG_MODE)
}

package shardstate

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestLostQueueNeitherReusesSequencesNorModifiesResults(t *testing.T) {
	var queue lostQueue
	queue.saveLost(&wire.ChangeBatch{}, loss{})
	earlier := queue.LostBatches()
	queue.discardLost(1)
	queue.saveLost(&wire.ChangeBatch{}, loss{})
	if current := queue.LostBatches(); len(current) != 1 || current[0].Sequence != 2 || earlier[0].GetSequence() != 1 {
		t.Fatalf("the batches were %v and are %v, expected the sequences 1 and 2", earlier, current)
	}
}

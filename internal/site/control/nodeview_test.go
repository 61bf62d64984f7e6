package control

import (
	"errors"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
)

// newTestView returns the view of a node of a primary on timeline 1.
func newTestView() (*nodeView, *actortest.Env) {
	env := actortest.NewEnv(1)
	state := &wire.SiteState{Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY, Timeline: 1}}
	return &nodeView{env: env, state: state, progress: &wire.SiteProgress{Timeline: 1}, detector: &detector.Detector{}}, env
}

func TestNodeViewRaisesProgressOnlyWithinItsTimeline(t *testing.T) {
	view, env := newTestView()
	for _, update := range []*wire.SiteProgress{{Timeline: 1, Watermark: 20, Cut: 5}, {Timeline: 1, Watermark: 10, Cut: 8}, {Timeline: 1}, {Timeline: 2, Cut: 99}} {
		view.adoptProgress(update, true)
	}
	if view.progress.Watermark != 20 || view.progress.Cut != 8 || len(env.Sent) != 2 {
		t.Fatalf("the progress is {%v} after %d messages, expected the watermark 20 and the cut 8 after 2", view.progress, len(env.Sent))
	}
}

func TestCallQueueWaitsForLeaderUntilDeadline(t *testing.T) {
	view, env := newTestView()
	var err error
	queue := callQueue{view, []*pendingCall{{deadline: env.Clock + time.Second, done: func(_ *pb.Procedure, cause error) { err = cause }}}}
	queue.retryCalls(0)
	if queue.retryCalls(2); err != nil || len(env.Sent) != 1 || env.Sent[0].To != 2 {
		t.Fatalf("sent %v with the error %v, expected one call to node 2", env.Sent, err)
	}
	env.Clock += time.Second
	if queue.retryCalls(2); !errors.Is(err, ErrNoControlLeader) || len(queue.pending) > 0 {
		t.Fatalf("the error is %v with %d calls left, expected ErrNoControlLeader and none", err, len(queue.pending))
	}
}

func TestShardMonitorNeedsContactAfterChallenge(t *testing.T) {
	view, _ := newTestView()
	monitor := shardMonitor{nodeView: view, challengedAt: time.Second}
	for heardAt, expected := range map[time.Duration]bool{time.Second: false, 2 * time.Second: true} {
		if view.link.heardAt = heardAt; monitor.hasCommonHistory() != expected {
			t.Errorf("hasCommonHistory is %t after a contact at %v", !expected, heardAt)
		}
	}
}

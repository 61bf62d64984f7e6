package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
)

// drain hands over the node's leaderships while it still serves clients, and
// then finishes the requests that it has accepted.
func (s *server) drain() {
	startTime := time.Now()
	s.logger.Info("draining")
	s.frontend.isDraining.Store(true)
	if err := s.handOverLeaderships(); err != nil {
		s.logger.Warn("stopping with leaderships that no peer took over", "error", err)
	}
	ctx, cancel := context.WithTimeout(s.runtime.Context(), timing.ShutdownRequestTimeout)
	defer cancel()
	if err := s.frontend.shutDown(ctx); err != nil {
		s.logger.Warn("stopping with unfinished requests", "error", err)
	}
	time.Sleep(timing.ShutdownDecisionDelay)
	s.isDrained = s.runtime.Context().Err() == nil
	s.logger.Info("drained", "duration", time.Since(startTime).Round(time.Millisecond))
}

func (s *server) handOverLeaderships() error {
	ctx, cancel := context.WithTimeout(s.runtime.Context(), timing.ShutdownHandoverTimeout)
	defer cancel()
	s.runtime.GetLoop(actor.Agent).Post(s.node.Agent.StartDraining)
	for {
		if drained, err := queryAgent(ctx, s, (*control.Agent).IsDrained); drained || err != nil {
			return err
		}
		time.Sleep(timing.TickInterval)
	}
}

func (s *server) cleanUp() error {
	result := make(chan error, 1)
	go func() {
		var errs []error
		for _, cleanup := range slices.Backward(s.cleanups) {
			errs = append(errs, cleanup())
		}
		result <- errors.Join(errs...)
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(timing.ShutdownCleanupTimeout):
		return fmt.Errorf("the data directory did not close within %s", timing.ShutdownCleanupTimeout)
	}
}

package floor

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/config"
)

// meanProbeInterval is random around this value, so that probes keep no phase to the nodes' periodic work.
const meanProbeInterval = 5 * time.Millisecond

// Measure probes the responders of nodes for duration, and returns the latencies of the probes that were answered.
// It skips the machines that are down. tlsConfig is nil without TLS.
func Measure(ctx context.Context, deployment *config.Config, nodes []config.Node, firstPort int, tlsConfig *tls.Config, duration time.Duration) ([]time.Duration, error) {
	var mutex sync.Mutex
	var latencies []time.Duration
	var lastErr error
	record := func(err error, latency ...time.Duration) {
		mutex.Lock()
		defer mutex.Unlock()
		if lastErr = cmp.Or(err, lastErr); err == nil {
			latencies = append(latencies, latency...)
		}
	}
	var connections, dials, probes sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var links []*link
	for _, node := range nodes {
		leader := &link{address: replacePort(node.ClientAddress, deployment, node, firstPort), tlsConfig: tlsConfig}
		links = append(links, leader)
		dials.Go(func() {
			record(leader.connect(ctx))
			connections.Go(func() { leader.keepConnected(ctx) })
		})
	}
	dials.Wait()
	for end := time.Now().Add(duration); time.Now().Before(end) && ctx.Err() == nil; time.Sleep(rand.N(2 * meanProbeInterval)) {
		leaders := listConnected(links)
		if len(leaders) == 0 {
			break
		}
		probes.Go(func() {
			latency, err := runProbe(leaders[rand.IntN(len(leaders))])
			record(err, latency)
		})
	}
	if probes.Wait(); len(latencies) == 0 {
		return nil, fmt.Errorf("no probe was answered; run `plimsoll floor serve` on the site's machines: %w", cmp.Or(lastErr, ctx.Err(), context.DeadlineExceeded))
	}
	return latencies, nil
}

func runProbe(leader *link) (time.Duration, error) {
	start := time.Now()
	err := leader.call(Request{IsForLeader: true})
	if err == nil {
		err = leader.call(Request{IsForLeader: true, IsCommit: true})
	}
	return time.Since(start), err
}

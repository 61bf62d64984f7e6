package acceptance

import (
	"context"
	"net/http"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

// observeStandbySilence holds a fault that has just silenced the standby until past the lag limit.
// Reads must continue at first, and only those of an open snapshot afterwards. With a witness, all must continue.
func (r *run) observeStandbySilence() {
	if r.hasWitness {
		r.observeStandbyOutage()
		return
	}
	// A grant that was already on the link renews the lease from its request, which precedes the fault.
	start := r.getTime()
	snapshot, err := r.database.OpenSnapshot(r.t.Context(), client.SnapshotOptions{Unconfirmed: true})
	r.requireNoError(err)
	defer snapshot.Close()
	r.probe("silencing the standby")
	time.Sleep(start + r.history.LagLimit + 500*time.Millisecond - r.getTime())

	readStart := r.getTime()
	_, err = snapshot.Get(r.t.Context(), []byte(hotPrefix))
	r.requireNoError(err)
	r.history.Probes = append(r.history.Probes, history.Probe{Interval: history.Interval{Start: readStart, End: r.getTime()}, Cause: "the end of the read lease"})
	r.requireNoReads(r.listNodes(r.primary))
	silence := history.Interval{Start: start, End: r.getTime()}
	r.history.StandbyOutages, r.history.StandbySilences = append(r.history.StandbyOutages, silence), append(r.history.StandbySilences, silence)
}

// requireNoReads asks each node over HTTP, because a Client would move to a new primary.
func (r *run) requireNoReads(nodes []kv.NodeID) {
	for _, node := range nodes {
		httpClient, baseURL, err := r.cluster.NewHTTPClient(node)
		r.requireNoError(err)
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Second)
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/v1/keys/absent", nil)
		r.requireNoError(err)
		if response, err := httpClient.Do(request); err == nil {
			if _ = response.Body.Close(); response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNotFound {
				r.t.Errorf("P4: node %d answered a read without a read lease, with the status %s", node, response.Status)
			}
		}
		cancel()
	}
}

package gateway

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A gateway measures the lag from a cut that advances after its start, which takes the link. Until then it uses a peer's measurement.

// clockRateMarginPercent covers two monotonic clocks whose rates are within 1% of each other.
const clockRateMarginPercent = 2

// lagQueries is the state of the queries of one timeline.
type lagQueries struct {
	// nonce is zero before the first query.
	nonce     uint64
	sentCount int
}

// maybeQueryLag asks one peer on each call.
func (a *admissionControl) maybeQueryLag() {
	if a.lag.isMeasured || !a.lag.isEnforced || len(a.lag.samples) == 0 || !a.site.GetMode().GetRole().IsPrimary() || !a.site.Allows(version.V5) {
		return
	}
	if a.queries.nonce == 0 {
		a.queries.nonce = a.env.Random() | 1
	}
	nodes := a.site.ListLocalNodes()
	a.queries.sentCount++
	if peer := nodes[a.queries.sentCount%len(nodes)]; peer != a.config.NodeID {
		a.env.Send(peer, &wire.LagQuery{Timeline: a.site.Mode.Timeline, Nonce: a.queries.nonce, SendTimeNs: int64(a.env.Now())})
	}
}

func (a *admissionControl) answerLagQuery(from kv.NodeID, query *wire.LagQuery) {
	if a.lag.isEnforced && a.isLagAdmissible() && query.Timeline == a.site.GetMode().GetTimeline() {
		a.env.Send(from, &wire.LagReport{Query: query, LagNs: int64(a.lag.getAge(0, a.env.Now()))})
	}
}

// receiveLagReport dates the lag from the sending of the query, so a delay only overstates it.
func (a *admissionControl) receiveLagReport(report *wire.LagReport) {
	if !a.lag.isMeasured && a.queries.nonce != 0 && report.Query.GetNonce() == a.queries.nonce {
		lag := time.Duration(report.LagNs)
		a.lag.measureFrom(time.Duration(report.Query.SendTimeNs) - lag - lag*clockRateMarginPercent/100)
	}
}

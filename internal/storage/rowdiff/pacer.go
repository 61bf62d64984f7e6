package rowdiff

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	maxWindowBytes = 32 << 20
	// windowGain is the share of the distance to the target delay that one round trip corrects.
	windowGain = 0.4
	// maxDecrease is the share of the window that one round trip can remove.
	maxDecrease = 0.5
	// rateBurstTime is the unused time that a rate limit saves up. It covers the time between ticks.
	rateBurstTime = 300 * time.Millisecond
)

// pathProfile describes a kind of network path. Sizes are of uncompressed responses.
type pathProfile struct {
	// targetDelay is the queueing delay that transfers may add.
	targetDelay                                      time.Duration
	initialWindowBytes, minWindowBytes, minPartBytes int
}

var (
	sameSiteProfile  = pathProfile{targetDelay: timing.SameSiteDiffDelay, initialWindowBytes: 2 << 20, minWindowBytes: 2 << 20, minPartBytes: 512 << 10}
	crossSiteProfile = pathProfile{targetDelay: timing.CrossSiteDiffDelay, initialWindowBytes: 64 << 10, minWindowBytes: 2 << 10, minPartBytes: 8 << 10}
)

// Pacers holds one actor's Pacer for each kind of path. The zero value is ready for use.
type Pacers struct{ sameSite, crossSite Pacer }

// GetSameSite returns the Pacer of the transfers within the site.
func (p *Pacers) GetSameSite() *Pacer {
	p.sameSite.profile = sameSiteProfile
	return &p.sameSite
}

// GetCrossSite returns the Pacer of the transfers from the other site.
func (p *Pacers) GetCrossSite() *Pacer {
	p.crossSite.profile = crossSiteProfile
	return &p.crossSite
}

// Pacer gives the transfers that share it the spare bandwidth of their path. Like LEDBAT (RFC 6817), it
// bounds the requested bytes by a window that keeps the queueing delay at a target. See journal/refill-pacing.md.
type Pacer struct {
	profile pathProfile
	// flows are in the order in which they have last asked to send.
	flows []*flow

	windowBytes   float64
	isInSlowStart bool
	// baseLatency is the lowest latency since the first of flows started, or zero.
	baseLatency time.Duration

	bytesPerSecond uint64
	isYielding     bool
	nextRequest    time.Duration
}

// flow is one transfer's share of a Pacer.
type flow struct {
	// byteCount is the size of the exchange that is waiting or in flight, or zero.
	byteCount int
	// send is nil unless the exchange is waiting.
	send func()
	// windowBytes is the window under which the last exchange was sent.
	windowBytes float64
}

// SetLimits bounds the rate of the compressed responses, unless bytesPerSecond is
// zero. With isYielding, the window shrinks in favor of traffic that is delayed.
func (p *Pacer) SetLimits(bytesPerSecond uint64, isYielding bool) {
	p.bytesPerSecond, p.isYielding = bytesPerSecond, isYielding
}

func (p *Pacer) addFlow(f *flow) {
	if len(p.flows) == 0 {
		p.windowBytes, p.isInSlowStart, p.baseLatency = float64(p.profile.initialWindowBytes), true, 0
	}
	p.flows = append(p.flows, f)
}

func (p *Pacer) removeFlow(f *flow) {
	p.flows = slices.DeleteFunc(p.flows, func(other *flow) bool { return other == f })
}

// getPartBytes returns the size of the response that a flow should ask for.
func (p *Pacer) getPartBytes() int {
	return max(int(p.windowBytes)/len(p.flows), p.profile.minPartBytes)
}

// enqueue calls send as soon as the window and the rate allow an exchange of byteCount bytes.
func (p *Pacer) enqueue(f *flow, byteCount int, send func(), now time.Duration) {
	p.removeFlow(f)
	p.flows, f.byteCount, f.send = append(p.flows, f), byteCount, send
	p.sendWaiting(now)
}

func (p *Pacer) sendWaiting(now time.Duration) {
	freeBytes := int(p.windowBytes)
	for _, f := range p.flows {
		if f.send == nil {
			freeBytes -= f.byteCount
		}
	}
	for _, f := range p.flows {
		if send := f.send; send != nil && freeBytes > 0 && now >= p.nextRequest {
			f.send, f.windowBytes, freeBytes = nil, p.windowBytes, freeBytes-f.byteCount
			send()
		}
	}
}

// completeExchange records a response of compressedBytes that has spent latency in the network.
func (p *Pacer) completeExchange(f *flow, compressedBytes int, latency, now time.Duration) {
	f.byteCount = 0
	if p.bytesPerSecond > 0 {
		p.nextRequest = max(p.nextRequest, now-rateBurstTime) + time.Duration(compressedBytes)*time.Second/time.Duration(p.bytesPerSecond)
	}
	// A window below the smallest part allows one part in several round trips.
	if idleShare := float64(p.profile.minPartBytes)/p.windowBytes - 1; idleShare > 0 {
		p.nextRequest = max(p.nextRequest, now+min(time.Duration(idleShare*float64(latency)), timing.DiffStallTimeout/10))
	}
	p.sendWaiting(now)
}

// adjustWindow reacts to the latency of the last exchange of f, which has used byteCount bytes of the window. Zero means unknown.
func (p *Pacer) adjustWindow(f *flow, byteCount int, latency time.Duration) {
	if latency == 0 {
		return
	}
	if p.baseLatency == 0 || latency < p.baseLatency {
		p.baseLatency = latency
	}
	delay, target := latency-p.baseLatency, p.profile.targetDelay
	// An empty queue means that bandwidth has become free.
	p.isInSlowStart = (p.isInSlowStart || delay < target/8) && delay < target/2 && !p.isYielding
	gain := max(windowGain*float64(target-delay)/float64(p.baseLatency+target), -maxDecrease)
	if p.isYielding {
		gain = -maxDecrease
	} else if p.isInSlowStart {
		gain = 1
	}
	p.windowBytes = max(p.windowBytes+gain*float64(byteCount), min(p.windowBytes, f.windowBytes*(1-maxDecrease)))
	if p.bytesPerSecond > 0 {
		// A larger window would only make the bursts longer.
		p.windowBytes = min(p.windowBytes, float64(p.bytesPerSecond))
	}
	p.windowBytes = min(max(p.windowBytes, float64(p.profile.minWindowBytes)), maxWindowBytes)
}

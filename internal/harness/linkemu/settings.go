package linkemu

import (
	"fmt"
	"math"
	"time"
)

// Limits on Settings.
const (
	MaxDelay       = time.Minute
	MaxLossPercent = 90
)

const (
	// packetBytes is the TCP payload of one Ethernet frame, the unit of loss.
	packetBytes = 1460
	// minRetransmissionTimeout is Linux's lower bound on the TCP retransmission timer.
	minRetransmissionTimeout = 200 * time.Millisecond
)

// Settings describes one direction of a link. The zero value is a perfect link.
type Settings struct {
	// Delay is the one-way latency.
	Delay time.Duration `json:"delay_ns"`
	// Jitter is the upper bound of a uniformly distributed extra delay.
	Jitter time.Duration `json:"jitter_ns"`
	// LossPercent is the probability that a packet has to be sent again.
	LossPercent float64 `json:"loss_percent"`
	// BytesPerSecond caps all connections of the direction together. Zero means no cap.
	BytesPerSecond int64 `json:"bytes_per_second"`
	// IsCut withholds all data, and the closing of connections, without any error.
	IsCut bool `json:"cut"`
}

// Validate returns an error if a value is out of range.
func (s Settings) Validate() error {
	switch {
	case s.Delay < 0 || s.Delay > MaxDelay:
		return fmt.Errorf("link delay %v is outside 0 to %v", s.Delay, MaxDelay)
	case s.Jitter < 0 || s.Jitter > MaxDelay:
		return fmt.Errorf("link jitter %v is outside 0 to %v", s.Jitter, MaxDelay)
	case s.LossPercent < 0 || s.LossPercent > MaxLossPercent || math.IsNaN(s.LossPercent):
		return fmt.Errorf("link loss %v%% is outside 0 to %d%%; cut the link to lose everything", s.LossPercent, MaxLossPercent)
	case s.BytesPerSecond < 0:
		return fmt.Errorf("link bandwidth %d B/s is negative", s.BytesPerSecond)
	}
	return nil
}

// sampleTransitTime returns how long byteCount bytes take to arrive. random returns values in [0, 1).
func (s Settings) sampleTransitTime(byteCount int, roundTrip time.Duration, random func() float64) time.Duration {
	transit := s.Delay + time.Duration(random()*float64(s.Jitter))
	if s.LossPercent == 0 {
		return transit
	}
	// All packets have arrived after k transmissions with probability
	// (1 - loss^k)^packetCount. The first retransmission follows duplicate
	// acknowledgments, one round trip later; further ones wait for the timer.
	loss, packetCount, quantile := s.LossPercent/100, math.Ceil(float64(byteCount)/packetBytes), random()
	stall := roundTrip
	for stillLost := loss; math.Pow(1-stillLost, packetCount) < quantile; stillLost *= loss {
		transit += stall
		stall = roundTrip + minRetransmissionTimeout
	}
	return transit
}

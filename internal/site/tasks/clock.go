package tasks

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/retention"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxThinnedSampleCount bounds one step of thinning.
const maxThinnedSampleCount = 1000

// clockTask runs a round of calls in each timing.ClockSampleInterval, while a policy needs the ages of rows. It reads the
// catalog and the last clock sample, adds a sample if this node leads their shard, and finds the policies' horizons.
type clockTask struct {
	*Runner
	isRunning bool
	nextRound time.Duration

	// These are from one read. catalogVersion is the version of the catalog's rows.
	catalog        *catalog.Catalog
	catalogVersion uint64
	isRestoring    bool

	// last is the newest sample that this node has read, and proposed the newest that it has taken.
	last, proposed observedSample
	horizons       []*horizon
}

// observedSample is a sample with a monotonic time at which it had been taken.
type observedSample struct {
	sample *wire.ClockSample
	value  []byte
	time   time.Duration
	// isOwn means that this process has taken the sample at that time.
	isOwn bool
}

// horizon is the highest version that is known to be at least period old, or zero.
type horizon struct {
	period time.Duration
	// usesUptime selects wire.ClockSample.Uptime in place of Age.
	usesUptime bool
	timestamp  uint64
	// nextSearchAge is on the clock of wire.ClockSample.Age. It is zero before the first search.
	nextSearchAge time.Duration
}

func (c *clockTask) advance() {
	if c.isRunning || c.env.Now() < c.nextRound {
		return
	}
	// The gateway's catalog is nil during an election.
	if !c.gateway.GetCatalog().NeedsAges() && !c.catalog.NeedsAges() || !c.gateway.IsServingPrimary() {
		return
	}
	c.isRunning, c.nextRound = true, c.env.Now()+timing.ClockSampleInterval
	request := &pb.GetRequest{Keys: [][]byte{kv.CatalogKey(0), []byte(kv.RestoreJobKey)}, ReadPoint: c.newReadPoint()}
	c.read(&pb.Request{Get: request}, func(response *pb.Response) {
		c.setCatalog(response.Get.Values[0])
		c.isRestoring = response.Get.Values[1].Found
		if c.isRunning = c.catalog.NeedsAges(); c.isRunning {
			c.readLastSample()
		}
	})
}

// read ends the round if request fails.
func (c *clockTask) read(request *pb.Request, done func(*pb.Response)) {
	c.call(request, func(response *pb.Response) {
		if response.Error != nil {
			c.isRunning, c.nextRound = false, c.env.Now()+timing.TaskRetryDelay
			return
		}
		done(response)
	})
}

func (c *clockTask) setCatalog(row *pb.Value) {
	if row.Version == c.catalogVersion {
		return
	}
	c.catalog, c.catalogVersion = decodeCatalog(row), row.Version
	c.Stats.UnconfirmedNanoseconds.Store(0)
	previous := c.horizons
	c.horizons = nil
	addHorizon := func(periodMs uint64, usesUptime bool) {
		period := catalog.ConvertMilliseconds(periodMs)
		if period != 0 && findHorizon(c.horizons, period, usesUptime) == nil {
			c.horizons = append(c.horizons, &horizon{period: period, usesUptime: usesUptime, timestamp: findHorizon(previous, period, usesUptime).getTimestamp()})
		}
	}
	for _, policy := range c.catalog.ListPolicies() {
		if addHorizon(policy.ImmutableMs, true); policy.TtlField == "" {
			addHorizon(policy.TtlMs, false)
		}
	}
}

func findHorizon(horizons []*horizon, period time.Duration, usesUptime bool) *horizon {
	if index := slices.IndexFunc(horizons, func(h *horizon) bool { return h.period == period && h.usesUptime == usesUptime }); index >= 0 {
		return horizons[index]
	}
	return nil
}

func (h *horizon) getTimestamp() uint64 {
	if h == nil {
		return 0
	}
	return h.timestamp
}

// getReading returns the present time. Its Last is nil until a sample has been read.
func (c *clockTask) getReading() retention.Reading {
	reading := retention.Reading{Last: c.last.sample, IsContinuous: c.last.isOwn, SiteTime: c.gateway.GetSiteTime()}
	reading.ExtrapolatedTime = c.primaryClock.Extrapolate(c.env.Now())
	if reading.Last != nil {
		reading.Elapsed = c.env.Now() - c.last.time
	}
	return reading
}

func (c *clockTask) readLastSample() {
	request := retention.NewSampleRequest(retention.MaxAge, c.newReadPoint())
	c.read(&pb.Request{Scan: request}, func(response *pb.Response) {
		switch rows := response.Scan.Rows; {
		case len(rows) == 0:
			c.last = observedSample{}
		case bytes.Equal(rows[0].Value, c.proposed.value):
			c.last = c.proposed
		case !bytes.Equal(rows[0].Value, c.last.value):
			c.last = observedSample{sample: decodeSample(rows[0]), value: rows[0].Value, time: c.env.Now()}
		}
		c.primaryClock.Observe(c.last.sample.GetMaxSiteTime(), c.last.time)
		reading := c.getReading()
		c.reportUnconfirmedTime(reading)
		isSampler := c.gateway.IsLocalLeader(kv.ShardOfKey([]byte(kv.ClockKeyPrefix), len(c.site.Shards))) && c.gateway.HasArchiveSpace()
		if !isSampler || reading.Last != nil && reading.Elapsed < timing.ClockSampleInterval/2 {
			c.searchHorizons(0)
			return
		}
		c.addSample(reading, response.Scan.ReadPoint)
	})
}

func decodeSample(row *pb.Row) *wire.ClockSample {
	sample := &wire.ClockSample{}
	if err := sample.UnmarshalVT(row.Value); err != nil {
		panic(fmt.Sprintf("decode the clock sample %q: %v", row.Key, err))
	}
	return sample
}

func (c *clockTask) reportUnconfirmedTime(reading retention.Reading) {
	if reading.Last == nil || !c.catalog.NeedsTrustedTime() {
		return
	}
	unconfirmed := reading.GetUnconfirmedTime()
	if previous := c.Stats.UnconfirmedNanoseconds.Swap(int64(unconfirmed)); unconfirmed >= timing.MaxUnconfirmedTime && time.Duration(previous) < timing.MaxUnconfirmedTime {
		c.env.Logger().Warn("expiry by JSON times ignores a jump of the site's clocks; if they are right, run `plimsoll policy confirm-clock`", "jump", unconfirmed.Round(time.Second))
	}
}

// addSample commits the successor of reading.Last, which is the last sample at readPoint. The next round reads the outcome.
func (c *clockTask) addSample(reading retention.Reading, readPoint *pb.ReadPoint) {
	sample, sampleTime := reading.NewSample(kv.Timestamp(readPoint.Timestamp), c.catalog.Stored.ConfirmedTime), c.env.Now()
	commit := c.newCommit(readPoint)
	commit.ReadRanges = []*pb.KeyRange{{Start: retention.GetSampleKey(time.Duration(reading.Last.GetAge())), End: retention.GetSampleKey(retention.MaxAge)}}
	c.thinSamples(sample, commit, func() {
		c.proposed = observedSample{sample: sample, value: wire.Marshal(sample), time: sampleTime, isOwn: true}
		commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: retention.GetSampleKey(time.Duration(sample.Age)), Value: c.proposed.value})
		c.call(&pb.Request{Commit: commit}, func(*pb.Response) { c.searchHorizons(0) })
	})
}

// thinSamples adds to commit the deletion of some samples that are old at next, and advances next.ThinnedAge. It then calls done.
func (c *clockTask) thinSamples(next *wire.ClockSample, commit *pb.CommitRequest, done func()) {
	start, end := time.Duration(next.ThinnedAge), (time.Duration(next.Age) - timing.DenseSampleAge).Truncate(timing.SparseSampleInterval)
	if end <= start {
		done()
		return
	}
	request := &pb.ScanRequest{
		Range: &pb.KeyRange{Start: retention.GetSampleKey(start), End: retention.GetSampleKey(end)}, Limit: maxThinnedSampleCount, ReadPoint: commit.ReadPoint,
	}
	c.read(&pb.Request{Scan: request}, func(response *pb.Response) {
		rows := response.Scan.Rows
		getInterval := func(row *pb.Row) time.Duration {
			return time.Duration(decodeSample(row).Age).Truncate(timing.SparseSampleInterval)
		}
		// The last sample of each interval stays, so that the rows before an outage do not count from its end.
		for index := 1; index < len(rows); index++ {
			if getInterval(rows[index-1]) == getInterval(rows[index]) {
				commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: rows[index-1].Key})
			}
		}
		if next.ThinnedAge = int64(end); len(response.Scan.NextKey) > 0 {
			next.ThinnedAge = decodeSample(rows[len(rows)-1]).Age
		}
		done()
	})
}

// searchHorizons updates the horizons from index on that are due, and ends the round.
func (c *clockTask) searchHorizons(index int) {
	for ; index < len(c.horizons) && c.last.sample != nil; index++ {
		if h, age := c.horizons[index], c.getReading().GetAge(); age >= h.nextSearchAge {
			c.searchHorizon(h, c.getReading().GetMaxHorizonAge(h.period), func() {
				h.nextSearchAge = age + min(h.period/64, timing.MaxHorizonInterval)
				c.searchHorizons(index + 1)
			})
			return
		}
	}
	c.isRunning = false
	message := &wire.UptimeHorizons{Timeline: c.site.GetClientTimeline()}
	for _, h := range c.horizons {
		if h.usesUptime {
			message.Horizons = append(message.Horizons, &wire.UptimeHorizons_Horizon{Period: int64(h.period), Timestamp: h.timestamp})
		}
	}
	if len(message.Horizons) > 0 {
		c.env.Send(c.self, message)
	}
}

// hasCurrentHorizons is false after a start, a new period or an outage, until the next round has ended.
func (c *clockTask) hasCurrentHorizons() bool {
	minAge := max(c.getReading().GetAge()-2*timing.ClockSampleInterval, 1)
	return c.last.sample != nil && !slices.ContainsFunc(c.horizons, func(h *horizon) bool { return h.nextSearchAge < minAge })
}

// searchHorizon raises h to the last sample that is old enough, whose age is at most maxAge. It then calls done.
func (c *clockTask) searchHorizon(h *horizon, maxAge time.Duration, done func()) {
	if maxAge < 0 {
		done()
		return
	}
	c.read(&pb.Request{Scan: retention.NewSampleRequest(maxAge, c.newReadPoint())}, func(response *pb.Response) {
		if len(response.Scan.Rows) == 0 {
			done()
			return
		}
		sample := decodeSample(response.Scan.Rows[0])
		// Uptime falls by at most as much as age, so the next search skips no sample that is old enough.
		if missing := h.period - (c.getReading().GetUptime() - time.Duration(sample.Uptime)); h.usesUptime && missing > 0 {
			c.searchHorizon(h, time.Duration(sample.Age)-missing, done)
			return
		}
		h.timestamp = max(h.timestamp, sample.Timestamp)
		done()
	})
}

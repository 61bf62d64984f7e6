package retention_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/retention"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const day = 24 * time.Hour

var origin = time.Date(2027, 1, 10, 0, 0, 0, 0, time.UTC)

func newSiteTime(offset time.Duration, clockCount int) retention.SiteTime {
	instant := origin.Add(offset).UnixNano()
	return retention.SiteTime{Min: instant, Max: instant, ClockCount: clockCount}
}

func TestSampleCountsOnlyProvenTime(t *testing.T) {
	const elapsed = 2 * time.Second
	for name, test := range map[string]struct {
		isContinuous                    bool
		firstClockCount, nextClockCount int
		siteOffset                      time.Duration
		confirmedOffset                 time.Duration
		expectedAge, expectedTime       time.Duration
	}{
		"steady":                       {true, 3, 3, elapsed, 0, elapsed, elapsed},
		"small step":                   {true, 3, 3, elapsed + time.Second/2, 0, elapsed, elapsed + time.Second/2},
		"step of all clocks":           {true, 3, 3, time.Hour, 0, elapsed, elapsed},
		"confirmed step":               {true, 3, 3, time.Hour, time.Hour - elapsed, elapsed, time.Hour},
		"step after a confirmation":    {true, 3, 3, day, time.Hour, elapsed, time.Hour},
		"step back":                    {true, 3, 3, -time.Hour, 0, elapsed, -time.Hour},
		"outage":                       {false, 3, 2, time.Hour, 0, time.Hour, time.Hour},
		"outage of a day":              {false, 3, 3, day, 0, elapsed, elapsed},
		"outage with one clock after":  {false, 3, 1, time.Hour, 0, elapsed, elapsed},
		"outage with one clock before": {false, 1, 3, time.Hour, 0, elapsed, elapsed},
	} {
		first := retention.Reading{SiteTime: newSiteTime(0, test.firstClockCount)}.NewSample(1, 0)
		reading := retention.Reading{Last: first, Elapsed: elapsed, IsContinuous: test.isContinuous, SiteTime: newSiteTime(test.siteOffset, test.nextClockCount)}
		next := reading.NewSample(2, origin.Add(test.confirmedOffset).UnixNano())
		require.Equal(t, elapsed, time.Duration(next.Uptime), name)
		require.Equal(t, test.expectedAge, time.Duration(next.Age), name)
		require.Equal(t, test.expectedTime, time.Unix(0, next.TrustedTime).Sub(origin), name)
	}
}

// One node has waited an hour for the successor of a sample. It is taken by a node that has just started.
func TestNewSampleIsNoHorizon(t *testing.T) {
	last := &wire.ClockSample{Age: int64(day), Uptime: int64(day)}
	waiting := retention.Reading{Last: last, Elapsed: time.Hour}
	successor := retention.Reading{Last: last, Elapsed: time.Second}.NewSample(2, 0)
	require.Less(t, waiting.GetMaxHorizonAge(time.Minute), time.Duration(successor.Age))
	require.Equal(t, day, waiting.GetMaxHorizonAge(time.Minute))
	require.Equal(t, day-time.Hour, waiting.GetMaxHorizonAge(2*time.Hour))
}

func TestObservedClockBoundsAnOutage(t *testing.T) {
	const outage = time.Hour
	for name, test := range map[string]struct {
		observedOffsets         []time.Duration
		clockError, expectedAge time.Duration
	}{
		"right clocks":            {[]time.Duration{-time.Second, 0}, 0, outage},
		"fast clocks":             {[]time.Duration{-time.Second, 0}, 8 * time.Hour, outage},
		"a later old wall time":   {[]time.Duration{-time.Second, 0, -time.Minute}, 8 * time.Hour, outage},
		"only one old wall time":  {[]time.Duration{-time.Minute, -time.Minute}, 0, outage},
		"only two old wall times": {[]time.Duration{-2 * time.Minute, -time.Minute}, 0, outage - time.Minute},
	} {
		var clock retention.ObservedClock
		for _, offset := range test.observedOffsets {
			clock.Observe(origin.Add(offset).UnixNano(), time.Second)
		}
		reading := retention.Reading{
			Last:     retention.Reading{SiteTime: newSiteTime(0, 3)}.NewSample(1, 0),
			SiteTime: newSiteTime(outage+test.clockError, 3), ExtrapolatedTime: clock.Extrapolate(time.Second + outage),
		}
		require.Equal(t, test.expectedAge, time.Duration(reading.NewSample(2, 0).Age), name)
	}
}

// One of the clocks is wrong by any amount at any time, and sometimes it is the only one.
func TestOneWrongClockAdvancesNoReading(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now, last := time.Duration(0), retention.Reading{SiteTime: newSiteTime(0, 3)}.NewSample(1, 0)
		for index := range 20 {
			passed := time.Duration(rapid.Int64Range(1, int64(2*day)).Draw(t, "passed"))
			now += passed
			reading := retention.Reading{Last: last, Elapsed: passed, IsContinuous: rapid.Bool().Draw(t, "isContinuous")}
			if !reading.IsContinuous {
				reading.Elapsed = time.Duration(rapid.Int64Range(1, int64(passed)).Draw(t, "elapsed"))
			}
			wrong := rapid.SampledFrom([]time.Duration{-day, -time.Hour, time.Minute, time.Hour, day, 400 * day}).Draw(t, "error")
			reading.SiteTime = newSiteTime(now, rapid.IntRange(1, 3).Draw(t, "clockCount"))
			switch siteTime := &reading.SiteTime; siteTime.ClockCount {
			case 1:
				*siteTime = newSiteTime(now+wrong, 1)
			case 2:
				siteTime.Min, siteTime.Max = siteTime.Min+int64(min(wrong, 0)), siteTime.Max+int64(max(wrong, 0))
			}
			next := reading.NewSample(kv.Timestamp(index+2), 0)
			require.LessOrEqual(t, time.Duration(next.Uptime-last.Uptime), passed)
			require.LessOrEqual(t, time.Duration(next.Age-last.Age), passed)
			require.LessOrEqual(t, max(next.TrustedTime, reading.GetTrustedTime()), origin.Add(now).UnixNano())
			last = next
		}
	})
}

func TestParseTimeReturnsTheLatestMeaning(t *testing.T) {
	for field, expected := range map[string]string{
		`"2027-01-10T08:00:00Z"`:          "2027-01-10T08:00:00Z",
		`"2027-01-10t08:00:00.25z"`:       "2027-01-10T08:00:00.25Z",
		`"2027-01-10T08:00:00+08:00"`:     "2027-01-10T00:00:00Z",
		`"2027-01-10T08:00:00\u002B0800"`: "2027-01-10T00:00:00Z",
		`"2027-01-10 08:00:00.5+08"`:      "2027-01-10T00:00:00.5Z",
		`"2027-01-10T08:00:00"`:           "2027-01-10T20:00:00Z",
		`"2027-01-10"`:                    "2027-01-11T12:00:00Z",
		`1799539200`:                      "2027-01-10T00:00:00Z",
		`1799539199.25`:                   "2027-01-10T00:00:00Z",
		`1799539200000`:                   "",
		`"0001-01-01T00:00:00Z"`:          "",
		`"1970-01-01T00:00:00Z"`:          "",
		`"10/01/2027"`:                    "",
		`"1799539200"`:                    "",
		`20270110`:                        "",
		`0`:                               "",
		`-1`:                              "",
		`1e999`:                           "",
		`null`:                            "",
		``:                                "",
	} {
		actual := ""
		if instant, isTime := retention.ParseTime([]byte(field)); isTime {
			actual = instant.UTC().Format(time.RFC3339Nano)
		}
		require.Equal(t, expected, actual, field)
	}
}

func TestFilterNeedsEveryBoundAndTheTime(t *testing.T) {
	filter, err := retention.NewFilter(&wire.ExpiryFilter{
		Bounds: []*wire.ExpiryFilter_VersionBound{{Prefix: []byte("a"), MaxVersion: 20}, {Prefix: []byte("a/kept/"), MaxVersion: 10}},
		Field:  "at", MaxTime: origin.UnixNano(),
	})
	require.NoError(t, err)
	isDue := func(key, value string, version kv.Timestamp) bool {
		return filter.IsDue(kv.Row{Key: []byte(key), Value: []byte(value), Version: version})
	}
	const due = `{"at":"2027-01-10T00:00:00Z"}`
	require.True(t, isDue("a/1", due, 20))
	require.False(t, isDue("a/1", due, 21))
	require.True(t, isDue("a/kept/1", due, 10))
	require.False(t, isDue("a/kept/1", due, 11))
	require.False(t, isDue("a/1", `{"at":"2027-01-10T00:00:01Z"}`, 1))
	require.False(t, isDue("a/1", `{}`, 1))
}

func BenchmarkFilterOfJSONTime(b *testing.B) {
	filter, err := retention.NewFilter(&wire.ExpiryFilter{Field: "at", MaxTime: origin.UnixNano()})
	require.NoError(b, err)
	for name, year := range map[string]string{"due": "2026", "kept": "2028"} {
		row := kv.Row{Value: []byte(`{"shipment":"JH0012345678","status":"in_transit","port":"CNSHA","vessel":"Jinhai Star","sequence":17,"at":"` + year + `-01-10T00:00:00Z"}`)}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if filter.IsDue(row) != (name == "due") {
					b.Fatal("the filter is wrong")
				}
			}
		})
	}
}

package metrics

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/site/tasks"
)

func (s scrape) collectTasks(stats *tasks.Stats) {
	s.addCounter("expired_rows_total", "Rows that this node has deleted for their TTL.", float64(stats.ExpiredRowCount.Load()))
	s.addGauge("expiry_delay_seconds", "How long the oldest unfinished expiry pass of this node has been due.", time.Duration(stats.ExpiryDelayNanoseconds.Load()).Seconds())
	s.addGauge("unconfirmed_clock_seconds", "The jump of the site's clocks that expiry by JSON times ignores.", time.Duration(stats.UnconfirmedNanoseconds.Load()).Seconds())
}

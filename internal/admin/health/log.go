package health

import (
	"log/slog"
	"slices"
	"time"
)

const (
	// logDelay keeps elections and restarts out of the log.
	logDelay          = 2 * time.Second
	logRepeatInterval = time.Minute
)

// Log writes a line when a finding has lasted for logDelay, once a minute after that, and when it ends.
type Log struct {
	logger *slog.Logger
	active map[Kind]*loggedFinding
}

type loggedFinding struct {
	startTime, nextLineTime time.Time
	isLogged                bool
}

// NewLog returns a Log that writes to logger.
func NewLog(logger *slog.Logger) *Log { return &Log{logger: logger, active: map[Kind]*loggedFinding{}} }

// Record takes the current findings of one site.
func (l *Log) Record(now time.Time, findings []Finding) {
	for _, finding := range findings {
		if l.active[finding.Kind] == nil {
			l.active[finding.Kind] = &loggedFinding{startTime: now, nextLineTime: now.Add(logDelay)}
		}
		if entry := l.active[finding.Kind]; !now.Before(entry.nextLineTime) {
			entry.nextLineTime, entry.isLogged = now.Add(logRepeatInterval), true
			l.logger.Warn(finding.Message, "finding", finding.Name, "severity", finding.Severity,
				"duration", now.Sub(entry.startTime).Round(time.Second), "next_step", finding.NextStep)
		}
	}
	for kind, entry := range l.active {
		if slices.ContainsFunc(findings, func(finding Finding) bool { return finding.Kind == kind }) {
			continue
		}
		if delete(l.active, kind); entry.isLogged {
			l.logger.Info("a finding has ended", "finding", kind.Name, "duration", now.Sub(entry.startTime).Round(time.Second))
		}
	}
}

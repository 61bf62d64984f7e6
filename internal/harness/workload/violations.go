package workload

import (
	"errors"
	"fmt"
	"sync"
)

// ErrViolation reports an answer of the store that no correct execution gives.
var ErrViolation = errors.New("violation")

// violationKind classifies a wrong answer. It starts the description.
type violationKind string

const (
	lostWrite          violationKind = "lost write"
	partialTransaction violationKind = "partial transaction"
	doubleApplication  violationKind = "double application"
	unexpectedCommit   violationKind = "unexpected commit"
	phantomValue       violationKind = "phantom value"
	wrongBalance       violationKind = "wrong balance"
	failedAudit        violationKind = "failed audit"
	divergedStandby    violationKind = "diverged standby"
)

// maxDescriptionsPerKind keeps a frequent kind from hiding the others.
const maxDescriptionsPerKind = 5

// violationLog counts violations and keeps the first descriptions of each kind.
type violationLog struct {
	mutex        sync.Mutex
	count        int
	countByKind  map[violationKind]int
	descriptions []string
}

// add records a violation.
func (log *violationLog) add(kind violationKind, format string, arguments ...any) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.countByKind == nil {
		log.countByKind = make(map[violationKind]int)
	}
	log.count++
	if log.countByKind[kind]++; log.countByKind[kind] <= maxDescriptionsPerKind {
		log.descriptions = append(log.descriptions, string(kind)+": "+fmt.Sprintf(format, arguments...))
	}
}

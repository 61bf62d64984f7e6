package workload

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/client"
)

// scannedEventCount is the row limit of a scan in freight-scan.
const scannedEventCount = 10

// scanEvents reads the first events of the target shipment, checks their values and returns their count.
func (e *Execution) scanEvents(txn *client.Txn) (count int, _ error) {
	key := e.workload.keys.appendKey(nil, rowID{table: eventTable, id: e.target.id})
	events := client.PrefixRange(key[:len(key)-idDigits])
	events.Limit = scannedEventCount
	checker := valueChecker{workload: e.workload}
	for row, err := range txn.Scan(events) {
		if err != nil {
			return 0, err
		}
		id, _ := e.workload.keys.parseKey(row.Key) // The value of any other key fails the check.
		if _, isValid := checker.checkValue(id, row.Value); !isValid {
			return 0, fmt.Errorf("%w: a scanned value was never written", ErrViolation)
		}
		count++
	}
	return count, nil
}

// checkEventCount requires the scan to have found the event of each rewrite that the same snapshot shows.
func (e *Execution) checkEventCount(count int) error {
	if expected := min(int(e.observed.rewriteCount), scannedEventCount); count < expected {
		e.workload.violations.add(lostWrite, "operation %d scanned %d events of shipment %d, expected at least %d", e.ID, count, e.target.id, expected)
		return fmt.Errorf("%w: a scan has missed a row", ErrViolation)
	}
	return nil
}

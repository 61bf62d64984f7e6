package storage

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// Visit takes the place of Run, and ignores the limits. It passes the rows to visit in ascending order
// until that returns false. A row is valid only during the call. Visit blocks.
func (scan *Scan) Visit(visit func(row kv.Row) bool) error {
	defer scan.snapshot.Close()
	scan.snapshot.delta.sortInBackground()
	return scan.snapshot.visitRows(scan.keyRange, visit)
}

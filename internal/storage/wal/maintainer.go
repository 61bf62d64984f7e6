package wal

import (
	"errors"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

const (
	// maintenanceInterval is how often free space and releases are examined.
	maintenanceInterval = 100 * time.Millisecond
	// maxRecycledSegments is how many dropped segments are kept for reuse. A write to
	// a reused file changes no file system metadata, which makes its fsync cheaper.
	maxRecycledSegments = 4
)

// spaceStatus is the part of Stats that the maintainer samples.
type spaceStatus struct {
	freeBytes, diskBytes uint64
	isLow                bool
	pinningGroups        []kv.ShardID
}

// maintainer is the state of the goroutine that keeps the creation and deletion of
// files off the write path.
type maintainer struct {
	log *FileLog
	// nextSequence is the segment to allocate next.
	nextSequence uint64
	// obsolete holds the segments that were dropped and still have a file, ascending.
	obsolete []segmentInfo
	// manifestFirst is the manifest's first sequence. Only files below it may go.
	manifestFirst uint64
	hasReserve    bool
	// isDiskFull records that the previous pass ran out of space.
	isDiskFull bool
}

func (m *maintainer) run() {
	l := m.log
	defer close(l.maintainerDone)
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-l.writerDone:
			return
		case <-ticker.C:
		case <-l.maintainerSignal:
		}
		if err := m.runPass(); err != nil {
			l.fail(err)
			select {
			case l.allocationErrors <- err:
			case <-l.writerDone:
			}
			return
		}
	}
}

// runPass does one round of maintenance. A full disk is not an error.
func (m *maintainer) runPass() error {
	l := m.log
	shortage := m.computeShortage()
	pinningGroups := m.dropSegments(shortage)
	err := m.updateFiles(shortage > 0)
	if m.isDiskFull = fsutil.IsDiskFull(err); m.isDiskFull {
		select {
		case l.allocationErrors <- err:
		default:
		}
		err = nil
	}
	m.publishStatus(pinningGroups)
	return err
}

// computeShortage returns how many bytes to free regardless of the retention
// budget. The margin above MinFreeBytes keeps retention from causing LowSpace.
func (m *maintainer) computeShortage() uint64 {
	l := m.log
	target := 2 * l.options.MinFreeBytes
	if !m.hasReserve {
		target += l.options.ReserveBytes
	}
	shortage := target - min(target, l.directory.sampleUsage().AvailBytes)
	if m.isDiskFull || l.isWriterBlocked.Load() {
		return max(shortage, l.options.SegmentBytes)
	}
	return shortage
}

// dropSegments removes the oldest released segments from the index while the log
// exceeds its budget or shortage bytes remain to be freed. It returns the groups
// that prevent it from dropping enough.
func (m *maintainer) dropSegments(shortage uint64) []kv.ShardID {
	l := m.log
	// The state lock is held throughout, so no batch becomes visible in between.
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	total := sumSizes(l.segments)
	excess := int64(max(total-min(total, l.options.RetentionBytes), shortage-min(shortage, sumSizes(m.obsolete))))
	count := 0
	for ; excess > 0 && count < len(l.segments)-1; count++ {
		excess -= l.segments[count].size
	}
	if count == 0 {
		return nil
	}
	l.queueMutex.Lock()
	released, failure := l.queue.GetReleasedIndexes(), l.failure
	l.queueMutex.Unlock()
	if failure != nil {
		// A rejected batch may have changed the released indexes.
		return nil
	}

	firstSequence, pinningGroups := l.index.findFirstNeeded(released, l.segments[count].sequence)
	if count = int(firstSequence - l.segments[0].sequence); count > 0 {
		m.obsolete = append(m.obsolete, l.segments[:count]...)
		l.segments = slices.Delete(l.segments, 0, count)
		l.index.dropSegments(firstSequence, l.table)
	}
	return pinningGroups
}

func sumSizes(segments []segmentInfo) uint64 {
	var total uint64
	for _, segment := range segments {
		total += uint64(segment.size)
	}
	return total
}

// updateFiles brings the files in line with the index.
func (m *maintainer) updateFiles(isSpaceShort bool) error {
	l := m.log
	if m.hasReserve && (m.isDiskFull || l.isWriterBlocked.Load()) && len(m.obsolete) == 0 {
		l.options.Logger.Warn("disk is full; releasing the write-ahead log's reserve", "bytes", l.options.ReserveBytes)
		if err := m.removeReserve(); err != nil {
			return err
		}
	}
	if first := l.getFirstSequence(); first != m.manifestFirst {
		if err := l.updateManifest(); err != nil {
			if fsutil.IsDiskFull(err) {
				// Only a copy-on-write file system gets here, and no segment can go before this succeeds.
				return errors.Join(err, m.removeReserve())
			}
			return err
		}
		m.manifestFirst = first
	}
	if err := m.removeObsolete(isSpaceShort); err != nil {
		return err
	}
	return m.createReserve()
}

// removeObsolete deletes the files that are not kept for reuse. It prepares the
// spare segment between deletions, because they can be slow.
func (m *maintainer) removeObsolete(isSpaceShort bool) error {
	keptCount := maxRecycledSegments
	if isSpaceShort {
		keptCount = 0
	}
	for {
		err := m.prepareSpare()
		if len(m.obsolete) <= keptCount || (err != nil && !fsutil.IsDiskFull(err)) {
			return err
		}
		if err := m.log.directory.remove(formatSegmentName(m.obsolete[0].sequence)); err != nil {
			return err
		}
		m.obsolete = m.obsolete[1:]
	}
}

// prepareSpare gives the writer its next segment, unless it has one. It prefers a
// recycled file, then a new one, then the reserve.
func (m *maintainer) prepareSpare() error {
	l := m.log
	if len(l.spareSegments) > 0 {
		return nil
	}
	if len(m.obsolete) > 0 {
		if err := m.renameToSpare(formatSegmentName(m.obsolete[0].sequence)); err != nil {
			return err
		}
		m.obsolete = m.obsolete[1:]
	}
	segment, err := l.allocateSegment(m.nextSequence)
	if err == nil && !segment.isAllocated && m.hasReserve {
		// Renaming the reserve, unlike deleting it, lets no other process take its space.
		l.options.Logger.Warn("disk is full; the write-ahead log continues in its reserve", "bytes", l.options.ReserveBytes)
		if err := errors.Join(segment.file.Close(), m.renameToSpare(reserveName)); err != nil {
			return err
		}
		m.hasReserve = false
		segment, err = l.allocateSegment(m.nextSequence)
	}
	if err != nil {
		return err
	}
	m.nextSequence++
	l.spareSegments <- segment
	return nil
}

func (m *maintainer) renameToSpare(name string) error {
	directory := m.log.directory
	return directory.fs.Rename(directory.joinPath(name), directory.joinPath(formatSegmentName(m.nextSequence)))
}

func (m *maintainer) removeReserve() error {
	m.hasReserve = false
	return m.log.directory.remove(reserveName)
}

// createReserve allocates the reserve if it is missing and MinFreeBytes would remain.
func (m *maintainer) createReserve() error {
	l := m.log
	if m.hasReserve || l.isWriterBlocked.Load() ||
		l.directory.sampleUsage().AvailBytes < l.options.MinFreeBytes+l.options.ReserveBytes {
		return nil
	}
	file, err := l.directory.fs.Create(l.directory.joinPath(reserveName), writeCategory)
	if err != nil {
		return err
	}
	if err := errors.Join(allocateFile(file, int64(l.options.ReserveBytes)), file.Close()); err != nil {
		return errors.Join(err, m.removeReserve())
	}
	m.hasReserve = true
	return nil
}

func (m *maintainer) publishStatus(pinningGroups []kv.ShardID) {
	l := m.log
	status := &spaceStatus{freeBytes: l.directory.sampleUsage().AvailBytes, pinningGroups: pinningGroups}
	status.isLow = status.freeBytes < l.options.MinFreeBytes || !m.hasReserve || m.isDiskFull
	l.stateMutex.RLock()
	status.diskBytes = sumSizes(l.segments)
	l.stateMutex.RUnlock()
	l.space.Store(status)
}

package workload

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// Value sizes in bytes.
const (
	shipmentBytes       = 256
	invoiceBytes        = 256
	eventBytes          = 128
	declarationBytes    = 1024
	minHeavyRecordBytes = 200
	maxHeavyRecordBytes = 1000
	documentBytes       = 100_000
	amountBytes         = 8
)

// revision is the header of a value: who wrote it, and how many rewrites the row has had.
type revision struct {
	// writer is zero for a row of the initial data.
	writer       OperationID
	rewriteCount uint32
}

const revisionBytes = 12

// A compressible value is a sequence of fields, each a label that all records
// share followed by random bytes. LZ compressors remove the labels and nothing
// else, so the ratio is about 2:1 however many records are compressed together.
const (
	labelBytes       = 24
	fieldRandomBytes = 16
)

const fieldLabels = `","consignee_reference":` + `","port_of_loading_id":"` + `","container_seal_code":` +
	`","harmonized_tariff":["` + `"],"bill_of_lading_no":"` + `","vessel_voyage_leg":{"` +
	`"},"gross_weight_kilos":` + `","notify_party_email":"`

// appendValue appends the value that row has at the given revision.
func (w *Workload) appendValue(buffer []byte, row rowID, header revision) []byte {
	source := random(mixBits(mixBits(w.seed, row.id<<8|uint64(row.table)), row.serial))
	start := len(buffer)
	end := start + w.drawValueSize(&source, row.table)
	source = random(mixBits(uint64(source)+uint64(header.rewriteCount), uint64(header.writer)))

	buffer = slices.Grow(buffer, end-start+labelBytes+fieldRandomBytes)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(header.writer))
	buffer = binary.LittleEndian.AppendUint32(buffer, header.rewriteCount)
	for offset := 0; len(buffer) < end; offset = (offset + labelBytes) % len(fieldLabels) {
		buffer = binary.LittleEndian.AppendUint64(buffer, source.nextUint64())
		buffer = binary.LittleEndian.AppendUint64(buffer, source.nextUint64())
		if !w.heavy {
			buffer = append(buffer, fieldLabels[offset:offset+labelBytes]...)
		}
	}
	return buffer[:end]
}

func (w *Workload) drawValueSize(source *random, rowTable table) int {
	if rowTable == documentTable {
		return documentBytes
	}
	if w.heavy {
		return source.nextBetween(minHeavyRecordBytes, maxHeavyRecordBytes)
	}
	return [tableCount]int{
		shipmentTable: shipmentBytes, invoiceTable: invoiceBytes, eventTable: eventBytes, declarationTable: declarationBytes,
	}[rowTable]
}

// valueChecker validates values. It is not safe for concurrent use.
type valueChecker struct {
	workload *Workload
	expected []byte
}

// checkValue returns the header of value. It records a violation and returns
// false if appendValue cannot have produced value for row.
func (c *valueChecker) checkValue(row rowID, value []byte) (revision, bool) {
	if len(value) >= revisionBytes {
		header := revision{OperationID(binary.LittleEndian.Uint64(value)), binary.LittleEndian.Uint32(value[8:])}
		if c.expected = c.workload.appendValue(c.expected[:0], row, header); bytes.Equal(c.expected, value) {
			return header, true
		}
	}
	c.workload.violations.add(phantomValue, "%s holds %d bytes that were never written to it", c.workload.keys.appendKey(nil, row), len(value))
	return revision{}, false
}

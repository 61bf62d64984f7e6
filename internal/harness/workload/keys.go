package workload

import (
	"bytes"
	"strconv"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// table is a kind of row.
type table uint8

const (
	accountTable table = iota
	shipmentTable
	invoiceTable
	// The tables from here on have several rows per shipment.
	eventTable
	declarationTable
	attachmentTable
	documentTable
	tableCount
)

var tableNames = [tableCount]string{"account", "shipment", "invoice", "event", "declaration", "attachment", "document"}

// rowID is the structured form of a key. The id is the hash tag, so a shipment
// shares a shard with its invoice, events and declarations.
type rowID struct {
	table table
	// id is an account ID or a shipment ID.
	id uint64
	// serial tells apart the rows of one shipment, in tables that have several.
	serial uint64
}

// idDigits is the width of the hexadecimal numbers in a key.
const idDigits = 10

// keyFormat writes keys as NAMESPACE/TABLE/{ID} or NAMESPACE/TABLE/{ID}/SERIAL.
type keyFormat struct {
	namespacePrefix []byte
	tablePrefixes   [tableCount][]byte
}

func newKeyFormat(namespace string) keyFormat {
	format := keyFormat{namespacePrefix: []byte(namespace + "/")}
	for index, name := range tableNames {
		format.tablePrefixes[index] = []byte(namespace + "/" + name + "/{")
	}
	return format
}

func (f *keyFormat) appendKey(buffer []byte, row rowID) []byte {
	buffer = append(appendID(append(buffer, f.tablePrefixes[row.table]...), row.id), '}')
	if row.table >= eventTable {
		buffer = appendID(append(buffer, '/'), row.serial)
	}
	return buffer
}

// parseKey reverses appendKey. It returns false for any other key.
func (f *keyFormat) parseKey(key []byte) (rowID, bool) {
	for index, prefix := range f.tablePrefixes {
		rest, ok := bytes.CutPrefix(key, prefix)
		if !ok || len(rest) < idDigits {
			continue
		}
		// A number that does not parse fails the comparison below.
		row := rowID{table: table(index)}
		row.id, _ = strconv.ParseUint(string(rest[:idDigits]), 16, 64)
		if row.table >= eventTable {
			row.serial, _ = strconv.ParseUint(string(rest[len(rest)-idDigits:]), 16, 64)
		}
		var buffer [128]byte
		return row, bytes.Equal(f.appendKey(buffer[:0], row), key)
	}
	return rowID{}, false
}

func appendID(buffer []byte, id uint64) []byte {
	var digits [idDigits]byte
	for index := idDigits - 1; index >= 0; index-- {
		digits[index] = "0123456789abcdef"[id&15]
		id >>= 4
	}
	return append(buffer, digits[:]...)
}

// shardOfID returns the shard of every row whose hash tag is id.
func shardOfID(id uint64, shardCount int) kv.ShardID {
	var buffer [idDigits]byte
	return kv.ShardOfKey(appendID(buffer[:0], id), shardCount)
}

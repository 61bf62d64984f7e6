package diskbase

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// A key list is a sequence of blocks that ends with an empty one. A block is its
// length, its CRC-32C, and keys, each as the length of the prefix shared with the
// previous key and the remaining bytes. From deployment version 4, deletionMarker and
// the deletion's version precede a deleted key.
const (
	// deletionMarker is above the length of every key.
	deletionMarker      = 1<<14 - 1
	keyBlockHeaderBytes = 8
	keyBlockBytes       = 4 << 10
	maxKeyBlockBytes    = keyBlockBytes + kv.MaxKeyBytes + 3*binary.MaxVarintLen32 + binary.MaxVarintLen64
	// maxKeyListCount bounds the memory of a diff, which merges all lists at once,
	// and the files that are listed at startup.
	maxKeyListCount   = 8192
	keyListNameFormat = "%d-%d" + keyListExtension
)

// keyListFile holds the keys of the batch that was committed at timestamp.
type keyListFile struct {
	number    uint64
	timestamp kv.Timestamp
	byteCount int64
}

func (list keyListFile) getName() string {
	return fmt.Sprintf(keyListNameFormat, list.number, uint64(list.timestamp))
}

func parseKeyListName(name string) (list keyListFile, ok bool) {
	_, err := fmt.Sscanf(name, keyListNameFormat, &list.number, &list.timestamp)
	return list, err == nil
}

// trimKeyLists drops the oldest lists of s until the rest fit in budgetBytes.
func (s *state) trimKeyLists(budgetBytes int64) {
	for total := s.sumKeyListBytes(); total > budgetBytes || len(s.keyLists) > maxKeyListCount; s.keyLists = s.keyLists[1:] {
		total -= s.keyLists[0].byteCount
		s.HistoryStart = max(s.HistoryStart, s.keyLists[0].timestamp)
	}
	s.FirstKeyList, s.KeyListCount = s.NextNumber, len(s.keyLists)
	if len(s.keyLists) > 0 {
		s.FirstKeyList = s.keyLists[0].number
	}
}

func (s *state) sumKeyListBytes() (total int64) {
	for _, list := range s.keyLists {
		total += list.byteCount
	}
	return total
}

// adoptKeyLists sets the lists that were found on disk. If any is missing, the
// history restarts, because a diff from the rest would omit keys.
func (s *state) adoptKeyLists(lists []keyListFile) {
	slices.SortFunc(lists, func(left, right keyListFile) int { return cmp.Compare(left.number, right.number) })
	if s.keyLists = lists; len(lists) != s.KeyListCount {
		s.HistoryStart = max(s.HistoryStart, s.Timestamp)
	}
}

type keyListWriter struct {
	file vfs.File
	// block is a header, still to be filled in, and the keys after it.
	block       []byte
	previousKey []byte
	byteCount   int64
}

func newKeyListWriter(file vfs.File) *keyListWriter {
	return &keyListWriter{file: file, block: make([]byte, keyBlockHeaderBytes, maxKeyBlockBytes)}
}

// add appends key, with deletionVersion unless that is zero.
func (writer *keyListWriter) add(key []byte, deletionVersion kv.Timestamp) error {
	if deletionVersion != 0 {
		writer.block = binary.AppendUvarint(binary.AppendUvarint(writer.block, deletionMarker), uint64(deletionVersion))
	}
	shared := crbytes.CommonPrefix(key, writer.previousKey)
	writer.block = kv.AppendField(binary.AppendUvarint(writer.block, uint64(shared)), key[shared:])
	writer.previousKey = append(writer.previousKey[:0], key...)
	if len(writer.block) < keyBlockBytes {
		return nil
	}
	return writer.writeBlock()
}

func (writer *keyListWriter) writeBlock() error {
	block := writer.block
	binary.LittleEndian.PutUint32(block, uint32(len(block)-keyBlockHeaderBytes))
	binary.LittleEndian.PutUint32(block[4:], computeKeyBlockChecksum(block[keyBlockHeaderBytes:]))
	writer.block = block[:keyBlockHeaderBytes]
	writer.byteCount += int64(len(block))
	_, err := writer.file.Write(block)
	return err
}

// finish writes the final blocks and syncs the file.
func (writer *keyListWriter) finish() error {
	if len(writer.block) > keyBlockHeaderBytes {
		if err := writer.writeBlock(); err != nil {
			return err
		}
	}
	if err := writer.writeBlock(); err != nil {
		return err
	}
	return writer.file.Sync()
}

// computeKeyBlockChecksum is inverted so that zeroed bytes are not a valid end block.
func computeKeyBlockChecksum(payload []byte) uint32 { return ^computeChecksum(payload) }

// keyListReader implements storage.KeyList. It opens the file for each block, so
// that thousands of readers need no file descriptors.
type keyListReader struct {
	fs     vfs.FS
	name   string
	offset int64
	buffer []byte
	// unread is the rest of the current block.
	unread []byte
	key    []byte
	// timestamp is that of the list, and deletionVersion is that of key, or zero.
	timestamp, deletionVersion kv.Timestamp
}

func (reader *keyListReader) GetMaxVersion() storage.VersionBound {
	return storage.VersionBound{Version: cmp.Or(reader.deletionVersion, reader.timestamp), IsExact: reader.deletionVersion != 0}
}

func (reader *keyListReader) readUvarint() uint64 {
	value, length := binary.Uvarint(reader.unread)
	reader.unread = reader.unread[length:]
	return value
}

func (reader *keyListReader) Next() ([]byte, bool, error) {
	if len(reader.unread) == 0 {
		if err := reader.readBlock(); err != nil {
			return nil, false, fmt.Errorf("%w: read %s: %w", storage.ErrNoKeyHistory, reader.name, err)
		}
		if len(reader.unread) == 0 {
			return nil, false, nil
		}
	}
	shared := reader.readUvarint()
	if reader.deletionVersion = 0; shared == deletionMarker {
		reader.deletionVersion = kv.Timestamp(reader.readUvarint())
		shared = reader.readUvarint()
	}
	suffix, rest, _ := kv.CutField(reader.unread)
	reader.key, reader.unread = append(reader.key[:shared], suffix...), rest
	return reader.key, true, nil
}

func (reader *keyListReader) readBlock() (err error) {
	file, err := reader.fs.Open(reader.name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var header [keyBlockHeaderBytes]byte
	if _, err := file.ReadAt(header[:], reader.offset); err != nil {
		return err
	}
	length := int(binary.LittleEndian.Uint32(header[:]))
	if length > maxKeyBlockBytes {
		return fmt.Errorf("block at offset %d has length %d, above the limit %d", reader.offset, length, maxKeyBlockBytes)
	}
	reader.buffer = slices.Grow(reader.buffer[:0], length)[:length]
	if length > 0 {
		if _, err := file.ReadAt(reader.buffer, reader.offset+keyBlockHeaderBytes); err != nil {
			return err
		}
	}
	if computeKeyBlockChecksum(reader.buffer) != binary.LittleEndian.Uint32(header[4:]) {
		return fmt.Errorf("checksum mismatch in the block at offset %d", reader.offset)
	}
	if reader.unread = reader.buffer; length > 0 {
		reader.offset += int64(keyBlockHeaderBytes + length)
	}
	return nil
}

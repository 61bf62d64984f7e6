// Package derive computes the system rows that follow from a client's row. It is pure, and its results are disk formats.
//
// An index entry is an empty row on the shard of its row, whose key has the index's ID, the encoded values of its
// fields, and the row's key. See journal/secondary-indexes.md.
package derive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/jinhai-freight/plimsoll/internal/base/jsonfield"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The limits of a row under an indexed prefix. They keep an entry within kv.MaxKeyBytes, and bound the parsing on a worker's loop.
const (
	MaxFieldCount        = 8
	MaxEncodedValueBytes = 512
	MaxIndexedKeyBytes   = 3 << 10
	MaxIndexedValueBytes = 256 << 10
)

// Index is a parsed declaration. It is immutable.
type Index struct {
	*wire.Index
	paths []jsonfield.Path
	// entryPrefix starts the keys of all entries.
	entryPrefix []byte
}

// NewIndex fails unless declaration has valid fields.
func NewIndex(declaration *wire.Index) (*Index, error) {
	if count := len(declaration.Fields); count == 0 || count > MaxFieldCount {
		return nil, fmt.Errorf("the index has %d fields, expected 1 to %d", count, MaxFieldCount)
	}
	index := &Index{Index: declaration, entryPrefix: fmt.Appendf(nil, "%s%08x", kv.IndexKeyPrefix, declaration.Id)}
	for _, field := range declaration.Fields {
		path, err := jsonfield.ParsePath(field)
		if err != nil {
			return nil, err
		}
		index.paths = append(index.paths, path)
	}
	return index, nil
}

// GetEntryRange returns the keys of all entries.
func (index *Index) GetEntryRange() kv.Range { return kv.PrefixRange(index.entryPrefix) }

// Deriver reuses its memory between rows. The zero value is ready. It is not safe for concurrent use.
type Deriver struct {
	finder             jsonfield.Finder
	oldEntry, newEntry []byte
}

// AppendEntry appends the key of the row's entry in index, or nothing if it has none. It fails if the row exceeds a limit.
func (d *Deriver) AppendEntry(buffer []byte, index *Index, key, value []byte) (entry []byte, err error) {
	if len(value) > MaxIndexedValueBytes {
		return buffer, fmt.Errorf("the value has %d bytes, and the limit under an index is %d", len(value), MaxIndexedValueBytes)
	}
	entry = append(buffer, index.entryPrefix...)
	valueStart := len(entry)
	for _, path := range index.paths {
		if entry, err = appendValue(entry, d.finder.Find(value, path)); err != nil || entry[valueStart] == nullTag {
			return buffer, err
		}
	}
	switch {
	case len(entry)-valueStart > MaxEncodedValueBytes:
		return buffer, fmt.Errorf("the indexed fields take %d bytes, and the limit is %d", len(entry)-valueStart, MaxEncodedValueBytes)
	case len(key) > MaxIndexedKeyBytes:
		return buffer, fmt.Errorf("the key has %d bytes, and the limit under an index is %d", len(key), MaxIndexedKeyBytes)
	}
	return append(append(entry, kv.IndexRowKeySeparator), key...), nil
}

// AppendChanges appends the mutations of the entries in indexes that follow when newValue replaces oldValue.
// An absent row has a nil value. It fails if the new row exceeds a limit.
func (d *Deriver) AppendChanges(list kv.Mutations, indexes []*Index, key, oldValue, newValue []byte) (_ kv.Mutations, err error) {
	for _, index := range indexes {
		// A row beyond a limit has never had an entry.
		d.oldEntry, _ = d.AppendEntry(d.oldEntry[:0], index, key, oldValue)
		if d.newEntry, err = d.AppendEntry(d.newEntry[:0], index, key, newValue); err != nil {
			return list, err
		}
		isUnchanged := bytes.Equal(d.oldEntry, d.newEntry)
		if len(d.oldEntry) > 0 && !isUnchanged {
			list = list.Append(kv.Mutation{Kind: kv.Delete, Key: d.oldEntry})
		}
		// The backfill skips this row from now on, and may not have reached it.
		if len(d.newEntry) > 0 && (!isUnchanged || index.State == wire.Index_BUILDING) {
			list = list.Append(kv.Mutation{Kind: kv.Put, Key: d.newEntry})
		}
	}
	return list, nil
}

// Selection describes rows by the JSON texts of their indexed values.
type Selection struct {
	// Values must equal the first fields.
	Values [][]byte
	// Start and End, unless they are empty, bound the next field to [Start, End), and to their type.
	Start, End []byte
}

// GetSelectedRange returns the keys of the entries of selection.
func (index *Index) GetSelectedRange(selection Selection) (keys kv.Range, err error) {
	hasBound := len(selection.Start)+len(selection.End) > 0
	if count := len(selection.Values); count > len(index.paths) || hasBound && count == len(index.paths) {
		return kv.Range{}, fmt.Errorf("the query names more than the %d fields of the index", len(index.paths))
	}
	prefix := slices.Clone(index.entryPrefix)
	for _, value := range selection.Values {
		if prefix, err = appendQueryValue(prefix, value); err != nil {
			return kv.Range{}, err
		}
	}
	if len(selection.Values) == len(index.paths) {
		// The tables' filters have the prefixes that end with a brace.
		prefix = append(prefix, kv.IndexRowKeySeparator)
	}
	if len(prefix) > len(index.entryPrefix) && prefix[len(index.entryPrefix)] == nullTag {
		return kv.Range{}, errors.New("the index has no entries for rows whose first field is null or missing")
	}
	if !hasBound {
		return kv.PrefixRange(prefix), nil
	}
	var firstTag, endTag byte
	for _, bound := range []struct {
		text []byte
		key  *[]byte
	}{{selection.Start, &keys.Start}, {selection.End, &keys.End}} {
		if len(bound.text) == 0 {
			continue
		}
		if *bound.key, err = appendQueryValue(slices.Clone(prefix), bound.text); err != nil {
			return kv.Range{}, err
		}
		previousTag := firstTag
		if firstTag, endTag = getTypeRange((*bound.key)[len(prefix)]); previousTag != 0 && previousTag != firstTag {
			return kv.Range{}, fmt.Errorf("the bounds %.40s and %.40s have different types", selection.Start, selection.End)
		}
	}
	if keys.Start == nil {
		keys.Start = append(slices.Clone(prefix), firstTag)
	} else if keys.End == nil {
		keys.End = append(prefix, endTag)
	}
	return keys, nil
}

func appendQueryValue(buffer []byte, text jsontext.Value) ([]byte, error) {
	text = bytes.TrimSpace(text)
	if kind := text.Kind(); len(text) > MaxIndexedValueBytes || !text.IsValid() || kind == '{' || kind == '[' {
		return nil, fmt.Errorf("the query has the value %.40q, expected a JSON string, number, boolean or null", []byte(text))
	}
	return appendValue(buffer, text)
}

package derive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// ErrIndexNotReady reports that the index of a query is unfinished or absent at its read point.
var ErrIndexNotReady = errors.New("the index is not ready at the read point")

// Query selects one page of an index.
type Query struct {
	Selection
	// Position is the Next of the previous page, or empty.
	Position  []byte
	Direction kv.Direction
	// Limit and ReadPoint are as in pb.ScanRequest.
	Limit     uint32
	ReadPoint *pb.ReadPoint
}

// Page has rows in the order of their indexed values, and then of their keys.
type Page struct {
	Rows []*pb.Row
	// Next is empty after the last page.
	Next []byte
	// A read-write transaction must validate Entries, the rows' keys and kv.CatalogKey(0) at ReadPoint.
	Entries   kv.Range
	ReadPoint *pb.ReadPoint
}

// ReadPage runs query with two internal calls. The declaration of index may be outdated, because it is checked at the read point.
// call must return the failure of a request as an error.
func (index *Index) ReadPage(query Query, call func(*pb.Request) (*pb.Response, error)) (Page, error) {
	entries, err := index.GetSelectedRange(query.Selection)
	if err != nil {
		return Page{}, err
	}
	if len(query.Position) > 0 {
		if bytes.Compare(query.Position, entries.Start) < 0 || bytes.Compare(query.Position, entries.End) > 0 {
			return Page{}, errors.New("the position belongs to another query")
		}
		_, entries = query.Direction.SplitRange(entries, query.Position)
	}
	bounds := &pb.KeyRange{Start: entries.Start, End: entries.End}
	response, err := call(&pb.Request{Scan: &pb.ScanRequest{Range: bounds, Limit: query.Limit, Reverse: bool(query.Direction), ReadPoint: query.ReadPoint}})
	if err != nil {
		return Page{}, err
	}
	scan, keys := response.Scan, [][]byte{kv.CatalogKey(0)}
	for _, entry := range scan.Rows {
		keys = append(keys, kv.GetIndexedRowKey(entry.Key))
	}
	if response, err = call(&pb.Request{Get: &pb.GetRequest{Keys: keys, ReadPoint: scan.ReadPoint}}); err != nil {
		return Page{}, err
	}
	values, stored := response.Get.Values[1:], &wire.Catalog{}
	if err := stored.UnmarshalVT(response.Get.Values[0].Value); err != nil {
		return Page{}, fmt.Errorf("decode the catalog: %w", err)
	}
	// A forced failover can give the ID to another declaration.
	if !slices.ContainsFunc(stored.Indexes, func(current *wire.Index) bool {
		return current.Id == index.Id && current.State == wire.Index_READY && bytes.Equal(current.Prefix, index.Prefix) && slices.Equal(current.Fields, index.Fields)
	}) {
		return Page{}, ErrIndexNotReady
	}
	page := Page{Next: scan.NextKey, Entries: entries, ReadPoint: scan.ReadPoint}
	if len(values) < len(scan.Rows) {
		// The response has reached its size limit.
		page.Next = query.Direction.GetBoundAfter(scan.Rows[len(values)-1].Key)
	}
	if len(page.Next) > 0 {
		page.Entries, _ = query.Direction.SplitRange(entries, page.Next)
	}
	var deriver Deriver
	for position, value := range values {
		row := &pb.Row{Key: keys[1+position], Value: value.Value, Version: value.Version}
		if deriver.newEntry, _ = deriver.AppendEntry(deriver.newEntry[:0], index, row.Key, row.Value); !bytes.Equal(deriver.newEntry, scan.Rows[position].Key) {
			return Page{}, fmt.Errorf("index %q is damaged: its entry for key %.80q does not match that row", index.Name, row.Key)
		}
		page.Rows = append(page.Rows, row)
	}
	return page, nil
}

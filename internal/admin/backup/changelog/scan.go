package changelog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// readAheadCount bounds the segments that a scan reads at once.
const readAheadCount = 8

// Span is the commits with timestamps in (After, UpTo], which are in the segments First to Last. The zero Span is empty.
type Span struct {
	First, Last uint64
	After, UpTo client.Timestamp
	// Base is checked in place of the predecessor of its segment, which may have expired.
	Base BaseLink
}

// ErrBrokenBaseLink reports a segment that has the sequence number of a BaseLink, but does not continue that base.
var ErrBrokenBaseLink = errors.New("one of them is from another backup, or the log has lost its end and was written again")

// BaseLink describes the segment that continues a base.
type BaseLink struct {
	DeploymentID    string
	Chain, Sequence uint64
	// PreviousDigest is empty if 148423d wrote the base.
	PreviousDigest string
}

// CheckBaseLink returns an error unless the log has the segment that link describes.
func (log Log) CheckBaseLink(ctx context.Context, link BaseLink) error {
	header, err := log.ReadHeader(ctx, link.Sequence)
	if err != nil {
		return err
	}
	return log.checkFollowsBase(header, link)
}

func (log Log) checkFollowsBase(header Header, link BaseLink) error {
	if header.DeploymentID != link.DeploymentID || header.Chain != link.Chain || link.PreviousDigest != "" && header.PreviousDigest != link.PreviousDigest {
		return fmt.Errorf("%s does not continue base %d: %w", log.Store.Join(FormatName(header.Sequence)), link.Sequence, ErrBrokenBaseLink)
	}
	return nil
}

// CheckFollows returns an error unless header is that of the successor of previous.
func (log Log) CheckFollows(header, previous Header) error {
	if !header.follows(previous) {
		return fmt.Errorf("%s does not continue segment %d: one of them is from another backup", log.Store.Join(FormatName(header.Sequence)), previous.Sequence)
	}
	return nil
}

// checkLink checks a segment of span against what precedes it. previous is zero for the first one.
func (log Log) checkLink(ctx context.Context, span Span, header, previous Header) (err error) {
	if header.Sequence == span.Base.Sequence {
		return log.checkFollowsBase(header, span.Base)
	}
	if previous.Sequence == 0 {
		if header.StartsChain() {
			return nil
		}
		if previous, err = log.ReadHeader(ctx, header.Sequence-1); err != nil {
			return err
		}
	}
	return log.CheckFollows(header, previous)
}

// recordSource passes the selected records of one segment to consume.
type recordSource func(consume func(recordfile.Record)) error

// mapSegments converts the segments of span concurrently, and iterates over the results in order. An error is the last element.
func mapSegments[Result []byte | []kv.Mutations](ctx context.Context, log Log, span Span, filter recordfile.Filter, convert func(recordSource) (Result, error)) iter.Seq2[Result, error] {
	type outcome struct {
		header Header
		result Result
		err    error
	}
	return func(yield func(Result, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var queue []chan outcome
		var previous Header
		for next := max(span.First, 1); next <= span.Last || len(queue) > 0; queue = queue[1:] {
			for ; next <= span.Last && len(queue) < readAheadCount; next++ {
				done := make(chan outcome, 1)
				queue = append(queue, done)
				go func(sequence uint64) {
					var result Result
					reader, header, err := log.open(ctx, sequence)
					if err == nil {
						result, err = convert(selectRecords(ctx, reader, span, filter))
					}
					done <- outcome{header, result, err}
				}(next)
			}
			first := <-queue[0]
			if first.err == nil {
				first.err = log.checkLink(ctx, span, first.header, previous)
			}
			if previous = first.header; !yield(first.result, first.err) || first.err != nil {
				return
			}
		}
	}
}

func selectRecords(ctx context.Context, reader *recordfile.Reader, span Span, filter recordfile.Filter) recordSource {
	return func(consume func(recordfile.Record)) error {
		return reader.Read(ctx, filter, func(record recordfile.Record) error {
			if timestamp := client.Timestamp(record.Timestamp); span.After < timestamp && timestamp <= span.UpTo {
				consume(record)
			}
			return nil
		})
	}
}

// Read passes the records of span that filter selects to consume, those of each key in commit order.
func (log Log) Read(ctx context.Context, span Span, filter recordfile.Filter, consume func(recordfile.Record)) error {
	collect := func(source recordSource) (records []byte, err error) {
		err = source(func(record recordfile.Record) { records = record.Append(records) })
		return records, err
	}
	for records, err := range mapSegments(ctx, log, span, filter, collect) {
		if err != nil {
			return err
		}
		for record, rest, ok := recordfile.CutRecord(records); ok; record, rest, ok = recordfile.CutRecord(rest) {
			consume(record)
		}
	}
	return nil
}

// ReadByShard iterates over the segments of span. Each element has, for each of
// shardCount shards, the net effect of the segment on the keys that filter selects.
func (log Log) ReadByShard(ctx context.Context, span Span, filter recordfile.Filter, shardCount int) iter.Seq2[[]kv.Mutations, error] {
	return mapSegments(ctx, log, span, filter, func(source recordSource) ([]kv.Mutations, error) {
		shards := make([]kv.Mutations, shardCount)
		// The previous mutation is the last one of list, at offset.
		list, offset := &shards[0], 0
		return shards, source(func(record recordfile.Record) {
			mutation, isMerged := record.Mutation, false
			if previous, _, ok := (*list)[offset:].Cut(); ok && bytes.Equal(previous.Key, record.Key) {
				mutation, isMerged = Merge(previous, record.Mutation)
			}
			if !isMerged {
				list = &shards[kv.ShardOfKey(record.Key, shardCount)]
				offset = len(*list)
			}
			*list = (*list)[:offset].Append(mutation)
		})
	})
}

// Merge returns one mutation with the effect of two committed mutations of one key. If
// both are Adds and the sum of their amounts overflows, it returns second and false.
func Merge(first, second kv.Mutation) (kv.Mutation, bool) {
	switch {
	case second.Kind != kv.Add:
	case first.Kind == kv.Add:
		sum, ok := kv.AddIntegers(first.Operand().Amount, second.Operand().Amount)
		if !ok {
			return second, false
		}
		second.Payload = kv.UnboundedOperand(sum).Append(nil)
	default:
		// The Add has committed, so the value is an integer. That of a Delete counts as zero.
		value, _ := kv.ParseInteger(first.Payload)
		second.Kind, second.Payload = kv.Put, kv.FormatInteger(value+second.Operand().Amount)
	}
	return second, true
}

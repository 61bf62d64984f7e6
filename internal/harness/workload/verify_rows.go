package workload

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// verifyPageRows is small enough that a page is read within the lifetime of an
// ordinary snapshot. No writes are in flight, so pages need not share one.
const verifyPageRows = 4000

// scansPerCore keeps the verifier's cores busy while most scans wait for a page.
const scansPerCore = 8

// standbyPageInterval selects the pages that are read from a standby with equal
// digests. They check its read path, which the digests bypass.
const standbyPageInterval = 128

// shardScanner checks the rows of one shard.
type shardScanner struct {
	*verifier
	checker valueChecker
	plan    plan
	shard   int
}

func (s *shardScanner) scanShard(ctx context.Context) error {
	namespace := kv.PrefixRange(s.keys.namespacePrefix)
	request := ScanRequest{Start: namespace.Start, End: namespace.End, Shard: s.shard, Limit: verifyPageRows}
	var previousKey []byte
	for pageIndex := 0; ; pageIndex++ {
		rows, err := s.readPage(ctx, request, pageIndex)
		if err != nil {
			return err
		}
		for _, row := range rows {
			if bytes.Compare(row.Key, previousKey) <= 0 {
				return fmt.Errorf("%w: the scan returned %q after %q", ErrViolation, row.Key, previousKey)
			}
			previousKey = row.Key
			s.checkRow(row)
		}
		s.options.RowCount.Add(uint64(len(rows)))
		if len(rows) < verifyPageRows {
			return nil
		}
		request.Start = append(bytes.Clone(previousKey), 0)
	}
}

// readPage returns the primary's rows, and records a violation if the standby's differ.
func (s *shardScanner) readPage(ctx context.Context, request ScanRequest, pageIndex int) ([]client.Row, error) {
	if s.options.SkipStandby || s.areDigestsEqual && pageIndex%standbyPageInterval != 0 {
		return s.store.Scan(ctx, request)
	}
	var pages [2][]client.Row
	var group errgroup.Group
	for _, site := range []Site{Primary, Standby} {
		siteRequest := request
		siteRequest.Site = site
		group.Go(func() (err error) {
			pages[site], err = s.store.Scan(ctx, siteRequest)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index := range max(len(pages[Primary]), len(pages[Standby])) {
		if primary, standby := getRow(pages[Primary], index), getRow(pages[Standby], index); !isSameRow(primary, standby) {
			s.violations.add(divergedStandby, "shard %d: the primary has %q at version %d (%d bytes) where the standby has %q at version %d (%d bytes)",
				s.shard, primary.Key, primary.Version, len(primary.Value), standby.Key, standby.Version, len(standby.Value))
			break
		}
	}
	return pages[Primary], nil
}

// getRow returns the zero Row if index is out of range.
func getRow(rows []client.Row, index int) client.Row {
	if index >= len(rows) {
		return client.Row{}
	}
	return rows[index]
}

func isSameRow(left, right client.Row) bool {
	return left.Version == right.Version && bytes.Equal(left.Key, right.Key) && bytes.Equal(left.Value, right.Value)
}

func (s *shardScanner) checkRow(row client.Row) {
	id, ok := s.keys.parseKey(row.Key)
	isInitial := id.id < s.countInitialRows(id.table)
	if !ok || int(shardOfID(id.id, s.shardCount)) != s.shard || id.table == accountTable && !isInitial {
		s.violations.add(phantomValue, "shard %d holds key %q, which was never written to it", s.shard, row.Key)
		return
	}
	if isInitial {
		s.initialRowCounts[id.table].Add(1)
	}
	if id.table == accountTable {
		s.balances[id.id] = s.parseBalance(row)
		return
	}
	header, ok := s.checker.checkValue(id, row.Value)
	if !ok {
		return
	}
	writer := s.histories.findRecord(header.writer)
	if !s.options.IsRestored && writer != nil && writer.outcome == Acknowledged && writer.commit.Timestamp != row.Version {
		s.violations.add(doubleApplication, "%s has version %d, but its writer %d was acknowledged at timestamp %d",
			row.Key, row.Version, header.writer, writer.commit.Timestamp)
	}
	if isInitial {
		s.traceRewrites(row.Key, id, header)
	} else {
		s.traceInsert(row.Key, id, header)
	}
}

// traceInsert credits an inserted row to its writer.
func (s *shardScanner) traceInsert(key []byte, id rowID, header revision) {
	if writer := s.histories.findRecord(header.writer); writer != nil && header.rewriteCount == 0 {
		s.generatePlan(&s.plan, header.writer, writer.phase)
		if index := slices.Index(s.plan.inserts, id); index >= 0 {
			s.evidence[header.writer].Or(1 << index)
			return
		}
	}
	s.violations.add(phantomValue, "%s names operation %d, which did not insert it", key, header.writer)
}

// traceRewrites follows a row's revisions back to the loaded one, through the
// revision that each writer read, and credits every writer on that chain. A
// lost update leaves its writer off the chain.
func (s *shardScanner) traceRewrites(key []byte, id rowID, header revision) {
	for header != (revision{}) {
		writer := s.histories.findRecord(header.writer)
		if writer != nil {
			s.generatePlan(&s.plan, header.writer, writer.phase)
		}
		switch {
		case writer == nil || !s.plan.rewritesTarget() || s.plan.target != id:
			s.violations.add(phantomValue, "%s names operation %d, which did not rewrite it", key, header.writer)
			return
		case s.evidence[header.writer].Or(rewriteEvidence)&rewriteEvidence != 0:
			s.violations.add(doubleApplication, "%s %d rewrote %s more than once", s.plan.kind, header.writer, key)
			return
		case writer.observedRewriteCount+1 != header.rewriteCount:
			s.violations.add(unexpectedCommit, "rewrite %d of %s comes from an aborted attempt of %s %d", header.rewriteCount, key, s.plan.kind, header.writer)
			return
		}
		header = writer.getObserved()
	}
}

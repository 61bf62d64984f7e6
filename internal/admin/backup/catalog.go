package backup

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// catalogFormatVersion is the first whose manifest can have a catalog. An earlier binary refuses it, and so drops no declaration.
const catalogFormatVersion = 4

// DeclarationWriter adds declarations, which the client cannot write, to those of the deployment. It is idempotent.
// With nil, it only checks that it may.
type DeclarationWriter func(ctx context.Context, declarations *wire.Catalog) error

// getCatalogRange selects shard 0's catalog row. The nodes of 36b4e663 place its key on another shard, so
// a Get of it can stop a node during a rolling upgrade. A scan of one shard does not depend on the placement.
func getCatalogRange() client.Range {
	key := kv.CatalogKey(0)
	return client.Range{Start: key, End: kv.GetSuccessor(key), Limit: 1}.InShard(0)
}

// readCatalogValue returns the value in a scan of getCatalogRange, or nil if the row is absent.
func readCatalogValue(rows iter.Seq2[client.Row, error]) ([]byte, error) {
	for row, err := range rows {
		return row.Value, err
	}
	return nil, nil
}

// copyCatalog adds the catalog row of source to the manifest.
func (m *manifest) copyCatalog(ctx context.Context, source Source) error {
	value, err := readCatalogValue(source.Scan(ctx, getCatalogRange()))
	if err != nil {
		return fmt.Errorf("back up the catalog: %w", err)
	}
	if m.Catalog = value; len(value) > 0 {
		m.FormatVersion = max(m.FormatVersion, catalogFormatVersion)
	}
	return nil
}

// readDeclarations returns the catalog of the state, or nil if that has never had a declaration.
func (s *State) readDeclarations(ctx context.Context) (*wire.Catalog, error) {
	key, value := kv.CatalogKey(0), s.Base.Catalog
	err := s.log.Read(ctx, s.Span, recordfile.KeyRange{Start: key, End: kv.GetSuccessor(key)}, func(record recordfile.Record) {
		value = bytes.Clone(record.Payload)
	})
	if err != nil || len(value) == 0 {
		return nil, err
	}
	decoded, err := catalog.Decode(value)
	return decoded.CloneStored(), err
}

// checkDeclarations looks up the catalog, because a DeclarationWriter moves no cursor.
func checkDeclarations(ctx context.Context, db *client.Client, expected *wire.Catalog) error {
	value, err := readCatalogValue(db.Scan(ctx, getCatalogRange()))
	if err != nil {
		return err
	}
	actual, err := catalog.Decode(value)
	if err != nil {
		return err
	}
	for _, policy := range expected.Policies {
		declared := catalog.FindPolicy(actual.CloneStored(), policy.Prefix)
		if declared == nil {
			return job.ErrProgressLost
		}
		merged := declared.CloneVT()
		if proto.Merge(merged, policy); !proto.Equal(merged, declared) {
			return job.ErrProgressLost
		}
	}
	return nil
}

// requireNoImmutablePrefix refuses a target whose policies would refuse the replay. Any writer can start a
// restore's job, so an exemption for it would let every writer change immutable rows.
func requireNoImmutablePrefix(txn *client.Txn) error {
	value, err := readCatalogValue(txn.Scan(getCatalogRange()))
	if err != nil {
		return err
	}
	declared, err := catalog.Decode(value)
	for _, policy := range declared.ListPolicies() {
		if policy.ImmutableMs != 0 {
			return fmt.Errorf("the prefix %.80q is already immutable: remove that policy first; the restore declares the backup's policies at its end", policy.Prefix)
		}
	}
	return err
}

package recordfile_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/continuous"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestEncoderFaultFailsTheBackup(t *testing.T) {
	db := localclustertest.OpenClient(t, localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, ShardCount: 1, OmitStandby: true}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	key, value := []byte("key"), []byte(rand.Text()+rand.Text()+rand.Text())
	root, err := objectstore.Open(t.TempDir())
	if err := errors.Join(err, db.Put(ctx, key, value)); err != nil {
		t.Fatal(err)
	}
	recordfile.InjectEncoderFault(t, value)
	requireFailure := func(store objectstore.Store, err error) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(err), "does not decode to its input") {
			t.Errorf("the backup to %s returned %v, expected the encoder fault", store, err)
		}
		if _, err := backup.Verify(t.Context(), store, backup.RestoreOptions{}, new(bulk.Progress)); err == nil {
			t.Errorf("the failed backup in %s is restorable", store)
		}
	}
	_, err = backup.Create(ctx, db, root.Join("single"), backup.CreateOptions{}, new(bulk.Progress))
	requireFailure(root.Join("single"), err)

	options := continuous.Options{Retention: time.Hour, BaseInterval: time.Hour, SegmentInterval: 100 * time.Millisecond, Logger: slog.New(slog.DiscardHandler)}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return continuous.Run(ctx, db, root.Join("continuous"), options) })
	group.Go(func() (err error) {
		for err == nil {
			err = db.Put(ctx, key, value)
		}
		return err
	})
	requireFailure(root.Join("continuous"), group.Wait())
}

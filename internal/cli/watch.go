package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
	"github.com/jinhai-freight/plimsoll/internal/sys/heap"
)

// watchMemoryBytes leaves room for garbage. The live heap is so small that it would otherwise be collected after every batch.
const watchMemoryBytes = 512 << 20

// standbySnapshotTimeout is how long the standby gets to pin a snapshot before the primary is asked.
const standbySnapshotTimeout = 10 * time.Second

type watchFlags struct {
	options          client.WatchOptions
	prefix, token    string
	printsSnapshot   bool
	resolvedInterval time.Duration
}

func newWatchCommand(a *app) *cobra.Command {
	var watch watchFlags
	// This precedes the parsing of --until 0s.
	startTime := time.Now().Truncate(time.Second)
	command := &cobra.Command{
		Use:   "watch",
		Short: "Print committed transactions as JSON Lines",
		Long: `Print one JSON line per committed transaction, in commit order, until interrupted.
Each line has a token, with which --resume continues after that line.

A time has its zone, as in 2027-01-08T09:30:00Z, or is a duration before now, such as 10m.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if watch.options.Prefix = []byte(watch.prefix); command.Flags().Changed("resume") {
				if watch.options.Resume, err = client.ParseResumeToken(watch.token); err != nil {
					return err
				}
			}
			if start, end := watch.options.StartTime, watch.options.EndTime; !end.IsZero() && end.Before(start) {
				return fmt.Errorf("--until is %s, which is before --since at %s", timeFlag{&end}, timeFlag{&start})
			} else if !end.IsZero() && watch.printsSnapshot && end.Before(startTime) {
				return fmt.Errorf("--until is %s, but --snapshot prints the current rows; use --until 0s to end after the snapshot", timeFlag{&end})
			}
			heap.Start(command.Context(), watchMemoryBytes, func() int64 { return 0 })
			return a.withClient(command.Context(), func(ctx context.Context, db *client.Client) error {
				return watch.run(ctx, db, jsonl.NewFeedWriter(a.stdout))
			})
		},
	}
	flags, options := command.Flags(), &watch.options
	flags.StringVar(&watch.prefix, "prefix", "", "print only the changes to keys that start with `prefix`")
	flags.StringVar(&watch.token, "resume", "", "start after the line that had this `token`")
	flags.Var(timeFlag{&options.StartTime}, "since", "start at this time")
	flags.BoolVar(&watch.printsSnapshot, "snapshot", false, "first print the rows of a snapshot, and then every later change")
	flags.Var(timeFlag{&options.EndTime}, "until", "exit at this time")
	flags.IntVar(&options.PartitionCount, "partitions", 1, "share the transactions among this `number` of consumers")
	flags.IntVar(&options.Partition, "partition", 0, "this consumer's `index` among them, from 0")
	flags.DurationVar(&watch.resolvedInterval, "resolved", 0, "also print the resolved timestamp and its token at this `interval`")
	flags.BoolVar(&options.Standby, "standby", false, "prefer the standby site")
	flags.BoolVar(&options.Unconfirmed, "unconfirmed", false, "do not wait for the standby; a forced promotion can lose what was printed")
	command.MarkFlagsMutuallyExclusive("resume", "since", "snapshot")
	command.MarkFlagsMutuallyExclusive("partitions", "snapshot")
	command.MarkFlagsRequiredTogether("partitions", "partition")
	return command
}

func (w watchFlags) run(ctx context.Context, db *client.Client, output *jsonl.FeedWriter) (err error) {
	if w.printsSnapshot {
		if w.options.After, err = w.printSnapshot(ctx, db, output); err != nil {
			return err
		}
	}
	// The next batches are received and decoded while one is printed.
	batches := make(chan *client.ChangeBatch, 1)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return w.printBatches(batches, output) })
	err = w.receiveBatches(ctx, db, batches)
	close(batches)
	return cmp.Or(group.Wait(), err)
}

// receiveBatches returns nil if ctx is canceled, unless the feed has an end that it has not reached.
func (w watchFlags) receiveBatches(ctx context.Context, db *client.Client, batches chan<- *client.ChangeBatch) error {
	for batch, err := range db.Watch(ctx, w.options) {
		if err == nil {
			select {
			case batches <- batch:
				continue
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if errors.Is(err, context.Canceled) && w.options.EndTime.IsZero() {
			break
		} else if errors.Is(err, context.Canceled) {
			return errors.New("interrupted before --until: continue with --resume and the last token")
		}
		return err
	}
	return nil
}

func (w watchFlags) printBatches(batches <-chan *client.ChangeBatch, output *jsonl.FeedWriter) error {
	// The first batch is empty, and its token ends a snapshot.
	isResolvedDue, lastResolved := w.printsSnapshot, time.Time{}
	for batch := range batches {
		if w.resolvedInterval > 0 && time.Since(lastResolved) >= w.resolvedInterval {
			isResolvedDue, lastResolved = true, time.Now()
		}
		if err := output.WriteBatch(batch, isResolvedDue); err != nil {
			return err
		}
		isResolvedDue = false
	}
	return nil
}

// openSnapshot falls back to the primary, as the feed does.
func (w watchFlags) openSnapshot(ctx context.Context, db *client.Client) (*client.Snapshot, error) {
	options := client.SnapshotOptions{MaxAge: client.AnyAge, Unconfirmed: true, Label: "watch"}
	if w.options.Standby {
		standbyContext, cancel := context.WithTimeout(ctx, standbySnapshotTimeout)
		defer cancel()
		options.Standby = true
		if snapshot, err := db.OpenSnapshot(standbyContext, options); !errors.Is(err, client.ErrUnavailable) {
			return snapshot, err
		}
		options.Standby = false
	}
	return db.OpenSnapshot(ctx, options)
}

func (w watchFlags) printSnapshot(ctx context.Context, db *client.Client, output *jsonl.FeedWriter) (client.ReadPoint, error) {
	snapshot, err := w.openSnapshot(ctx, db)
	if err != nil {
		return client.ReadPoint{}, err
	}
	defer snapshot.Close()
	// The first batch arrives once the feed may deliver everything that the snapshot has.
	for _, err := range db.Watch(ctx, client.WatchOptions{After: snapshot.ReadPoint(), Prefix: w.options.Prefix, Standby: w.options.Standby, Unconfirmed: w.options.Unconfirmed}) {
		if err != nil {
			return client.ReadPoint{}, fmt.Errorf("wait for the standby to confirm the snapshot: %w", err)
		}
		break
	}
	return snapshot.ReadPoint(), output.WriteRows(snapshot.Scan(ctx, client.PrefixRange(w.options.Prefix)))
}

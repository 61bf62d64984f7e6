package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/jsonl"
)

// The output of scan is buffered, so that a retried read prints nothing twice.
const (
	maxScanRowCount = 100_000
	maxScanBytes    = 64 << 20
)

type scanOutput struct {
	Rows []jsonl.Record `json:"rows"`
	// The next key is present if the range has more rows. It is the next page's --start or, with --reverse, its --end.
	NextKey       *string `json:"next_key,omitempty"`
	NextKeyBase64 []byte  `json:"next_key_base64,omitempty"`
	standbyAge
}

type scanCommand struct {
	dataFlags
	app        *app
	start, end string
	limit      int
	source     sourceFlags
	reverse    bool
}

func newScanCommand(a *app) *cobra.Command {
	scan := &scanCommand{app: a}
	command := &cobra.Command{
		Use:   "scan [PREFIX]",
		Short: "List rows in key order",
		Long:  "List rows in key order, at one timestamp. Use export to list everything.",
		Example: `  plimsoll scan 'shipment/{42}/'
  plimsoll scan --start a --end m --limit 10
  plimsoll scan 'event/{42}/' --reverse --limit 20`,
		Args: cobra.MaximumNArgs(1),
	}
	command.Flags().StringVar(&scan.start, "start", "", "first `key`, inclusive")
	command.Flags().StringVar(&scan.end, "end", "", "last `key`, exclusive")
	command.Flags().IntVar(&scan.limit, "limit", 1000, "maximum row `count`")
	command.Flags().BoolVar(&scan.reverse, "reverse", false, "list in descending key order, from the end of the range")
	scan.source.register(command, "read from the standby site")
	return scan.bind(a, command, scan.run)
}

// buildRange intersects the prefix, if there is one, with --start and --end.
func (s *scanCommand) buildRange(prefixes [][]byte) (client.Range, error) {
	if s.limit < 1 || s.limit > maxScanRowCount {
		return client.Range{}, fmt.Errorf("--limit is %d, expected 1 to %d: use export for more", s.limit, maxScanRowCount)
	}
	bounds, err := s.decodeAll(s.start, s.end)
	if err != nil {
		return client.Range{}, err
	}
	keyRange := client.Range{Start: bounds[0], End: bounds[1], Reverse: s.reverse}
	if len(prefixes) == 0 {
		return keyRange, nil
	}
	prefixRange := client.PrefixRange(prefixes[0])
	for _, bound := range bounds {
		if len(bound) > 0 && !bytes.HasPrefix(bound, prefixes[0]) {
			return client.Range{}, errors.New("--start and --end must begin with PREFIX")
		}
	}
	if len(keyRange.Start) == 0 {
		keyRange.Start = prefixRange.Start
	}
	if len(keyRange.End) == 0 {
		keyRange.End = prefixRange.End
	}
	return keyRange, nil
}

func (s *scanCommand) run(ctx context.Context, db *client.Client, arguments [][]byte) error {
	keyRange, err := s.buildRange(arguments)
	if err != nil {
		return err
	}
	var rows []client.Row
	var nextKey []byte
	age, err := s.app.viewSite(ctx, db, s.source, func(txn *client.Txn) (err error) {
		rows, nextKey, err = readPage(txn, keyRange, s.limit)
		return err
	})
	if err != nil {
		return err
	}
	output := scanOutput{Rows: make([]jsonl.Record, len(rows)), standbyAge: age}
	for index, row := range rows {
		output.Rows[index] = jsonl.NewRecord(row)
	}
	if nextKey != nil {
		output.NextKey, output.NextKeyBase64 = jsonl.SplitField(nextKey)
	}
	err = s.app.print(output, func(w io.Writer) {
		for _, row := range rows {
			fmt.Fprintf(w, "%s\t%s\n", formatField(row.Key), formatField(row.Value))
		}
	})
	if nextKey != nil && !s.app.isJSON() {
		continuation := "the next key is"
		if s.reverse {
			continuation = "continue with --end"
		}
		s.app.reportProgress("stopped after %d rows; %s %s", len(rows), continuation, formatField(nextKey))
	}
	return err
}

// readPage returns up to limit rows, and the bound of the next page, if there is one.
func readPage(txn *client.Txn, keyRange client.Range, limit int) (rows []client.Row, nextKey []byte, err error) {
	keyRange.Limit = limit + 1
	byteCount := 0
	for row, err := range txn.Scan(keyRange) {
		if err != nil {
			return nil, nil, err
		}
		if len(rows) == limit || byteCount >= maxScanBytes {
			if keyRange.Reverse {
				return rows, rows[len(rows)-1].Key, nil
			}
			return rows, row.Key, nil
		}
		rows = append(rows, row)
		byteCount += len(row.Key) + len(row.Value)
	}
	return rows, nil, nil
}

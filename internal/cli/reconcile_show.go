package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

func newReconcileShowCommand(a *app) *cobra.Command {
	var idPaths []string
	command := &cobra.Command{
		Use:   "show ID... | --ids-from FILE",
		Short: "Look up lost transactions by their transaction IDs",
		Long: `Look up lost transactions by their transaction IDs.

Writes the entries of up to 10,000 transactions as "reconcile export" does, purged
ones included. It fails if the log has no entry for one of them.`,
		RunE: func(command *cobra.Command, ids []string) error {
			if len(ids)+len(idPaths) == 0 {
				return fmt.Errorf("pass transaction IDs or --ids-from (see %s --help)", command.CommandPath())
			}
			lookup := transactionLookup{}
			if err := a.collectIDs(ids, idPaths, lookup.addID); err != nil {
				return err
			}
			return a.withReconciliationLog(command.Context(), func(connection *adminclient.Connection) error {
				return a.showLostTransactions(command.Context(), connection, lookup)
			})
		},
	}
	addIDsFromFlag(command, &idPaths)
	return command
}

func addIDsFromFlag(command *cobra.Command, paths *[]string) {
	command.Flags().StringArrayVar(paths, "ids-from", nil, "read IDs from this `FILE`, or from stdin if it is -")
}

// transactionLookup is the set of the transaction IDs for which no entry has been found yet.
type transactionLookup map[kv.TxnID]bool

func (lookup transactionLookup) addID(text string) error {
	id, err := reconcile.ParseTransactionID(text)
	if lookup[id] = true; len(lookup) > reconcile.MaxPageSize {
		return fmt.Errorf("one lookup accepts at most %d IDs: search the output of `plimsoll reconcile export`", reconcile.MaxPageSize)
	}
	return err
}

func (a *app) showLostTransactions(ctx context.Context, connection *adminclient.Connection, lookup transactionLookup) error {
	request, incompleteReason := &pb.FindLostTransactionsRequest{}, ""
	for id := range lookup {
		request.TransactionIds = append(request.TransactionIds, id.Append(nil))
	}
	for hasMore := true; hasMore; hasMore = request.After != "" {
		response, err := connection.FindLostTransactions(ctx, request)
		if err != nil {
			return err
		}
		if err := writeLostRecords(a.stdout, response.Transactions); err != nil {
			return err
		}
		for _, entry := range response.Transactions {
			id, _ := kv.DecodeTxnID(entry.TransactionId) // It is one of the request's.
			delete(lookup, id)
		}
		request.After, incompleteReason = response.Next, cmp.Or(incompleteReason, response.IncompleteReason)
	}
	return lookup.describeMissing(incompleteReason)
}

// describeMissing returns an error unless every transaction has been found.
func (lookup transactionLookup) describeMissing(incompleteReason string) error {
	var texts []string
	for _, id := range slices.SortedFunc(maps.Keys(lookup), kv.TxnID.Compare) {
		texts = append(texts, id.String())
	}
	switch {
	case len(texts) == 0:
		return nil
	case incompleteReason != "":
		return fmt.Errorf("the reconciliation log has no transaction %s so far, but %s", strings.Join(texts, ", "), incompleteReason)
	default:
		return fmt.Errorf("the reconciliation log has no transaction %s", strings.Join(texts, ", "))
	}
}

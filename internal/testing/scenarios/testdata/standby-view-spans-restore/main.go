// The probe commits two rows in one transaction. One ViewStandby reads the first, waits for the file that its first argument names, and reads the second.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

func requireNoError(err error) {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
}

func waitForFile(path string) {
	for _, err := os.Stat(path); err != nil; _, err = os.Stat(path) {
		time.Sleep(20 * time.Millisecond)
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	db, err := client.Open(ctx, client.Config{Endpoints: os.Args[2:]})
	requireNoError(err)
	var transaction client.OneShot
	transaction.Put([]byte("debit"), []byte("100"))
	transaction.Put([]byte("credit"), []byte("100"))
	commit, err := db.Commit(ctx, &transaction)
	requireNoError(err)
	_, err = db.WaitForStandby(ctx, commit)
	requireNoError(err)
	var debit, credit client.Value
	err = db.ViewStandbyWithMaxAge(ctx, client.AnyAge, func(txn *client.Txn) (err error) {
		if debit, err = txn.Get([]byte("debit")); err != nil {
			return err
		}
		fmt.Println("ready")
		waitForFile(os.Args[1])
		credit, err = txn.Get([]byte("credit"))
		return err
	})
	fmt.Printf("ViewStandby returned %v, with debit %q and credit %q\n", err, debit.Data, credit.Data)
	if err == nil && debit.Found != credit.Found {
		os.Exit(1)
	}
}

// The probe reads one key from the standby, before and after the marker file appears.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
)

func main() {
	ctx := context.Background()
	db, err := client.Open(ctx, client.Config{Endpoints: strings.Split(os.Args[1], ",")})
	if err != nil {
		panic(err)
	}
	for _, label := range []string{"ready", "second"} {
		for _, err := os.Stat(os.Args[2]); label == "second" && err != nil; _, err = os.Stat(os.Args[2]) {
			time.Sleep(100 * time.Millisecond)
		}
		var value client.Value
		err := db.ViewStandbyWithMaxAge(ctx, client.AnyAge, func(txn *client.Txn) (err error) {
			value, err = txn.Get([]byte("invoice/1"))
			return err
		})
		switch {
		case errors.Is(err, client.ErrHistoryDiverged):
			fmt.Println(label, "diverged")
		case err != nil:
			fmt.Println(label, err)
		default:
			fmt.Println(label, string(value.Data))
		}
	}
}

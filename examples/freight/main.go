// Command freight shows how an application uses the Go client: it books a
// shipment, bills it with an idempotency key, and lists shipments through a
// secondary index.
//
//	plimsoll local up
//	go run ./examples/freight --endpoint HOST:PORT
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/jinhai-freight/plimsoll/client"
)

func main() {
	endpoint := flag.String("endpoint", "", "client `address` of any node, as printed by plimsoll local up")
	flag.Parse()
	if err := run(context.Background(), client.Config{Endpoints: []string{*endpoint}}, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, config client.Config, output io.Writer) error {
	db, err := client.Open(ctx, config)
	if err != nil {
		return err
	}
	defer db.Close()

	shipment := Shipment{ID: rand.Text()[:8], Customer: "acme", Status: statusBooked, PriceCents: 1200}
	if err := bookShipment(ctx, db, shipment); err != nil {
		return err
	}
	fmt.Fprintln(output, "booked shipment", shipment.ID)

	// The second call stands for a request that the caller repeats after a timeout.
	for range 2 {
		invoice, err := billShipment(ctx, db, "request-"+shipment.ID, shipment.ID)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "invoice %s: %d cents\n", invoice.ID, invoice.AmountCents)
	}

	billed, err := listShipments(ctx, db, shipment.Customer, statusBilled)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "billed shipments of %s: %d\n", shipment.Customer, len(billed))
	return nil
}

package main

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func checkError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("got error %v, expected %v", err, expected)
	}
}

func TestFreightExample(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true})
	db, ctx := localclustertest.OpenClient(t, cluster), t.Context()
	cheap := Shipment{ID: "cheap", Customer: "a}/b", Status: statusBooked, PriceCents: 700}
	expensive := Shipment{ID: "expensive", Customer: cheap.Customer, Status: statusBooked, PriceCents: creditLimitCents}
	checkError(t, errors.Join(bookShipment(ctx, db, cheap), bookShipment(ctx, db, expensive)), nil)
	checkError(t, bookShipment(ctx, db, cheap), errAlreadyBooked)
	for _, invalid := range []Shipment{{ID: "1", Customer: "M\xfcller"}, {ID: "\xfc", Customer: "acme"}, {ID: "2", Customer: "acme", Status: "\xfc"}} {
		checkError(t, bookShipment(ctx, db, invalid), errNotUTF8)
	}

	invoices := make([]Invoice, 8)
	var repeats errgroup.Group
	for index := range invoices {
		repeats.Go(func() (err error) {
			invoices[index], err = billShipment(ctx, db, "first", cheap.ID)
			return err
		})
	}
	checkError(t, repeats.Wait(), nil)
	if distinct := slices.Compact(invoices); len(distinct) != 1 {
		t.Errorf("one request ID produced the invoices %v", distinct)
	}
	_, err := billShipment(ctx, db, "second", cheap.ID)
	checkError(t, err, errNotBillable)
	_, err = billShipment(ctx, db, "third", expensive.ID)
	checkError(t, err, errCreditLimit)
	if balance, err := db.Get(ctx, buildAccountKey(cheap.Customer)); err != nil || string(balance.Data) != "-700" {
		t.Errorf("the balance is %q with error %v, expected -700", balance.Data, err)
	}
	for status, expectedID := range map[string]string{statusBilled: cheap.ID, statusBooked: expensive.ID} {
		if shipments, err := listShipments(ctx, db, cheap.Customer, status); err != nil || len(shipments) != 1 || shipments[0].ID != expectedID {
			t.Errorf("the %s shipments are %v with error %v, expected only %s", status, shipments, err, expectedID)
		}
	}

	config, err := cluster.LoadClientConfig()
	checkError(t, err, nil)
	var output strings.Builder
	checkError(t, run(ctx, config, &output), nil)
	if !strings.HasSuffix(output.String(), "billed shipments of acme: 1\n") {
		t.Errorf("unexpected output:\n%s", &output)
	}
}

package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"

	"github.com/jinhai-freight/plimsoll/client"
)

const (
	creditLimitCents = 1_000_000
	revenueAccount   = "revenue"
)

var (
	errNotBillable = errors.New("the shipment is not in the booked state")
	errCreditLimit = errors.New("the customer's credit limit would be exceeded")
)

// billShipment creates the invoice and moves its amount between two accounts.
//
// requestID is an idempotency key. The response is stored under it in the same
// transaction, so a caller that got a timeout or client.ErrOutcomeUnknown can
// repeat the call: it gets the same invoice, and the customer is charged once.
func billShipment(ctx context.Context, db *client.Client, requestID, shipmentID string) (Invoice, error) {
	var invoice Invoice
	err := db.Update(ctx, func(txn *client.Txn) (err error) {
		var isRepeated bool
		if invoice, isRepeated, err = getRecord[Invoice](txn, buildRequestKey(requestID)); err != nil || isRepeated {
			return err
		}
		if invoice, err = createInvoice(txn, shipmentID); err != nil {
			return err
		}
		txn.Put(buildRequestKey(requestID), encodeRecord(invoice))
		return nil
	})
	switch {
	case errors.Is(err, client.ErrConditionFailed):
		return Invoice{}, errCreditLimit
	case err != nil:
		return Invoice{}, err
	case invoice.ShipmentID != shipmentID:
		return Invoice{}, fmt.Errorf("request ID %q was already used for shipment %q", requestID, invoice.ShipmentID)
	}
	return invoice, nil
}

func createInvoice(txn *client.Txn, shipmentID string) (Invoice, error) {
	shipment, _, err := getRecord[Shipment](txn, buildShipmentKey(shipmentID))
	if err != nil {
		return Invoice{}, err
	}
	if shipment.Status != statusBooked {
		return Invoice{}, errNotBillable
	}
	setStatus(txn, shipment, statusBilled)
	invoice := Invoice{ID: rand.Text()[:8], ShipmentID: shipmentID, AmountCents: shipment.PriceCents}
	txn.Put(buildInvoiceKey(shipmentID), encodeRecord(invoice))
	// Adds do not conflict with each other, although every invoice touches the revenue account.
	txn.AddBounded(buildAccountKey(shipment.Customer), -invoice.AmountCents, -creditLimitCents, math.MaxInt64)
	txn.Add(buildAccountKey(revenueAccount), invoice.AmountCents)
	return invoice, nil
}

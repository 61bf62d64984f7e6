package main

import (
	"context"
	"errors"
	"unicode/utf8"

	"github.com/jinhai-freight/plimsoll/client"
)

var (
	errAlreadyBooked = errors.New("the shipment ID is already booked")
	errNotUTF8       = errors.New("the shipment's ID, customer or status is not valid UTF-8")
)

// bookShipment inserts a shipment and its index entry. It reads nothing, so a
// one-shot transaction does it in one round trip.
func bookShipment(ctx context.Context, db *client.Client, shipment Shipment) error {
	// JSON would replace the invalid bytes, and the record would then name other keys than the index.
	if !utf8.ValidString(shipment.ID) || !utf8.ValidString(shipment.Customer) || !utf8.ValidString(shipment.Status) {
		return errNotUTF8
	}
	var transaction client.OneShot
	transaction.RequireAbsent(buildShipmentKey(shipment.ID))
	transaction.Put(buildShipmentKey(shipment.ID), encodeRecord(shipment))
	transaction.Put(buildIndexKey(shipment), []byte(shipment.ID))
	_, err := db.Commit(ctx, &transaction)
	if errors.Is(err, client.ErrConditionFailed) {
		return errAlreadyBooked
	}
	return err
}

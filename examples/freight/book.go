package main

import (
	"context"
	"errors"

	"github.com/jinhai-freight/plimsoll/client"
)

var errAlreadyBooked = errors.New("the shipment ID is already booked")

// bookShipment inserts a shipment and its index entry. It reads nothing, so a
// one-shot transaction does it in one round trip.
func bookShipment(ctx context.Context, db *client.Client, shipment Shipment) error {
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

package main

import (
	"context"
	"encoding/json"

	"github.com/jinhai-freight/plimsoll/client"
)

// The secondary index has one key per shipment, ordered by customer and status.
// The customer is the hash tag, so a look-up scans one shard. Entries change in
// the same transaction as their shipment, so the two always agree.

func indexPrefix(customer, status string) []byte {
	return buildKey("shipments-by-customer", customer, "/"+status+"/")
}

func buildIndexKey(shipment Shipment) []byte {
	return append(indexPrefix(shipment.Customer, shipment.Status), shipment.ID...)
}

// setStatus rewrites shipment and moves its index entry.
func setStatus(txn *client.Txn, shipment Shipment, status string) {
	txn.Delete(buildIndexKey(shipment))
	shipment.Status = status
	txn.Put(buildIndexKey(shipment), []byte(shipment.ID))
	txn.Put(buildShipmentKey(shipment.ID), encodeRecord(shipment))
}

// listShipments reads the index and the shipments at one snapshot.
func listShipments(ctx context.Context, db *client.Client, customer, status string) ([]Shipment, error) {
	var shipments []Shipment
	err := db.View(ctx, func(txn *client.Txn) error {
		var keys [][]byte
		for entry, err := range txn.Scan(client.PrefixRange(indexPrefix(customer, status))) {
			if err != nil {
				return err
			}
			keys = append(keys, buildShipmentKey(string(entry.Value)))
		}
		values, err := txn.GetMany(keys)
		if err != nil {
			return err
		}
		// The function may run again, so it replaces the result instead of appending to it.
		shipments = make([]Shipment, len(values))
		for index, value := range values {
			if err := json.Unmarshal(value.Data, &shipments[index]); err != nil {
				return err
			}
		}
		return nil
	})
	return shipments, err
}

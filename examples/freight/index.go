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

func indexKey(shipment Shipment) []byte {
	return append(indexPrefix(shipment.Customer, shipment.Status), shipment.ID...)
}

// setStatus rewrites shipment and moves its index entry.
func setStatus(txn *client.Txn, shipment Shipment, status string) {
	txn.Delete(indexKey(shipment))
	shipment.Status = status
	txn.Put(indexKey(shipment), []byte(shipment.ID))
	txn.Put(shipmentKey(shipment.ID), encodeRecord(shipment))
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
			keys = append(keys, shipmentKey(string(entry.Value)))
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

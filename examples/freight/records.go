package main

import (
	"encoding/json"
	"fmt"
	"net/url"

	"github.com/jinhai-freight/plimsoll/client"
)

const (
	statusBooked = "booked"
	statusBilled = "billed"
)

// Shipment is stored as JSON under shipmentKey.
type Shipment struct {
	ID         string `json:"id"`
	Customer   string `json:"customer"`
	Status     string `json:"status"`
	PriceCents int64  `json:"price_cents"`
}

// Invoice is stored as JSON under invoiceKey.
type Invoice struct {
	ID          string `json:"id"`
	ShipmentID  string `json:"shipment_id"`
	AmountCents int64  `json:"amount_cents"`
}

// buildKey escapes id, so that a brace or slash in it cannot change the key's
// structure. The braces are the hash tag: keys with the same id share a shard.
func buildKey(table, id, suffix string) []byte {
	return fmt.Appendf(nil, "%s/{%s}%s", table, url.PathEscape(id), suffix)
}

func buildShipmentKey(shipmentID string) []byte { return buildKey("shipment", shipmentID, "") }
func buildInvoiceKey(shipmentID string) []byte  { return buildKey("shipment", shipmentID, "/invoice") }
func buildAccountKey(name string) []byte        { return buildKey("account", name, "") }
func buildRequestKey(requestID string) []byte   { return buildKey("request", requestID, "") }

// getRecord decodes the value of key, and reports whether there is one.
func getRecord[Record any](txn *client.Txn, key []byte) (record Record, found bool, err error) {
	value, err := txn.Get(key)
	if err != nil || !value.Found {
		return record, false, err
	}
	err = json.Unmarshal(value.Data, &record)
	return record, true, err
}

// encodeRecord cannot fail, because both types hold only strings and integers.
func encodeRecord[Record Shipment | Invoice](record Record) []byte {
	data, _ := json.Marshal(record)
	return data
}

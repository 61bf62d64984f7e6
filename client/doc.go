// Package client is the Go client of Plimsoll.
//
//	db, err := client.Open(ctx, client.Config{Endpoints: []string{"10.0.0.1:7400"}})
//	...
//	err = db.Update(ctx, func(txn *client.Txn) error {
//		shipment, err := txn.Get([]byte("shipment/{42}"))
//		if err != nil {
//			return err
//		}
//		txn.Put([]byte("shipment/{42}"), markDelivered(shipment.Data))
//		txn.Add([]byte("account/{7}"), -1200)
//		return nil
//	})
//
// A Client is safe for concurrent use and batches concurrent calls, so open one
// per process. Calls block, except Submit, which is for the highest rates.
//
// The package maintains these invariants:
//
//   - Every attempt has a new transaction ID, and is applied at most once. A new
//     attempt starts only after a definite answer that the previous one did not
//     commit. A lost reply is resolved on another node, and not sent again. Only the
//     retry of a one-shot transaction whose upload took over 10 s has no ID.
//   - Every error except ErrOutcomeUnknown means that nothing was written.
//   - No request goes to a timeline that the Client knows to have a descendant.
//   - Within a timeline, the standby reads of one Client never go back in time.
package client

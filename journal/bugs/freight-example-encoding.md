# `examples/freight` corrupted its index and charged another account if a name was not UTF-8.

- **Found by** an independent tester (a model), on clients, with the customer `M\xfcller`.
- **Cause:** `json.Marshal` replaced the byte. Booking built its keys from the original name, and billing from the stored one.
- **Fix:** `bookShipment`, through which every record enters, refuses such text.
- **Cost:** none.
- **Test:** `TestFreightExample`.

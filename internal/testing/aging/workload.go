package main

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/sys/background"
)

const (
	shardCount         = 64
	checkpointInterval = 10e9 // The difference between the timestamps of two checkpoints.
	// commitsPerSecond counts the transactions whose shipment is on the shard.
	commitsPerSecond    = 150_000 / shardCount
	shipmentsPerAccount = 50
	// nominalShipmentBytes is about what a shipment, its invoice, 2.6 events and 0.4 declarations take on disk.
	nominalShipmentBytes = 700
	// loadBatchBytes is the size of a piece of a full copy.
	loadBatchBytes = 256 << 20
	fieldLabels    = `","consignee_reference":","port_of_loading_id":"","container_seal_code":","harmonized_tariff":["`
)

// rowKind is ascending in key order.
type rowKind int

const (
	account rowKind = iota
	declaration
	event
	invoice
	shipment
	rowKindCount
)

var (
	keyPrefixes = [rowKindCount]string{"freight/account/{", "freight/declaration/{", "freight/event/{", "freight/invoice/{", "freight/shipment/{"}
	valueBytes  = [rowKindCount]int{declaration: 1024, event: 128, invoice: 256, shipment: 256}
	// rowsPerFiveIDs gives the initial rows the proportions that the transactions add them in.
	rowsPerFiveIDs = [rowKindCount]int{account: 5, declaration: 2, event: 13, invoice: 5, shipment: 5}
)

func appendNumber(key []byte, number int) []byte {
	for shift := 36; shift >= 0; shift -= 4 {
		key = append(key, "0123456789abcdef"[number>>shift&15])
	}
	return key
}

// appendKey appends the key of a row, or for events and declarations the prefix of those of one shipment.
func appendKey(key []byte, kind rowKind, id int) []byte {
	// The shard has one ID in shardCount, at irregular distances.
	return append(appendNumber(append(key, keyPrefixes[kind]...), id*shardCount+int(uint32(id*id)*2654435761>>26)), '}')
}

// workload generates the changes of one shard under the freight transactions.
type workload struct {
	random               *rand.Rand
	commitsPerCheckpoint int
	population
	timestamp  kv.Timestamp
	key, value []byte
}

// population describes the rows. Each checkpoint stores it as its metadata.
type population struct {
	// The IDs of shipments and accounts count from zero.
	ShipmentCount, AccountCount, RowCount int
	// ShipmentBytes is the measured counterpart of nominalShipmentBytes.
	ShipmentBytes float64
}

func (p population) getLiveBytes() float64 { return float64(p.ShipmentCount) * p.ShipmentBytes }

// resume continues from the last checkpoint of base, and returns false if there is none.
func (w *workload) resume(base storage.Base) (bool, error) {
	view, err := base.NewView()
	if err != nil {
		return false, err
	}
	defer view.Close()
	meta, err := view.ReadMeta()
	if len(meta) == 0 {
		return false, err
	}
	w.timestamp, w.random = view.Timestamp(), rand.New(rand.NewPCG(1, uint64(view.Timestamp())))
	return true, json.Unmarshal(meta[0].Value, &w.population)
}

func newWorkload(shipmentCount, commitsPerCheckpoint int) *workload {
	return &workload{
		random: rand.New(rand.NewPCG(1, 0)), commitsPerCheckpoint: commitsPerCheckpoint,
		population: population{ShipmentCount: shipmentCount, AccountCount: shipmentCount/shipmentsPerAccount + 1}, timestamp: 1.8e18,
	}
}

// drawZipf returns an ID below count. Ranks are scrambled, and move with each checkpoint.
func (w *workload) drawZipf(count int, exponent float64) int {
	power := 1 - exponent
	rank := int(math.Pow(1+w.random.Float64()*(math.Pow(float64(count), power)-1), 1/power))
	return (rank*2654435761 + int(w.timestamp/checkpointInterval)*1_000_003) % count
}

// newChange returns a change that is valid until the next call. Its value compresses about 2:1, and starts with a hash of its key.
func (w *workload) newChange(kind rowKind, id int) storage.Change {
	w.key = appendKey(w.key[:0], kind, id)
	change := storage.Change{Kind: kv.Put, Version: w.timestamp - kv.Timestamp(w.random.Int64N(checkpointInterval))}
	switch kind {
	case account:
		change.Kind, change.Key, change.Amount = kv.Add, w.key, w.random.Int64N(2_000_000)-1_000_000
		return change
	case declaration, event:
		w.RowCount++
		w.key = appendNumber(append(w.key, '/'), w.RowCount*512+w.random.IntN(512))
	}
	value := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(w.value[:0], xxhash.Sum64(w.key)), 1)
	for offset := 0; len(value) < valueBytes[kind]; offset = (offset + 24) % len(fieldLabels) {
		value = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(value, w.random.Uint64()), w.random.Uint64())
		value = append(value, fieldLabels[offset:offset+24]...)
	}
	w.value, change.Key, change.Value = value, w.key, value[:valueBytes[kind]]
	return change
}

// loadRows writes the initial rows in key order, as a full copy does.
func (w *workload) loadRows(base storage.Base, batchBytes int) error {
	batch, err := base.NewBatch(false)
	byteCount := 0
	for kind := range rowKindCount {
		idCount := w.ShipmentCount
		if kind == account {
			idCount = w.AccountCount
		}
		for index := 0; index < idCount*rowsPerFiveIDs[kind]/5 && err == nil; index++ {
			change := w.newChange(kind, index*5/rowsPerFiveIDs[kind])
			err = batch.Append(change)
			if byteCount += len(change.Key) + len(change.Value); byteCount >= batchBytes && err == nil {
				if byteCount, err = 0, batch.Commit(w.timestamp, nil); err == nil {
					batch, err = base.NewBatch(false)
				}
			}
		}
	}
	if w.RowCount += w.AccountCount + 2*w.ShipmentCount; err != nil {
		return err
	}
	return batch.Commit(w.timestamp, nil)
}

// drawTransactions returns the IDs of the rows that the transactions of one checkpoint write.
func (w *workload) drawTransactions() (ids [rowKindCount][]int) {
	add := func(id int, kinds ...rowKind) {
		for _, kind := range kinds {
			ids[kind] = append(ids[kind], id)
		}
	}
	// Beside a node, drawing must not hold a processor for longer than a compaction does.
	var yielder background.Yielder
	for range w.commitsPerCheckpoint {
		yielder.CountRow()
		percentile := w.random.IntN(100)
		switch {
		case percentile < 55:
			add(w.drawZipf(w.ShipmentCount, 0.6), shipment, event)
		case percentile < 65:
			add(w.random.IntN(w.ShipmentCount), declaration, event)
		case percentile < 90:
			add(w.ShipmentCount, shipment, invoice)
			if w.ShipmentCount++; w.ShipmentCount%shipmentsPerAccount == 0 {
				add(w.AccountCount, account)
				w.AccountCount++
			}
		default:
			add(w.drawZipf(w.ShipmentCount, 0.6), invoice)
		}
		// The shard gets as many postings from other shards' transactions as its own make there.
		for count := 2 + w.random.IntN(4); percentile >= 65 && count > 0; count-- {
			add(w.drawZipf(w.AccountCount, 0.99), account)
		}
	}
	return ids
}

func (w *workload) writeCheckpoint(base storage.Base) error {
	batch, err := base.NewBatch(true)
	if err != nil {
		return err
	}
	defer batch.Abort()
	w.timestamp += checkpointInterval
	for index, ids := range w.drawTransactions() {
		kind := rowKind(index)
		if background.RunStep(func() { slices.Sort(ids) }); kind != event && kind != declaration {
			ids = slices.Compact(ids)
		}
		for _, id := range ids {
			if err := batch.Append(w.newChange(kind, id)); err != nil {
				return err
			}
		}
	}
	encoded, err := json.Marshal(w.population)
	if err != nil {
		return err
	}
	return batch.Commit(w.timestamp, []storage.Meta{{Key: "population", Value: encoded}})
}

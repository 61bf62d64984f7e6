package main

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"github.com/magiconair/properties"
	"github.com/pingcap/go-ycsb/pkg/util"

	"github.com/jinhai-freight/plimsoll/client"
)

// database implements ycsb.DB. A record is one value that holds all its fields.
type database struct {
	*client.Client
	codec *util.RowCodec
}

func openDatabase(ctx context.Context, settings *properties.Properties) (*database, error) {
	db, err := client.Open(ctx, client.Config{Endpoints: strings.Split(settings.GetString("endpoints", ""), ",")})
	if err != nil {
		return nil, err
	}
	return &database{Client: db, codec: util.NewRowCodec(settings)}, nil
}

func buildKey(table, key string) []byte { return []byte(table + "/" + key) }

func (*database) InitThread(ctx context.Context, _, _ int) context.Context { return ctx }

func (*database) CleanupThread(context.Context) {}

func (db *database) decodeRecord(key string, value client.Value, fields []string) (map[string][]byte, error) {
	if !value.Found {
		return nil, fmt.Errorf("record %s not found", key)
	}
	return db.codec.Decode(value.Data, fields)
}

func (db *database) Read(ctx context.Context, table, key string, fields []string) (map[string][]byte, error) {
	value, err := db.Get(ctx, buildKey(table, key))
	if err != nil {
		return nil, err
	}
	return db.decodeRecord(key, value, fields)
}

// Scan merges all shards, because the keys have no hash tag.
func (db *database) Scan(ctx context.Context, table, startKey string, count int, fields []string) ([]map[string][]byte, error) {
	keyRange := client.PrefixRange(buildKey(table, ""))
	keyRange.Start, keyRange.Limit = buildKey(table, startKey), count
	var records []map[string][]byte
	for row, err := range db.Client.Scan(ctx, keyRange) {
		if err != nil {
			return nil, err
		}
		record, err := db.codec.Decode(row.Value, fields)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// Update is a read-modify-write transaction, because it replaces only some fields.
func (db *database) Update(ctx context.Context, table, key string, fields map[string][]byte) error {
	return db.Client.Update(ctx, func(txn *client.Txn) error {
		value, err := txn.GetForUpdate(buildKey(table, key))
		if err != nil {
			return err
		}
		record, err := db.decodeRecord(key, value, nil)
		if err != nil {
			return err
		}
		maps.Copy(record, fields)
		encoded, err := db.codec.Encode(nil, record)
		txn.Put(buildKey(table, key), encoded)
		return err
	})
}

func (db *database) Insert(ctx context.Context, table, key string, fields map[string][]byte) error {
	encoded, err := db.codec.Encode(nil, fields)
	if err != nil {
		return err
	}
	return db.Put(ctx, buildKey(table, key), encoded)
}

func (db *database) Delete(ctx context.Context, table, key string) error {
	return db.Client.Delete(ctx, buildKey(table, key))
}

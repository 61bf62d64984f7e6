package pebblebase

import "github.com/jinhai-freight/plimsoll/internal/storage"

// Format version 1 cannot record pins, because a Pebble snapshot ends with its process.

func (*base) Pin(string, storage.View) error { return nil }

func (*base) Unpin(string) error { return nil }

func (*base) OpenPins() (map[string]storage.View, error) { return map[string]storage.View{}, nil }

package membase

import (
	"bytes"
	"maps"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// WriteSpoolPage implements storage.Spool.
func (engine *Engine) WriteSpoolPage(id storage.SpoolPageID, data []byte) error {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	engine.spool[id] = bytes.Clone(data)
	return nil
}

// ReadSpoolPage implements storage.Spool.
func (engine *Engine) ReadSpoolPage(id storage.SpoolPageID) ([]byte, error) {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	return bytes.Clone(engine.spool[id]), nil
}

// ListSpoolPages implements storage.Spool.
func (engine *Engine) ListSpoolPages() ([]storage.SpoolPageID, error) {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(engine.spool), storage.SpoolPageID.Compare), nil
}

// DeleteSpoolPage implements storage.Spool.
func (engine *Engine) DeleteSpoolPage(id storage.SpoolPageID) error {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	delete(engine.spool, id)
	return nil
}

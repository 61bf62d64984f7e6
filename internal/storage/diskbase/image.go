package diskbase

import (
	"errors"
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

// GetImageBytes implements storage.ImageSource.
func (v *view) GetImageBytes() int64 {
	if v.state.FormatVersion == levelsFormatVersion || v.levels != nil {
		return 0
	}
	return v.tables.GetImageBytes()
}

// imageReader implements storage.ImageReader.
type imageReader struct {
	view   *view
	tables *tiers.ImageReader
}

func (v *view) NewImageReader() storage.ImageReader { return imageReader{v, v.tables.NewImageReader()} }

func (r imageReader) ReadImage(data []byte, offset int64) error {
	return r.view.withRows(func() error { return r.tables.ReadImage(data, offset) })
}

// imageWriter implements storage.ImageWriter.
type imageWriter struct {
	base   *base
	tables *tiers.ImageWriter
	meta   []storage.Meta
}

// NewImageWriter implements storage.ImageTarget.
func (b *base) NewImageWriter(meta []storage.Meta) (storage.ImageWriter, bool) {
	if !b.format.allowsTiers() || b.state.Load().hasLevels() {
		return nil, false
	}
	tables, ok := b.tree.NewImageWriter()
	return &imageWriter{b, tables, meta}, ok
}

func (w *imageWriter) Append(data []byte) error {
	return w.base.withUse(func() error {
		edit, err := w.tables.Append(data)
		if edit == nil {
			return err
		}
		withoutRows := batch{base: w.base}
		if err := w.base.commitEdit(edit, func(next *state) error { return withoutRows.updateState(next, 0, w.meta) }); err != nil {
			return fmt.Errorf("%w: %w", storage.ErrPieceNotCommitted, err)
		}
		return nil
	})
}

func (w *imageWriter) Close() {
	w.tables.Close()
	w.base.compactor.requestStep()
}

// WriteSeedImage implements storage.SeedTarget.
func (b *base) WriteSeedImage(read func(write func(data []byte) error) error) error {
	if !b.format.gate.Allows(version.V6) {
		return errors.New("the tables of another deployment need the formats of deployment version 6")
	}
	created, ok := b.NewImageWriter(nil)
	if !ok {
		return fmt.Errorf("%s already has rows", b.directory)
	}
	w := created.(*imageWriter)
	defer w.Close()
	w.tables.MarkAsSeed()
	if err := read(w.Append); err != nil {
		return err
	}
	edit, err := w.tables.FinishSeed()
	if err != nil {
		return err
	}
	return b.withUse(func() error { return b.commitEdit(edit, func(*state) error { return nil }) })
}

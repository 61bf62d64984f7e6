//go:build !linux

package diskread

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// queue is never created: asynchronous I/O needs Linux.
type queue struct{}

func startQueue() (*queue, error) { return nil, errors.ErrUnsupported }
func (*queue) enqueue([]*Request) {}
func (*queue) poll()              {}
func (*queue) stop() error        { return nil }

func getAlignment(vfs.File) int { return 1 }
func setDirect(vfs.File) bool   { return false }

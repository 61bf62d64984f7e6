//go:build !linux

package diskread

import "errors"

// queue is never created: asynchronous I/O needs Linux.
type queue struct{}

func startQueue() (*queue, error) { return nil, errors.ErrUnsupported }
func (*queue) enqueue([]*Request) {}
func (*queue) poll()              {}
func (*queue) stop() error        { return nil }

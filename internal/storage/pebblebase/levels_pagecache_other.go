//go:build !linux

package pebblebase

import "errors"

func readFromPageCache(int, []byte, int64) (isComplete bool, err error) {
	return false, errors.ErrUnsupported
}

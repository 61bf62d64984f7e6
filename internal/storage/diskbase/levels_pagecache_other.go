//go:build !linux

package diskbase

import "errors"

func readFromPageCache(int, []byte, int64) (isComplete bool, err error) {
	return false, errors.ErrUnsupported
}

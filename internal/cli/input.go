package cli

import (
	"fmt"
	"io"
	"os"
)

// openInput opens a file, or standard input for "-".
func (a *app) openInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(a.stdin), nil
	}
	return os.Open(path)
}

// readInput reads a file, or standard input for "-", of at most maxBytes bytes.
func (a *app) readInput(path string, maxBytes int) ([]byte, error) {
	input, err := a.openInput(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	data, err := io.ReadAll(io.LimitReader(input, int64(maxBytes)+1))
	if len(data) > maxBytes {
		return nil, fmt.Errorf("the input has more than the limit of %d bytes", maxBytes)
	}
	return data, err
}

package cli

import (
	"context"
	"fmt"
	"io"
	"os"
)

// openInput opens a file, or standard input for "-". A read fails once the command is interrupted, even if the input is silent.
func (a *app) openInput(path string) (_ io.ReadCloser, err error) {
	source := io.NopCloser(a.stdin)
	if path != "-" {
		if source, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	reader, writer := io.Pipe()
	ctx := a.command.Context()
	context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	go func() {
		defer source.Close()
		_, err := io.Copy(writer, source)
		writer.CloseWithError(err)
	}()
	return reader, nil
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

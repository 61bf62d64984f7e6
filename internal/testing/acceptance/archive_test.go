package acceptance

import (
	"archive/tar"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
)

// writeArchive stores directory in the tar file path, with Zstandard compression.
func writeArchive(path, directory string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	// The window covers the logs of all nodes, which repeat each other.
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(128<<20))
	if err != nil {
		return errors.Join(err, file.Close())
	}
	archive := tar.NewWriter(compressor)
	return errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), compressor.Close(), file.Close())
}

// extractArchive reverses writeArchive.
func extractArchive(path, directory string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := extractFile(filepath.Join(directory, header.Name), header, archive); err != nil {
			return err
		}
	}
}

func extractFile(path string, header *tar.Header, archive io.Reader) error {
	if header.Typeflag == tar.TypeDir {
		return os.MkdirAll(path, 0o700)
	}
	content, err := io.ReadAll(archive)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

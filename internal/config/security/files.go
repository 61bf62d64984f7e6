package security

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// AdminClientName names the client certificate that is created with a deployment.
const AdminClientName = "admin"

// Directory is the path of a deployment's TLS directory.
type Directory string

// CABundlePath names the certificates of all trusted authorities.
func (d Directory) CABundlePath() string { return filepath.Join(string(d), "ca.crt") }

// AuthorityPath names the certificate and key that sign new certificates. Nodes do not need it.
func (d Directory) AuthorityPath() string { return filepath.Join(string(d), "ca-key.pem") }

// NodePath names a node's certificate and key.
func (d Directory) NodePath(node kv.NodeID) string {
	return filepath.Join(string(d), fmt.Sprintf("node-%d.pem", node))
}

// ClientPath names a client's certificate and key.
func (d Directory) ClientPath(name string) string {
	return filepath.Join(string(d), "client-"+name+".pem")
}

// TokensPath names the hashes of the bearer tokens.
func (d Directory) TokensPath() string { return filepath.Join(string(d), "tokens.json") }

func readKeyPair(path string) (*tls.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, fmt.Errorf("%s must hold a certificate and its key: %w", path, err)
	}
	return &pair, nil
}

func readCertificatePool(path string) (*x509.CertPool, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// ErrInvalidFile means that a node cannot tell which credentials are valid.
var ErrInvalidFile = errors.New("the node's credentials file is invalid or unreadable")

// watchedFile caches the parsed contents of a file and rereads it when it changes.
type watchedFile[T any] struct {
	path string
	read func(path string) (T, error)

	mutex sync.Mutex
	info  os.FileInfo // Nil if the file was absent at the last attempt.
	value T
	// failingSince is the first of the failed reads since value was read, or zero.
	failingSince time.Time
}

func watchFile[T any](path string, read func(string) (T, error)) (*watchedFile[T], error) {
	info, _ := os.Stat(path) // read reports a missing file, if that is an error.
	value, err := read(path)
	return &watchedFile[T]{path: path, read: read, info: info, value: value}, err
}

// get returns the last valid contents.
func (w *watchedFile[T]) get() T {
	value, _ := w.getCurrent()
	return value
}

// getCurrent returns the last valid contents, with ErrInvalidFile once the file has been invalid for timing.InvalidCredentialsFileTimeout.
// It repeats a failed read, because a change of the owner or mode repairs a file without changing its version.
func (w *watchedFile[T]) getCurrent() (T, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	info, _ := os.Stat(w.path)
	isChanged := !isSameVersion(info, w.info)
	if !isChanged && w.failingSince.IsZero() {
		return w.value, nil
	}
	w.info = info
	value, err := w.read(w.path)
	if err == nil {
		w.value, w.failingSince = value, time.Time{}
		return value, nil
	}
	if isChanged {
		slog.Error("credentials file is invalid or unreadable", "path", w.path, "error", err)
	}
	if w.failingSince.IsZero() {
		w.failingSince = time.Now()
	}
	if time.Since(w.failingSince) < timing.InvalidCredentialsFileTimeout {
		return w.value, nil
	}
	return w.value, fmt.Errorf("%w: %s", ErrInvalidFile, filepath.Base(w.path))
}

func isSameVersion(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

package security

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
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

// watchedFile caches the parsed contents of a file and rereads it when it changes.
type watchedFile[T any] struct {
	path string
	read func(path string) (T, error)

	mutex sync.Mutex
	info  os.FileInfo // Nil if the file was absent at the last attempt.
	value T
}

func watchFile[T any](path string, read func(string) (T, error)) (*watchedFile[T], error) {
	info, _ := os.Stat(path) // read reports a missing file, if that is an error.
	value, err := read(path)
	return &watchedFile[T]{path: path, read: read, info: info, value: value}, err
}

// get returns the current contents. An invalid replacement, such as a half-copied
// file, is logged once and leaves the previous contents in use.
func (w *watchedFile[T]) get() T {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	info, _ := os.Stat(w.path)
	if isSameVersion(info, w.info) {
		return w.value
	}
	w.info = info
	if value, err := w.read(w.path); err != nil {
		slog.Error("credentials file is invalid; keeping its previous contents", "path", w.path, "error", err)
	} else {
		w.value = value
	}
	return w.value
}

func isSameVersion(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

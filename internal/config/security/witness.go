package security

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// witnessIdentity has no role. Its certificate only proves a server, so it opens no connection to a node.
var witnessIdentity = Identity{Node: kv.WitnessNode, Name: "witness"}

var errWitnessAsCaller = errors.New("the certificate of the witness cannot act as a node or a client")

// IsWitness reports whether the identity is that of the witness.
func (i Identity) IsWitness() bool { return i.Node == kv.WitnessNode }

// WitnessPath names the witness's certificate and key.
func (d Directory) WitnessPath() string { return filepath.Join(string(d), "witness.pem") }

// LoadWitnessCredentials is LoadCredentials for the witness.
func LoadWitnessCredentials(cfg *config.Config) (*Credentials, error) {
	credentials, err := loadCredentials(cfg, Directory(cfg.Security.TLSDirectory).WitnessPath(), kv.WitnessNode)
	if err != nil {
		return nil, fmt.Errorf("%w; the witness needs ca.crt, and the witness.pem that `plimsoll cert renew --witness` issues", err)
	}
	return credentials, nil
}

// IssueWitnessCertificate writes a new key and a certificate for witness. Nodes check only its identity,
// so its one host is that of the HTTP address, and no client accepts it at the address of a node elsewhere.
func (a *Authority) IssueWitnessCertificate(witness *config.Witness, validity time.Duration) error {
	host, _, err := net.SplitHostPort(witness.HTTPAddress)
	if err != nil {
		return err
	}
	return a.issue(addServerHosts(a.newLeafTemplate(witnessIdentity, validity), []string{host}), a.directory.WitnessPath())
}

package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/sys/fsutil"
)

const (
	// DefaultValidity is the lifetime of node and client certificates.
	DefaultValidity   = 2 * 365 * 24 * time.Hour
	authorityValidity = 10 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates, for machines whose clocks are behind.
	clockSkewAllowance = 24 * time.Hour
)

// Authority signs a deployment's certificates and writes them to its TLS directory.
type Authority struct {
	directory    Directory
	deploymentID string
	signer       *tls.Certificate
}

// CreateCertificates fills the TLS directory of cfg with a new authority, a
// certificate for each node, the witness and the admin client. It replaces no key or certificate.
func CreateCertificates(cfg *config.Config) error {
	a := &Authority{directory: Directory(cfg.Security.TLSDirectory), deploymentID: cfg.DeploymentID}
	if err := os.MkdirAll(string(a.directory), 0o700); err != nil {
		return err
	}
	if err := a.directory.checkNoCertificates(); err != nil {
		return err
	}
	if err := a.replaceSigner(nil); err != nil {
		return err
	}
	if err := a.RenewAll(cfg.Nodes, DefaultValidity); err != nil {
		return err
	}
	if cfg.Witness != nil {
		if err := a.IssueWitnessCertificate(cfg.Witness, DefaultValidity); err != nil {
			return err
		}
	}
	return a.IssueClientCertificate(AdminClientName, RoleAdmin, DefaultValidity)
}

// checkNoCertificates fails if d has any key or certificate. A node's or client's
// machine has only some of the files, and a new authority would issue those again.
func (d Directory) checkNoCertificates() error {
	if _, err := os.Lstat(d.CABundlePath()); err == nil {
		return fmt.Errorf("%s already exists", d.CABundlePath())
	}
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".pem" {
			return fmt.Errorf("%s already exists", filepath.Join(string(d), entry.Name()))
		}
	}
	return err
}

// LoadAuthority reads the signing key from the TLS directory of cfg.
func LoadAuthority(cfg *config.Config) (*Authority, error) {
	directory := Directory(cfg.Security.TLSDirectory)
	signer, err := readKeyPair(directory.AuthorityPath())
	if err != nil {
		return nil, fmt.Errorf("load the CA key: %w", err)
	}
	return &Authority{directory: directory, deploymentID: cfg.DeploymentID, signer: signer}, nil
}

// IssueNodeCertificate writes a new key and a certificate that is valid for the
// hosts of node's addresses and for loopback.
func (a *Authority) IssueNodeCertificate(node config.Node, validity time.Duration) error {
	hosts := []string{"localhost", "127.0.0.1", "::1"}
	for _, address := range []string{node.PeerAddress, node.ClientAddress, node.HTTPAddress} {
		if host, _, err := net.SplitHostPort(address); err == nil && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return a.issue(addServerHosts(a.newLeafTemplate(newNodeIdentity(node.ID), validity), hosts), a.directory.NodePath(node.ID))
}

// addServerHosts makes template valid for a server at hosts, if there are any, and returns it.
func addServerHosts(template *x509.Certificate, hosts []string) *x509.Certificate {
	if len(hosts) == 0 {
		return template
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// IssueClientCertificate writes a new key and a certificate that grants role. With hosts, it also serves TLS there.
func (a *Authority) IssueClientCertificate(name string, role Role, validity time.Duration, hosts ...string) error {
	identity, err := NewClientIdentity(name, role, Restrictions{})
	if err != nil {
		return err
	}
	return a.ReplaceClientCertificate(identity, validity, hosts...)
}

// ReplaceClientCertificate is IssueClientCertificate for a result of NewClientIdentity.
func (a *Authority) ReplaceClientCertificate(identity Identity, validity time.Duration, hosts ...string) error {
	return a.writeClientCertificate(identity, validity, hosts, fsutil.ReplaceFile)
}

// CreateClientCertificate is ReplaceClientCertificate for a new name. Its error matches fs.ErrExist if the name has a file.
func (a *Authority) CreateClientCertificate(identity Identity, validity time.Duration, hosts ...string) error {
	return a.writeClientCertificate(identity, validity, hosts, fsutil.CreateFile)
}

// fileWriter is fsutil.CreateFile or fsutil.ReplaceFile.
type fileWriter func(path string, data []byte, permissions fs.FileMode) error

func (a *Authority) writeClientCertificate(identity Identity, validity time.Duration, hosts []string, writeFile fileWriter) error {
	return a.writeKeyPair(addServerHosts(a.newLeafTemplate(identity, validity), hosts), a.directory.ClientPath(identity.Name), writeFile)
}

// RenewAll issues new certificates for nodes, and for every client and the witness in the directory.
func (a *Authority) RenewAll(nodes []config.Node, validity time.Duration) error {
	for _, node := range nodes {
		if err := a.IssueNodeCertificate(node, validity); err != nil {
			return err
		}
	}
	certificates, err := a.directory.ListCertificates(a.deploymentID)
	if err != nil {
		return err
	}
	for _, certificate := range certificates {
		if certificate.Identity.Node != 0 && !certificate.Identity.IsWitness() {
			continue
		}
		hosts := slices.Clone(certificate.leaf.DNSNames)
		for _, ip := range certificate.leaf.IPAddresses {
			hosts = append(hosts, ip.String())
		}
		if err := a.issue(addServerHosts(a.newLeafTemplate(certificate.Identity, validity), hosts), certificate.Path); err != nil {
			return err
		}
	}
	return nil
}

// Rotate makes a new authority the signer and adds it to the CA bundle. Earlier
// certificates stay valid until RetirePrevious.
func (a *Authority) Rotate() error {
	bundle, err := os.ReadFile(a.directory.CABundlePath())
	if err != nil {
		return err
	}
	return a.replaceSigner(bundle)
}

// RetirePrevious removes every authority but the signer from the CA bundle. It
// refuses while a certificate in the directory depends on a removed one.
func (a *Authority) RetirePrevious() error {
	certificates, err := a.directory.ListCertificates(a.deploymentID)
	if err != nil {
		return err
	}
	for _, certificate := range certificates {
		if certificate.leaf.CheckSignatureFrom(a.signer.Leaf) != nil {
			return fmt.Errorf("%s is signed by a previous authority; renew or delete it first", certificate.Path)
		}
	}
	return fsutil.ReplaceFile(a.directory.CABundlePath(), encodeCertificate(a.signer.Leaf.Raw), 0o644)
}

// replaceSigner writes the bundle before the key, so that after a crash the signer is still trusted.
func (a *Authority) replaceSigner(previousBundle []byte) error {
	// The random suffix keeps the subjects of successive authorities distinct.
	template := newTemplate(fmt.Sprintf("Plimsoll CA %s %.8s", a.deploymentID, rand.Text()), authorityValidity)
	template.KeyUsage = x509.KeyUsageCertSign
	template.IsCA = true
	certificate, key, err := createKeyPair(template, nil)
	if err != nil {
		return err
	}
	crossCertificate, err := a.crossSign(certificate)
	if err != nil {
		return err
	}
	if err := fsutil.ReplaceFile(a.directory.CABundlePath(), slices.Concat(certificate, previousBundle), 0o644); err != nil {
		return err
	}
	if err := fsutil.ReplaceFile(a.directory.AuthorityPath(), slices.Concat(certificate, crossCertificate, key), 0o600); err != nil {
		return err
	}
	a.signer, err = readKeyPair(a.directory.AuthorityPath())
	return err
}

// crossSign returns the next authority's certificate as signed by the current one, or nil if that cannot
// sign authorities. Issued certificates include it, so a client that trusts only the current one accepts them.
func (a *Authority) crossSign(nextPEM []byte) ([]byte, error) {
	if a.signer == nil || a.signer.Leaf.MaxPathLenZero {
		return nil, nil
	}
	block, _ := pem.Decode(nextPEM)
	next, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, err
	}
	signed, err := x509.CreateCertificate(rand.Reader, next, a.signer.Leaf, next.PublicKey, a.signer.PrivateKey)
	return encodeCertificate(signed), err
}

func (a *Authority) issue(template *x509.Certificate, path string) error {
	return a.writeKeyPair(template, path, fsutil.ReplaceFile)
}

func (a *Authority) writeKeyPair(template *x509.Certificate, path string, writeFile fileWriter) error {
	certificate, key, err := createKeyPair(template, a.signer)
	if err != nil {
		return err
	}
	for _, intermediate := range a.signer.Certificate[1:] {
		certificate = append(certificate, encodeCertificate(intermediate)...)
	}
	return writeFile(path, slices.Concat(certificate, key), 0o600)
}

func (a *Authority) newLeafTemplate(identity Identity, validity time.Duration) *x509.Certificate {
	template := newTemplate(identity.Name, validity)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	if !identity.IsWitness() {
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	}
	template.URIs = []*url.URL{identity.formatURI(a.deploymentID)}
	return template
}

func newTemplate(commonName string, validity time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             now.Add(-clockSkewAllowance),
		NotAfter:              now.Add(validity),
		BasicConstraintsValid: true,
	}
}

// createKeyPair returns a certificate and its new key in PEM. A nil signer makes it self-signed.
func createKeyPair(template *x509.Certificate, signer *tls.Certificate) (certificate, key []byte, err error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, privateKey.Public(), signer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(privateKey)
	return encodeCertificate(certificateDER), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), err
}

// CertificateInfo describes a node's or client's certificate file.
type CertificateInfo struct {
	Path     string
	Identity Identity
	Expiry   time.Time
	leaf     *x509.Certificate
}

// ListCertificates describes the node and client certificates in d.
func (d Directory) ListCertificates(deploymentID string) ([]CertificateInfo, error) {
	entries, err := os.ReadDir(string(d))
	if err != nil {
		return nil, err
	}
	var certificates []CertificateInfo
	for _, entry := range entries {
		path := filepath.Join(string(d), entry.Name())
		if filepath.Ext(path) != ".pem" || path == d.AuthorityPath() {
			continue
		}
		pair, err := readKeyPair(path)
		if err != nil {
			return nil, err
		}
		identity, err := extractIdentity(pair.Leaf, deploymentID)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certificates = append(certificates, CertificateInfo{Path: path, Identity: identity, Expiry: pair.Leaf.NotAfter, leaf: pair.Leaf})
	}
	return certificates, nil
}

// Package security issues and checks a deployment's credentials.
//
// Every certificate is signed by an authority in the deployment's CA bundle and
// names its holder in a URI, so a peer is authenticated as one node of one
// deployment whatever address it is reached at. Clients present a certificate or
// a bearer token; tokens are stored only as SHA-256 hashes. A node rereads each
// file when it changes, so credentials are replaced without a restart. A
// certificate shares one file with its key, so replacing the pair is atomic.
package security

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Role is a client's permission level. Each role includes the lower ones.
type Role uint8

// The roles, in ascending order. The zero Role permits nothing.
const (
	// RoleMonitor permits status and metrics, and no keys or values.
	RoleMonitor Role = iota + 1
	RoleRead
	RoleWrite
	RoleAdmin
)

var roleNames = map[Role]string{RoleMonitor: "monitor", RoleRead: "read", RoleWrite: "write", RoleAdmin: "admin"}

// ParseRole reverses Role.String.
func ParseRole(name string) (Role, error) {
	for role, roleName := range roleNames {
		if strings.EqualFold(name, roleName) {
			return role, nil
		}
	}
	return 0, fmt.Errorf("role %q is not monitor, read, write or admin", name)
}

func (r Role) String() string { return roleNames[r] }

// MarshalText implements encoding.TextMarshaler.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Role) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRole(string(text))
	return err
}

// Identity is an authenticated node or client.
type Identity struct {
	// Node is zero for a client, and kv.WitnessNode for the witness.
	Node kv.NodeID
	// Name identifies the holder in logs and errors.
	Name string
	// Role is RoleAdmin for a node.
	Role Role
	// Scope and Limits are zero unless Role is RoleRead or RoleWrite.
	Scope  Scope
	Limits Limits
}

// Authorize returns an error unless the identity has at least the required role.
func (i Identity) Authorize(required Role) error {
	if i.Role < required {
		return fmt.Errorf("%q has role %s, and this request needs role %s", i.Name, i.Role, required)
	}
	return nil
}

const (
	uriScheme = "plimsoll"
	// restrictedClientKind starts the path of a URI with restrictions. Releases that would ignore the query refuse that path.
	restrictedClientKind = "restricted-client"
)

var clientNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

func newNodeIdentity(node kv.NodeID) Identity {
	return Identity{Node: node, Name: fmt.Sprintf("node-%d", node), Role: RoleAdmin}
}

// formatURI returns plimsoll://DEPLOYMENT followed by /node/ID, /client/ROLE/NAME, /restricted-client/ROLE/NAME?QUERY or /witness.
func (i Identity) formatURI(deploymentID string) *url.URL {
	path := fmt.Sprintf("/client/%s/%s", i.Role, i.Name)
	query := i.GetRestrictions().formatQuery()
	if query != "" {
		path = fmt.Sprintf("/%s/%s/%s", restrictedClientKind, i.Role, i.Name)
	} else if i.IsWitness() {
		path = "/witness"
	} else if i.Node != 0 {
		path = fmt.Sprintf("/node/%d", i.Node)
	}
	return &url.URL{Scheme: uriScheme, Host: deploymentID, Path: path, RawQuery: query}
}

// extractIdentity returns the holder that certificate names. It does not verify the signature.
func extractIdentity(certificate *x509.Certificate, deploymentID string) (Identity, error) {
	for _, uri := range certificate.URIs {
		if uri.Scheme != uriScheme {
			continue
		}
		if uri.Host != deploymentID {
			return Identity{}, fmt.Errorf("certificate %q belongs to deployment %q, not %q", certificate.Subject.CommonName, uri.Host, deploymentID)
		}
		return parseIdentityURI(uri.Path, uri.RawQuery)
	}
	return Identity{}, fmt.Errorf("certificate %q has no %s:// URI", certificate.Subject.CommonName, uriScheme)
}

func parseIdentityURI(path, query string) (Identity, error) {
	restrictions, err := parseRestrictions(query)
	if err != nil {
		return Identity{}, err
	}
	switch parts := strings.Split(strings.TrimPrefix(path, "/"), "/"); {
	case restrictions.isUnrestricted() == (parts[0] == restrictedClientKind):
		return Identity{}, fmt.Errorf("certificate URI has path %q and query %q, but restrictions and /%s/ROLE/NAME require each other", path, query, restrictedClientKind)
	case path == "/witness":
		return witnessIdentity, nil
	case len(parts) == 2 && parts[0] == "node":
		if id, err := strconv.ParseUint(parts[1], 10, 16); err == nil && id != 0 {
			return newNodeIdentity(kv.NodeID(id)), nil
		}
	case len(parts) == 3 && (parts[0] == "client" || parts[0] == restrictedClientKind):
		if role, err := ParseRole(parts[1]); err == nil {
			return NewClientIdentity(parts[2], role, restrictions)
		}
	}
	return Identity{}, fmt.Errorf("certificate URI path %q is not /node/ID, /client/ROLE/NAME or /witness", path)
}

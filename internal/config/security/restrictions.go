package security

import (
	"errors"
	"fmt"
	"net/url"
	"strconv"
)

// The query parameters of a restricted client's certificate URI.
const (
	readPrefixParameter  = "read"
	writePrefixParameter = "write"
	byteRateParameter    = "max_bytes_per_second"
	snapshotsParameter   = "max_snapshots"
)

// Limits bounds a client's use of the deployment. Zero means no limit.
type Limits struct {
	// MaxBytesPerSecond applies to the sum of requests and responses at each node.
	MaxBytesPerSecond uint32 `json:"max_bytes_per_second,omitempty"`
	MaxSnapshotCount  uint32 `json:"max_snapshots,omitempty"`
}

// Restrictions narrows a client's role. The zero value restricts nothing.
type Restrictions struct {
	ReadPrefixes  []string `json:"read_prefixes,omitempty"`
	WritePrefixes []string `json:"write_prefixes,omitempty"`
	Limits
}

// NewClientIdentity validates the parts of a client's identity.
func NewClientIdentity(name string, role Role, restrictions Restrictions) (Identity, error) {
	if !clientNamePattern.MatchString(name) {
		return Identity{}, fmt.Errorf("client name %q is not 1 to 63 letters, digits, '.', '-' or '_'", name)
	}
	return restrictions.restrictIdentity(Identity{Name: name, Role: role})
}

func (r Restrictions) restrictIdentity(identity Identity) (Identity, error) {
	read, readErr := newPrefixList(r.ReadPrefixes)
	write, writeErr := newPrefixList(r.WritePrefixes)
	identity.Scope, identity.Limits = Scope{read, write}, r.Limits
	switch err := errors.Join(readErr, writeErr); {
	case err != nil:
		return Identity{}, err
	case !r.isUnrestricted() && identity.Role != RoleRead && identity.Role != RoleWrite:
		return Identity{}, fmt.Errorf("prefixes and limits need role read or write, not %s", identity.Role)
	case write != "" && identity.Role == RoleRead:
		return Identity{}, errors.New("a write prefix needs role write, not read")
	case write == "" && read != "" && identity.Role == RoleWrite:
		return Identity{}, errors.New("role write with a read prefix needs a write prefix too")
	}
	return identity, nil
}

// GetRestrictions reverses NewClientIdentity.
func (i Identity) GetRestrictions() Restrictions {
	return Restrictions{i.Scope.read.listPrefixes(), i.Scope.write.listPrefixes(), i.Limits}
}

func (r Restrictions) isUnrestricted() bool {
	return len(r.ReadPrefixes) == 0 && len(r.WritePrefixes) == 0 && r.Limits == Limits{}
}

func (r *Restrictions) mapLimitParameters() map[string]*uint32 {
	return map[string]*uint32{byteRateParameter: &r.MaxBytesPerSecond, snapshotsParameter: &r.MaxSnapshotCount}
}

func (r Restrictions) formatQuery() string {
	query := url.Values{readPrefixParameter: r.ReadPrefixes, writePrefixParameter: r.WritePrefixes}
	for name, limit := range r.mapLimitParameters() {
		if *limit != 0 {
			query.Set(name, fmt.Sprint(*limit))
		}
	}
	return query.Encode()
}

// parseRestrictions reverses formatQuery. It refuses an unknown parameter, which may be a misspelled restriction.
func parseRestrictions(rawQuery string) (Restrictions, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return Restrictions{}, fmt.Errorf("certificate URI query %q: %w", rawQuery, err)
	}
	r := Restrictions{ReadPrefixes: query[readPrefixParameter], WritePrefixes: query[writePrefixParameter]}
	query.Del(readPrefixParameter)
	query.Del(writePrefixParameter)
	for name, values := range query {
		limit := r.mapLimitParameters()[name]
		if limit == nil {
			return Restrictions{}, fmt.Errorf("certificate URI parameter %q is unknown", name)
		}
		value, err := strconv.ParseUint(values[0], 10, 32)
		if err != nil || len(values) > 1 {
			return Restrictions{}, fmt.Errorf("certificate URI parameter %s is %q, expected one unsigned 32-bit integer", name, values)
		}
		*limit = uint32(value)
	}
	return r, nil
}

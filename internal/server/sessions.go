package server

import (
	"crypto/tls"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/sys/connlimit"
)

// callOrigin describes where a call has come from, and the credentials that it presents.
type callOrigin struct {
	conn          *connlimit.Conn
	tlsState      *tls.ConnectionState
	authorization string
	// connections is the quota of conn's listener.
	connections *quota
}

// authenticate returns the current identity of the origin, or a status error.
func (o callOrigin) authenticate(credentials *security.Credentials) (security.Identity, error) {
	identity, err := credentials.Authenticate(o.tlsState, o.authorization)
	if err == nil {
		return identity, nil
	}
	code := pb.Error_UNAUTHENTICATED
	if errors.Is(err, security.ErrInvalidFile) {
		code = pb.Error_UNAVAILABLE
	} else if errors.Is(err, security.ErrStaleCertificate) {
		// Only a new handshake lets the client present its renewed certificate.
		o.conn.Close()
	}
	return identity, convertError(&pb.Error{Code: code, Message: err.Error()})
}

// session is the use of one connection by one identity. A proxy's connection has several.
type session struct {
	callOrigin
	identity security.Identity
	// requestBytes bounds the identity's part of the requestBudget, over all of its sessions.
	requestBytes *requestSemaphores
	// usage is shared by all sessions with the identity's name.
	usage *gateway.Caller
	// These are guarded by sessionTable.mutex.
	callers            map[*caller]struct{}
	hasConnectionQuota bool
}

// validate returns a status error unless the credentials still prove the session's identity.
func (s *session) validate(credentials *security.Credentials) error {
	identity, err := s.authenticate(credentials)
	if err == nil && identity != s.identity {
		return convertError(&pb.Error{Code: pb.Error_UNAUTHENTICATED, Message: "the name, role or restrictions of the credentials have changed"})
	}
	return err
}

// confirmConnection protects the connection from eviction, within the identity's share.
// Beyond that it is still served, but a new connection can replace it, so nobody is locked out.
func (s *session) confirmConnection() {
	if !s.hasConnectionQuota && s.connections.tryAcquire(quotaHolder{identity: s.identity}) {
		s.hasConnectionQuota = true
		s.conn.Confirm()
	}
}

type sessionKey struct {
	authorization string
	identity      security.Identity
}

// sessionTable ends the calls and connections whose credentials are no longer valid. It is safe for concurrent use.
type sessionTable struct {
	credentials       *security.Credentials
	requestLimitBytes int64

	mutex    sync.Mutex
	sessions map[*connlimit.Conn]map[sessionKey]*session
	// requestBytes has at most one entry per issued token or certificate name.
	requestBytes map[security.Identity]*requestSemaphores
}

func newSessionTable(credentials *security.Credentials, requestLimitBytes int64) *sessionTable {
	return &sessionTable{
		credentials: credentials, requestLimitBytes: requestLimitBytes,
		sessions: map[*connlimit.Conn]map[sessionKey]*session{}, requestBytes: map[security.Identity]*requestSemaphores{},
	}
}

// addCaller sets c.session. removeCaller must follow.
func (t *sessionTable) addCaller(c *caller, origin callOrigin, usage *gateway.CallerTable) {
	// A session lasts as long as its connection, so each spelling of a token must not get its own.
	origin.authorization = security.NormalizeAuthorization(origin.authorization)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := sessionKey{origin.authorization, c.identity}
	if c.session = t.sessions[origin.conn][key]; c.session == nil {
		if t.requestBytes[c.identity] == nil {
			t.requestBytes[c.identity] = newRequestSemaphores(t.requestLimitBytes, 0)
		}
		if t.sessions[origin.conn] == nil {
			t.sessions[origin.conn] = map[sessionKey]*session{}
		}
		c.session = &session{callOrigin: origin, identity: c.identity, requestBytes: t.requestBytes[c.identity], callers: map[*caller]struct{}{}}
		c.session.usage = usage.GetCaller(c.identity.Name)
		t.sessions[origin.conn][key] = c.session
		c.session.confirmConnection()
	}
	c.session.callers[c] = struct{}{}
}

func (t *sessionTable) removeCaller(c *caller) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(c.session.callers, c)
}

// checkSessions ends the invalid sessions, and forgets those of closed connections.
func (t *sessionTable) checkSessions() {
	var all []*session
	t.mutex.Lock()
	for _, sessions := range t.sessions {
		all = slices.AppendSeq(all, maps.Values(sessions))
	}
	t.mutex.Unlock()
	for _, current := range all {
		if current.conn.IsReleased() {
			t.removeSession(current)
		} else if err := current.validate(t.credentials); err != nil {
			for _, c := range t.removeSession(current) {
				c.abortCall(err)
			}
			time.AfterFunc(timing.RevokedConnectionDelay, func() { t.closeIfUnused(current.conn) })
		} else {
			t.mutex.Lock()
			current.confirmConnection()
			t.mutex.Unlock()
		}
	}
}

// removeSession returns the callers whose calls are open.
func (t *sessionTable) removeSession(removed *session) []*caller {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.sessions[removed.conn], sessionKey{removed.authorization, removed.identity}); len(t.sessions[removed.conn]) == 0 {
		delete(t.sessions, removed.conn)
	}
	if removed.hasConnectionQuota {
		removed.connections.release(quotaHolder{identity: removed.identity})
		if !slices.ContainsFunc(slices.Collect(maps.Values(t.sessions[removed.conn])), func(other *session) bool { return other.hasConnectionQuota }) {
			removed.conn.Unconfirm()
		}
	}
	return slices.Collect(maps.Keys(removed.callers))
}

// closeIfUnused frees the unread responses of a connection that no valid credentials use.
func (t *sessionTable) closeIfUnused(conn *connlimit.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sessions[conn] == nil {
		conn.Close()
	}
}

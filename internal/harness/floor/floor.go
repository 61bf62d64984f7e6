// Package floor measures the latency that a site's machines and network impose on an
// interactive transaction: four round trips and one sync, with no database work.
//
// A probe sends a read and then a commit to one machine, the leader. For each, the leader
// waits for the faster of two followers, which for the commit syncs one block first. The
// processes are separate from the nodes and the load generator, and have the highest priority.
package floor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/jinhai-freight/plimsoll/internal/config"
)

// DefaultPort follows a node's default peer port.
const DefaultPort = 7403

const (
	callTimeout    = 2 * time.Second
	redialInterval = 200 * time.Millisecond
	highestNice    = -20
)

// Request is one message of a probe.
type Request struct {
	// IsForLeader makes the receiver pass the request on to two followers.
	IsForLeader bool
	// IsCommit makes a follower sync its disk.
	IsCommit bool
}

// RaisePriority gives the process the highest priority, which needs CAP_SYS_NICE.
func RaisePriority() error {
	err := unix.Setpriority(unix.PRIO_PROCESS, 0, highestNice)
	// Linux has a priority per thread, which new threads inherit. Other systems have no such directory.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, parseErr := strconv.Atoi(thread.Name()); parseErr == nil && err == nil {
			err = unix.Setpriority(unix.PRIO_PROCESS, id, highestNice)
		}
	}
	return err
}

// replacePort returns address with the port of node's responder. The nodes of one host get consecutive ports.
func replacePort(address string, deployment *config.Config, node config.Node, firstPort int) string {
	getHost := func(address string) string {
		host, _, _ := net.SplitHostPort(address) // The configuration has been validated.
		return host
	}
	for _, other := range deployment.Nodes {
		if other.ID < node.ID && getHost(other.ClientAddress) == getHost(node.ClientAddress) {
			firstPort++
		}
	}
	return net.JoinHostPort(getHost(address), strconv.Itoa(firstPort))
}

// link is a connection to one responder. It is safe for concurrent use.
type link struct {
	address string
	// tlsConfig is nil without TLS, and client while there is no connection.
	tlsConfig *tls.Config
	client    atomic.Pointer[rpc.Client]
}

func (l *link) connect(ctx context.Context) error {
	if l.client.Load() != nil {
		return nil
	}
	dialer := &net.Dialer{Timeout: callTimeout}
	dial := dialer.DialContext
	if l.tlsConfig != nil {
		dial = (&tls.Dialer{NetDialer: dialer, Config: l.tlsConfig}).DialContext
	}
	socket, err := dial(ctx, "tcp", l.address)
	if err == nil {
		l.client.Store(rpc.NewClient(socket))
	}
	return err
}

func (l *link) disconnect() {
	if client := l.client.Swap(nil); client != nil {
		client.Close()
	}
}

// keepConnected returns when ctx ends.
func (l *link) keepConnected(ctx context.Context) {
	defer l.disconnect()
	for ctx.Err() == nil {
		_ = l.connect(ctx) // The machine may be down.
		select {
		case <-time.After(redialInterval):
		case <-ctx.Done():
		}
	}
}

func (l *link) call(request Request) error {
	client := l.client.Load()
	if client == nil {
		return fmt.Errorf("no connection to %s", l.address)
	}
	defer time.AfterFunc(callTimeout, l.disconnect).Stop()
	err := client.Call("Responder.Answer", request, new(bool))
	if _, isAnswer := errors.AsType[rpc.ServerError](err); err != nil && !isAnswer {
		l.disconnect()
	}
	return err
}

func listConnected(links []*link) []*link {
	return slices.DeleteFunc(slices.Clone(links), func(l *link) bool { return l.client.Load() == nil })
}

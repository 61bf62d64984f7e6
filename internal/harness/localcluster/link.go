package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/linkemu"
)

// The link emulator is a process of its own, controlled through files so that only
// the directory's owner can inject faults: a request is written to link.json and
// announced with SIGHUP, and the emulator confirms it in run/link-reply.json.
const (
	linkFileName      = "link.json"
	linkReplyFileName = "link-reply.json"
	linkReplyTimeout  = 30 * time.Second
	linkMaxProcs      = 4
)

// DefaultLinkDelay is the default one-way delay between the sites.
const DefaultLinkDelay = 60 * time.Millisecond

// Link describes both directions between the sites.
type Link struct {
	EastToWest linkemu.Settings `json:"east_to_west"`
	WestToEast linkemu.Settings `json:"west_to_east"`
}

// NewSymmetricLink returns a link with the same settings in both directions.
func NewSymmetricLink(settings linkemu.Settings) Link { return Link{settings, settings} }

// DefaultLink returns a link with DefaultLinkDelay and no faults.
func DefaultLink() Link { return NewSymmetricLink(linkemu.Settings{Delay: DefaultLinkDelay}) }

func (l Link) validate() error {
	if err := l.EastToWest.Validate(); err != nil {
		return err
	}
	return l.WestToEast.Validate()
}

// LinkStatus is the link's settings, and its traffic since the emulator started.
type LinkStatus struct {
	Link
	EastToWestBytes int64 `json:"east_to_west_bytes"`
	WestToEastBytes int64 `json:"west_to_east_bytes"`
}

type linkRequest struct {
	Sequence uint64 `json:"sequence"`
	Link
}

type linkReply struct {
	Sequence uint64 `json:"sequence"`
	LinkStatus
}

// SetLink returns once link is in effect.
func (c *Cluster) SetLink(ctx context.Context, link Link) error {
	_, err := c.UpdateLink(ctx, func(current *Link) { *current = link })
	return err
}

// UpdateLink changes the current settings with update, and returns once they are in effect.
func (c *Cluster) UpdateLink(ctx context.Context, update func(*Link)) (LinkStatus, error) {
	return c.exchangeWithLink(ctx, func() error { return c.link.signal(syscall.SIGHUP) }, update)
}

// FetchLinkStatus returns the link's settings and byte counts.
func (c *Cluster) FetchLinkStatus(ctx context.Context) (LinkStatus, error) {
	return c.UpdateLink(ctx, func(*Link) {})
}

// startLink starts the emulator, which also holds the port reservation, unless it is running.
func (c *Cluster) startLink(ctx context.Context) error {
	if c.link.getPID() != 0 {
		return nil
	}
	start := func() (err error) {
		if c.link.getPID() != 0 {
			return c.link.signal(syscall.SIGHUP)
		}
		sockets := c.takeReservation()
		if sockets == nil {
			if sockets, err = c.state.Ports.reserve(); err != nil {
				return err
			}
		}
		defer sockets.release()
		command := exec.Command(c.binary, "local", "run-link", "--dir", c.directory)
		command.Env = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", linkMaxProcs))
		command.ExtraFiles = sockets
		return c.link.start(command, c.isDetached)
	}
	_, err := c.exchangeWithLink(ctx, start, func(*Link) {})
	return err
}

// exchangeWithLink writes a request, calls notify and waits for the reply.
func (c *Cluster) exchangeWithLink(ctx context.Context, notify func() error, update func(*Link)) (LinkStatus, error) {
	lock := flock.New(c.getPath("run", "link.lock"))
	if err := lock.Lock(); err != nil {
		return LinkStatus{}, err
	}
	defer lock.Close()
	var previous linkRequest
	if err := readJSON(c.getPath(linkFileName), &previous); err != nil {
		return LinkStatus{}, err
	}
	request := linkRequest{Sequence: previous.Sequence + 1, Link: previous.Link}
	update(&request.Link)
	if err := request.validate(); err != nil {
		return LinkStatus{}, err
	}
	if err := writeJSON(c.getPath(linkFileName), request); err != nil {
		return LinkStatus{}, err
	}
	if err := notify(); err != nil {
		return LinkStatus{}, errors.Join(err, writeJSON(c.getPath(linkFileName), previous))
	}
	return c.waitForLinkReply(ctx, request.Sequence)
}

func (c *Cluster) waitForLinkReply(ctx context.Context, sequence uint64) (LinkStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, linkReplyTimeout)
	defer cancel()
	var reply linkReply
	err := pollUntil(ctx, exitPollInterval, func() bool {
		_ = readJSON(c.getPath("run", linkReplyFileName), &reply) // Absent until the first reply.
		return reply.Sequence == sequence || c.link.getPID() == 0
	})
	if reply.Sequence != sequence {
		return LinkStatus{}, errors.Join(err, fmt.Errorf("the link emulator did not reply; %s", c.link.describeLog()))
	}
	return reply.LinkStatus, nil
}

// RunLink is the body of the link emulator's process. It returns when ctx ends.
func (c *Cluster) RunLink(ctx context.Context) error {
	requests := make(chan os.Signal, 1)
	signal.Notify(requests, syscall.SIGHUP)
	defer signal.Stop(requests)
	proxies, ctx := errgroup.WithContext(ctx)
	emulator := &linkEmulator{
		cluster:    c,
		eastToWest: linkemu.NewDirection(),
		westToEast: linkemu.NewDirection(),
		proxies:    proxies,
		hasProxy:   map[kv.NodeID]bool{},
	}
	proxies.Go(func() error {
		for {
			if err := emulator.handleRequest(ctx); err != nil {
				return err
			}
			select {
			case <-requests:
			case <-ctx.Done():
				return nil
			}
		}
	})
	return proxies.Wait()
}

type linkEmulator struct {
	cluster                *Cluster
	eastToWest, westToEast *linkemu.Direction
	proxies                *errgroup.Group
	hasProxy               map[kv.NodeID]bool
}

func (e *linkEmulator) handleRequest(ctx context.Context) error {
	var request linkRequest
	if err := readJSON(e.cluster.getPath(linkFileName), &request); err != nil {
		return err
	}
	if err := request.validate(); err != nil {
		return err
	}
	e.eastToWest.Set(request.EastToWest)
	e.westToEast.Set(request.WestToEast)
	cfg, err := config.Load(e.cluster.ConfigPath())
	if err != nil {
		return err
	}
	for _, node := range cfg.Nodes {
		if err := e.openProxy(ctx, node); err != nil {
			return err
		}
	}
	status := LinkStatus{request.Link, e.eastToWest.DeliveredBytes(), e.westToEast.DeliveredBytes()}
	return writeJSON(e.cluster.getPath("run", linkReplyFileName), linkReply{request.Sequence, status})
}

// openProxy starts forwarding the other site's connections to node, unless it does so already.
func (e *linkEmulator) openProxy(ctx context.Context, node config.Node) error {
	if e.hasProxy[node.ID] || node.CrossSitePeerAddress == "" {
		return nil
	}
	listener, err := net.Listen("tcp", node.CrossSitePeerAddress)
	if err != nil {
		return err
	}
	e.hasProxy[node.ID] = true
	proxy := linkemu.Proxy{Target: node.PeerAddress, Forward: e.eastToWest, Reverse: e.westToEast}
	if node.Site == East {
		proxy.Forward, proxy.Reverse = proxy.Reverse, proxy.Forward
	}
	e.proxies.Go(func() error { return proxy.Serve(ctx, listener) })
	return nil
}

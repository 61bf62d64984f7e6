package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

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

// Link describes both directions between the sites, and between each site and the witness.
type Link struct {
	EastToWest linkemu.Settings `json:"east_to_west"`
	WestToEast linkemu.Settings `json:"west_to_east"`

	EastToWitness linkemu.Settings `json:"east_to_witness"`
	WitnessToEast linkemu.Settings `json:"witness_to_east"`
	WestToWitness linkemu.Settings `json:"west_to_witness"`
	WitnessToWest linkemu.Settings `json:"witness_to_west"`
}

// Route is one direction between two of East, West and Witness.
type Route struct{ From, To string }

// Routes lists all routes.
var Routes = []Route{{East, West}, {West, East}, {East, Witness}, {Witness, East}, {West, Witness}, {Witness, West}}

// GetSettings returns the field of route, which must be one of Routes.
func (l *Link) GetSettings(route Route) *linkemu.Settings {
	fields := []*linkemu.Settings{&l.EastToWest, &l.WestToEast, &l.EastToWitness, &l.WitnessToEast, &l.WestToWitness, &l.WitnessToWest}
	return fields[slices.Index(Routes, route)]
}

// NewSymmetricLink returns a link with settings in both directions between the sites. The witness gets only their delay.
func NewSymmetricLink(settings linkemu.Settings) Link {
	delayed := linkemu.Settings{Delay: settings.Delay}
	return Link{settings, settings, delayed, delayed, delayed, delayed}
}

// DefaultLink returns a link with DefaultLinkDelay and no faults.
func DefaultLink() Link { return NewSymmetricLink(linkemu.Settings{Delay: DefaultLinkDelay}) }

func (l *Link) validate() error {
	for _, route := range Routes {
		if err := l.GetSettings(route).Validate(); err != nil {
			return err
		}
	}
	return nil
}

// LinkStatus is the link's settings, and its traffic since the emulator started.
type LinkStatus struct {
	Link
	EastToWestBytes int64 `json:"east_to_west_bytes"`
	WestToEastBytes int64 `json:"west_to_east_bytes"`

	EastToWitnessBytes int64 `json:"east_to_witness_bytes"`
	WitnessToEastBytes int64 `json:"witness_to_east_bytes"`
	WestToWitnessBytes int64 `json:"west_to_witness_bytes"`
	WitnessToWestBytes int64 `json:"witness_to_west_bytes"`
}

// GetByteCount returns the field of route, which must be one of Routes.
func (s *LinkStatus) GetByteCount(route Route) *int64 {
	fields := []*int64{
		&s.EastToWestBytes, &s.WestToEastBytes,
		&s.EastToWitnessBytes, &s.WitnessToEastBytes, &s.WestToWitnessBytes, &s.WitnessToWestBytes,
	}
	return fields[slices.Index(Routes, route)]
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
	emulator := &linkEmulator{cluster: c, directions: map[Route]*linkemu.Direction{}, proxies: proxies, hasProxy: map[string]bool{}}
	for _, route := range Routes {
		emulator.directions[route] = linkemu.NewDirection()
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
	cluster    *Cluster
	directions map[Route]*linkemu.Direction
	proxies    *errgroup.Group
	// hasProxy is keyed by the listening address.
	hasProxy map[string]bool
}

func (e *linkEmulator) handleRequest(ctx context.Context) error {
	var request linkRequest
	if err := readJSON(e.cluster.getPath(linkFileName), &request); err != nil {
		return err
	}
	if err := request.validate(); err != nil {
		return err
	}
	status := LinkStatus{Link: request.Link}
	for route, direction := range e.directions {
		direction.Set(*request.GetSettings(route))
		*status.GetByteCount(route) = direction.DeliveredBytes()
	}
	if err := e.openProxies(ctx); err != nil {
		return err
	}
	return writeJSON(e.cluster.getPath("run", linkReplyFileName), linkReply{request.Sequence, status})
}

func (e *linkEmulator) openProxies(ctx context.Context) error {
	cfg, err := config.Load(e.cluster.ConfigPath())
	if err != nil {
		return err
	}
	var errs []error
	for _, node := range cfg.Nodes {
		route := Route{East, West}
		if node.Site == East {
			route = Route{West, East}
		}
		errs = append(errs, e.openProxy(ctx, route, node.CrossSitePeerAddress, node.PeerAddress))
	}
	if witness := cfg.Witness; witness != nil {
		for _, site := range []string{East, West} {
			errs = append(errs, e.openProxy(ctx, Route{site, Witness}, witness.SitePeerAddresses[site], witness.PeerAddress))
		}
	}
	return errors.Join(errs...)
}

// openProxy starts forwarding the connections to address along route to target, unless it does so already.
func (e *linkEmulator) openProxy(ctx context.Context, route Route, address, target string) error {
	if e.hasProxy[address] || address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	e.hasProxy[address] = true
	proxy := linkemu.Proxy{Target: target, Forward: e.directions[route], Reverse: e.directions[Route{route.To, route.From}]}
	e.proxies.Go(func() error { return proxy.Serve(ctx, listener) })
	return nil
}

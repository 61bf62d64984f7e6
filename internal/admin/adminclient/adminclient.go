// Package adminclient connects operator tools to the Admin service. Unlike the
// data client, it addresses a chosen node or site and works without a quorum.
package adminclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/sys/tcpdial"
)

// Connection is a gRPC connection to one node.
type Connection struct {
	plimsollv1.AdminClient
	// ClientConn serves the node's other gRPC services.
	*grpc.ClientConn
	// Status is the reply that made ConnectToSite choose this node. It is nil after Dial.
	Status *plimsollv1.SiteStatus
	// lookupDone is closed when the first lookup of the node's host name has ended.
	lookupDone chan struct{}
}

// Dial returns a connection to endpoint with the credentials in config. It does no I/O.
func Dial(config client.Config, endpoint string) (*Connection, error) {
	tlsConfig, err := config.LoadTLS()
	if err != nil {
		return nil, err
	}
	transport := insecure.NewCredentials()
	if tlsConfig != nil {
		transport = credentials.NewTLS(tlsConfig)
	}
	lookupDone := make(chan struct{})
	finishLookup := sync.OnceFunc(func() { close(lookupDone) })
	options := []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			defer finishLookup()
			return tcpdial.Dial(ctx, address, timing.ClientDialTimeout, finishLookup)
		}),
		grpc.WithTransportCredentials(transport),
		grpc.WithNoProxy(),
		// Many calls have no deadline, so this is what ends them if the node becomes silent.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: timing.KeepAliveInterval, Timeout: timing.KeepAliveTimeout}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(kv.MaxMessageBytes)),
	}
	if config.Token != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearerToken(config.Token)))
	}
	if config.DeploymentID != "" {
		options = append(options, grpc.WithPerRPCCredentials(expectedDeployment(config.DeploymentID)))
	}
	connection, err := grpc.NewClient("passthrough:///"+endpoint, options...)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", endpoint, err)
	}
	return &Connection{AdminClient: plimsollv1.NewAdminClient(connection), ClientConn: connection, lookupDone: lookupDone}, nil
}

// startStatusTimeout returns a context that ends timing.AdminStatusTimeout after the lookup of the node's host name.
func (c *Connection) startStatusTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	c.Connect()
	select {
	case <-c.lookupDone:
	case <-ctx.Done():
	}
	return context.WithTimeout(ctx, timing.AdminStatusTimeout)
}

type bearerToken string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(t)}, nil
}

func (bearerToken) RequireTransportSecurity() bool { return true }

// expectedDeployment makes the nodes of any other deployment refuse a call.
type expectedDeployment string

func (d expectedDeployment) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{kv.DeploymentHeader: string(d)}, nil
}

func (expectedDeployment) RequireTransportSecurity() bool { return false }

// Reply is one endpoint's status, or the reason for its absence.
type Reply struct {
	Endpoint string
	Status   *plimsollv1.SiteStatus
	Err      error
}

// FetchStatus asks one endpoint for its status, and fails after timing.AdminStatusTimeout.
func FetchStatus(ctx context.Context, config client.Config, endpoint string) Reply {
	connection, err := Dial(config, endpoint)
	if err != nil {
		return Reply{Endpoint: endpoint, Err: err}
	}
	defer connection.Close()
	return connection.fetchStatus(ctx, endpoint)
}

func (c *Connection) fetchStatus(ctx context.Context, endpoint string) Reply {
	ctx, cancel := c.startStatusTimeout(ctx)
	defer cancel()
	siteStatus, err := c.GetStatus(ctx, &plimsollv1.GetStatusRequest{})
	if err != nil {
		err = errors.New(summarizeError(err))
	}
	return Reply{Endpoint: endpoint, Status: siteStatus, Err: err}
}

// summarizeError removes the layers that gRPC wraps around the cause of a failed call.
func summarizeError(err error) string {
	if code := status.Code(err); code == codes.DeadlineExceeded || code == codes.Canceled {
		return "timed out"
	}
	message := status.Convert(err).Message()
	// A node rejects a client certificate after the handshake, so the next read or write fails.
	if strings.Contains(message, "error reading server preface") || strings.Contains(message, "write: broken pipe") {
		return "the node closed the connection; if it uses TLS, it needs a CA bundle and valid credentials; or it is at its connection limit, which its log reports"
	}
	if quoted, isWrapped := strings.CutPrefix(message, "connection error: desc = "); isWrapped {
		message = strings.TrimPrefix(strings.TrimPrefix(strings.Trim(quoted, `"`), "transport: "), "Error while dialing: ")
	}
	return message
}

// FetchAllStatuses asks all endpoints of config concurrently, and returns their replies in order.
// If those are from one site only, the replies of the other site's further nodes follow.
func FetchAllStatuses(ctx context.Context, config client.Config) []Reply {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, firstRoundDone, secondRound := time.Now(), make(chan struct{}), make(chan []Reply, 1)
	var startSecondRound sync.Once
	replies := fetchStatuses(ctx, config, config.Endpoints, func(first Reply) {
		startSecondRound.Do(func() {
			go func() {
				// A silent endpoint must not delay the second round, which usually is not needed at all.
				select {
				case <-firstRoundDone:
				case <-ctx.Done():
					secondRound <- nil
					return
				case <-time.After(timing.ClientTickInterval):
				}
				addresses := listOtherSiteAddresses(ctx, config, []Reply{first})
				ctx, cancel := boundSecondRound(ctx, startTime)
				defer cancel()
				secondRound <- fetchStatuses(ctx, config, addresses, func(Reply) {})
			}()
		})
	})
	if findUnansweredSite(replies) == "" {
		return replies
	}
	close(firstRoundDone)
	return append(replies, <-secondRound...)
}

// boundAfterFirstReply returns a context that ends timing.AdminStatusTimeout after the first call of recordReply.
// A node's own timeout excludes its lookup, which never succeeds if the name servers were lost with its site.
func boundAfterFirstReply(ctx context.Context) (_ context.Context, recordReply, cancel func()) {
	ctx, cancelContext := context.WithCancel(ctx)
	return ctx, sync.OnceFunc(func() { time.AfterFunc(timing.AdminStatusTimeout, cancelContext) }), cancelContext
}

// boundSecondRound allows the lookups of discovered nodes as long as the round since startTime has taken.
func boundSecondRound(ctx context.Context, startTime time.Time) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, time.Since(startTime)+timing.AdminStatusTimeout)
}

func fetchStatuses(ctx context.Context, config client.Config, endpoints []string, onReply func(Reply)) []Reply {
	ctx, recordReply, cancel := boundAfterFirstReply(ctx)
	defer cancel()
	replies := make([]Reply, len(endpoints))
	var group sync.WaitGroup
	for index, endpoint := range endpoints {
		group.Go(func() {
			if replies[index] = FetchStatus(ctx, config, endpoint); replies[index].Err == nil {
				recordReply()
				onReply(replies[index])
			}
		})
	}
	group.Wait()
	return replies
}

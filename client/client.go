package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"iter"
	"net"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// Config configures a Client. Only Endpoints is required.
type Config struct {
	// Endpoints holds the host:port addresses of one or more nodes of either
	// site. The other nodes are discovered.
	Endpoints []string
	// DeploymentID, unless empty, is the deployment_id that the nodes must have.
	// Otherwise the first node that answers decides.
	DeploymentID string
	// TLS enables TLS. It may hold a client certificate.
	TLS *tls.Config
	// CAFile and CertificateFile also enable TLS. They name ca.crt and a file with a client certificate and
	// its key. Both are read for each connection, so the Client follows a renewal or a new authority.
	CAFile, CertificateFile string
	// Token is sent as "authorization: Bearer TOKEN". It requires TLS.
	Token string
	// MaxAttempts bounds the attempts of one transaction or read. Zero means no
	// bound. The resolution of a lost reply is not an attempt.
	MaxAttempts int
	// RetryTimeout bounds the time from an operation's first failure to its last
	// retry if its context has no deadline. Zero means 30 seconds.
	RetryTimeout time.Duration
	// WaitsForByteRate restarts RetryTimeout at each refusal for the byte rate of the
	// credentials, so that an operation without a deadline is only slowed by that limit.
	WaitsForByteRate bool
	// ReadPendingWrites lets the first read of an Update or Submit return a write
	// whose commit is still being replicated, instead of waiting for it. That raises
	// one hot row from 900 to 2,200 updates per second (journal/hot-rows.md). It is
	// off because the function may then observe a value that is never committed,
	// in an attempt that is retried. Turn it on for a few very hot rows, if the
	// functions have no effect outside their transaction.
	ReadPendingWrites bool
	// MaxStandbyAge is the age above which a standby read fails with ErrStandbyBehind.
	// Zero means the deployment's lag limit, also while that is lifted. See AnyAge.
	MaxStandbyAge time.Duration
	// ObserveQueueTime, unless nil, gets the time that one request in 64 has waited
	// in this client to be sent. It is called concurrently, and must not block.
	ObserveQueueTime func(time.Duration)
}

func (config Config) validate() error {
	if len(config.Endpoints) == 0 {
		return newError(ErrInvalidArgument, "Config.Endpoints is empty")
	}
	for _, endpoint := range config.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return newError(ErrInvalidArgument, "endpoint %q is not host:port", endpoint)
		}
	}
	if _, err := config.LoadTLS(); err != nil {
		return newError(ErrInvalidArgument, "%v", err)
	}
	if config.MaxStandbyAge < 0 {
		return newError(ErrInvalidArgument, "Config.MaxStandbyAge (%s) must not be negative", config.MaxStandbyAge)
	}
	if config.MaxAttempts < 0 || config.RetryTimeout < 0 {
		return newError(ErrInvalidArgument, "Config.MaxAttempts (%d) and Config.RetryTimeout (%s) must not be negative",
			config.MaxAttempts, config.RetryTimeout)
	}
	return nil
}

// Client is a set of connections to both sites of one deployment. It is safe
// for concurrent use.
type Client struct {
	config       Config
	pool         *pool
	shardCount   int
	standbyFloor standbyFloor
}

// Open connects to a deployment. It fails when all endpoints have failed. After the first
// answer it waits up to 2 seconds for the other site, which may have been promoted, unless
// that site's nodes refuse the connection. The context only bounds this call.
func Open(ctx context.Context, config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.RetryTimeout = cmp.Or(config.RetryTimeout, timing.DefaultRetryTimeout)
	pool := startPool(config)
	shardCount, err := pool.waitForShardCount(ctx)
	if err != nil {
		pool.close()
		return nil, err
	}
	return &Client{config: config, pool: pool, shardCount: shardCount}, nil
}

// Close closes all connections. Calls in progress fail with ErrClosed, or with
// ErrOutcomeUnknown if their commit request was sent.
func (c *Client) Close() error {
	c.pool.close()
	return nil
}

// ShardCount returns the deployment's number of shards, which never changes.
func (c *Client) ShardCount() int { return c.shardCount }

// DeploymentID returns the identifier that both sites of the deployment share.
func (c *Client) DeploymentID() string {
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	return c.pool.deploymentID
}

// ShardOfKey returns the shard that stores key.
func (c *Client) ShardOfKey(key []byte) int { return int(kv.ShardOfKey(key, c.shardCount)) }

// Get reads the latest value of key.
func (c *Client) Get(ctx context.Context, key []byte) (Value, error) {
	return getFirstValue(c.GetMany(ctx, [][]byte{key}))
}

// GetMany reads the latest values of keys at one read point, in the order of keys.
func (c *Client) GetMany(ctx context.Context, keys [][]byte) (values []Value, err error) {
	// A second request at a bound read point could fail with ErrConflict.
	source := reader{client: c, mayBind: len(keys) <= maxKeysPerResponse}
	runInLargeFrame(func() { values, err = source.get(ctx, keys, lockRequest{}) })
	return values, err
}

// Scan iterates over keyRange in key order at one read point. An error
// is the last element. The read point expires after about 5 seconds: use a
// Snapshot for longer scans.
func (c *Client) Scan(ctx context.Context, keyRange Range) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		limitRows((&reader{client: c}).scan(ctx, keyRange), keyRange.Limit)(yield)
	}
}

// Put sets key to value in a transaction of its own.
func (c *Client) Put(ctx context.Context, key, value []byte) error {
	var transaction OneShot
	transaction.Put(key, value)
	_, err := c.Commit(ctx, &transaction)
	return err
}

// Delete removes key in a transaction of its own. An absent key is not an error.
func (c *Client) Delete(ctx context.Context, key []byte) error {
	var transaction OneShot
	transaction.Delete(key)
	_, err := c.Commit(ctx, &transaction)
	return err
}

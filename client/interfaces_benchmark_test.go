package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// caller reaches a cluster without the Go client.
type caller interface {
	get(ctx context.Context, key string, fromStandby bool) error
	put(ctx context.Context, key string, value []byte) error
	scan(ctx context.Context, prefix string, rowCount int) error
	commit(ctx context.Context, keyCount int, value []byte) error
}

// BenchmarkInterfaces times the main operations of BenchmarkOperations through unary gRPC, HTTP and the CLI.
func BenchmarkInterfaces(b *testing.B) {
	cluster, _, random := startLoadedCluster(b)
	ctx, text := b.Context(), bytes.Repeat([]byte("v"), 64)
	primary, standby := cluster.Config().NodesOf("east")[0], cluster.Config().NodesOf("west")[0]
	for _, entry := range []struct {
		name string
		caller
	}{
		{"grpc", grpcCaller{dialNode(b, primary), dialNode(b, standby)}},
		{"http", httpCaller{cluster.Config().FormatHTTPURL(primary), cluster.Config().FormatHTTPURL(standby)}},
		{"cli", commandCaller{localclustertest.BuildBinary(b), cluster.Directory()}},
	} {
		b.Run(entry.name, func(b *testing.B) {
			for _, size := range []int{benchmarkValueBytes, client.MaxValueBytes / 10} {
				measureSizes(b, "put/bytes", size, func(size int) error {
					return retryIfThrottled(ctx, func() error { return entry.put(ctx, fmt.Sprint("value/", size), random[:size]) })
				})
				measureSizes(b, "get/bytes", size, func(size int) error { return entry.get(ctx, fmt.Sprint("value/", size), false) })
			}
			measureSizes(b, "standby_get/bytes", benchmarkValueBytes, func(size int) error { return entry.get(ctx, fmt.Sprint("value/", size), true) })
			measureSizes(b, "one_shard_scan/rows", 100, func(size int) error { return entry.scan(ctx, "row/{07}/", size) })
			measureSizes(b, "all_shards_scan/rows", 100, func(size int) error { return entry.scan(ctx, "row/", size) })
			measureSizes(b, "commit/keys", client.MaxTransactionKeys/10, func(size int) error {
				return retryIfThrottled(ctx, func() error { return entry.commit(ctx, size, text) })
			})
		})
	}
}

var errTooManyRequests = errors.New("throttled")

// retryIfThrottled repeats write as the Go client would. Large writes in a loop fill a shard's delta.
func retryIfThrottled(ctx context.Context, write func() error) error {
	const retryDelay, retryTimeout = 50 * time.Millisecond, 30 * time.Second
	for start := time.Now(); ; time.Sleep(retryDelay) {
		err := write()
		isThrottled := errors.Is(err, errTooManyRequests) || status.Code(err) == codes.ResourceExhausted
		if !isThrottled || ctx.Err() != nil || time.Since(start) > retryTimeout {
			return err
		}
	}
}

// BenchmarkBulkCommands times the commands that move all rows. Use -benchtime 1x.
func BenchmarkBulkCommands(b *testing.B) {
	for _, rowCount := range []int{200_000, 2_000_000} {
		b.Run(fmt.Sprint("rows=", rowCount), func(b *testing.B) {
			directory := b.TempDir()
			rowsPath, backupPath := filepath.Join(directory, "rows.jsonl"), filepath.Join(directory, "backup")
			writeImportFile(b, rowsPath, rowCount)
			measureCommand := func(cluster *localcluster.Cluster, arguments ...string) {
				b.Run(arguments[0], func(b *testing.B) {
					for b.Loop() {
						localclustertest.MustRunCommand(b, append(arguments, "--dir", cluster.Directory())...)
					}
				})
			}
			source := startBenchmarkCluster(b)
			measureCommand(source, "import", rowsPath)
			measureCommand(source, "export", filepath.Join(directory, "exported.jsonl"))
			measureCommand(source, "verify")
			measureCommand(source, "backup", backupPath)
			measureCommand(startBenchmarkCluster(b), "restore", backupPath)
		})
	}
}

// writeImportFile writes rows of 275 bytes that compress about 2:1.
func writeImportFile(b *testing.B, path string, rowCount int) {
	b.Helper()
	var content []byte
	for index, random := 0, drawRandomBytes(); index < rowCount; index++ {
		half := random[index*64%(len(random)-64):][:64]
		content = fmt.Appendf(content, `{"key":"row/%015d","value":"%x%0128d"}`+"\n", index, half, 0)
	}
	if err := os.WriteFile(path, content, 0o600); err != nil {
		b.Fatal(err)
	}
}

func newScanRequest(prefix string, rowCount int) *pb.ScanRequest {
	keys := kv.PrefixRange([]byte(prefix))
	return &pb.ScanRequest{Range: &pb.KeyRange{Start: keys.Start, End: keys.End}, Limit: uint32(rowCount)}
}

func newCommitRequest(keyCount int, value []byte) *pb.CommitRequest {
	request := &pb.CommitRequest{}
	for index := range keyCount {
		request.Mutations = append(request.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: fmt.Append(nil, "many/", index), Value: value})
	}
	return request
}

type grpcCaller struct{ primary, standby pb.KeyValueClient }

func dialNode(b *testing.B, node config.Node) pb.KeyValueClient {
	b.Helper()
	connection, err := grpc.NewClient(node.ClientAddress, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2*client.MaxValueBytes)))
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { connection.Close() })
	return pb.NewKeyValueClient(connection)
}

func (c grpcCaller) get(ctx context.Context, key string, fromStandby bool) error {
	node := c.primary
	if fromStandby {
		node = c.standby
	}
	_, err := node.Get(ctx, &pb.GetRequest{Keys: [][]byte{[]byte(key)}, ReadPoint: &pb.ReadPoint{Standby: fromStandby}})
	return err
}

func (c grpcCaller) put(ctx context.Context, key string, value []byte) error {
	_, err := c.primary.Commit(ctx, &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte(key), Value: value}}})
	return err
}

func (c grpcCaller) scan(ctx context.Context, prefix string, rowCount int) error {
	_, err := c.primary.Scan(ctx, newScanRequest(prefix, rowCount))
	return err
}

func (c grpcCaller) commit(ctx context.Context, keyCount int, value []byte) error {
	_, err := c.primary.Commit(ctx, newCommitRequest(keyCount, value))
	return err
}

type httpCaller struct{ primaryURL, standbyURL string }

func sendHTTPRequest(ctx context.Context, method, target string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch body, err = io.ReadAll(response.Body); {
	case response.StatusCode == http.StatusTooManyRequests:
		return fmt.Errorf("%w: %s", errTooManyRequests, body)
	case response.StatusCode >= http.StatusMultipleChoices:
		return fmt.Errorf("%s %s returned %s: %s", method, target, response.Status, body)
	}
	return err
}

func (c httpCaller) postJSON(ctx context.Context, method string, request proto.Message) error {
	body, err := protojson.Marshal(request)
	if err != nil {
		return err
	}
	return sendHTTPRequest(ctx, http.MethodPost, c.primaryURL+"/v1/KeyValue/"+method, body)
}

func (c httpCaller) get(ctx context.Context, key string, fromStandby bool) error {
	if fromStandby {
		return sendHTTPRequest(ctx, http.MethodGet, c.standbyURL+"/v1/keys/"+url.PathEscape(key)+"?standby=true", nil)
	}
	return sendHTTPRequest(ctx, http.MethodGet, c.primaryURL+"/v1/keys/"+url.PathEscape(key), nil)
}

func (c httpCaller) put(ctx context.Context, key string, value []byte) error {
	return sendHTTPRequest(ctx, http.MethodPut, c.primaryURL+"/v1/keys/"+url.PathEscape(key), value)
}

func (c httpCaller) scan(ctx context.Context, prefix string, rowCount int) error {
	return c.postJSON(ctx, "Scan", newScanRequest(prefix, rowCount))
}

func (c httpCaller) commit(ctx context.Context, keyCount int, value []byte) error {
	return c.postJSON(ctx, "Commit", newCommitRequest(keyCount, value))
}

type commandCaller struct{ binary, directory string }

func (c commandCaller) runCommand(ctx context.Context, input []byte, arguments ...string) error {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, c.binary, append(arguments, "--dir", c.directory)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("plimsoll %s: %w: %s", arguments[0], err, &stderr)
	}
	return nil
}

func (c commandCaller) get(ctx context.Context, key string, fromStandby bool) error {
	return c.runCommand(ctx, nil, "get", key, "--raw", "--standby="+strconv.FormatBool(fromStandby))
}

func (c commandCaller) put(ctx context.Context, key string, value []byte) error {
	return c.runCommand(ctx, value, "put", key, "--file", "-")
}

func (c commandCaller) scan(ctx context.Context, prefix string, rowCount int) error {
	return c.runCommand(ctx, nil, "scan", prefix, "--limit", strconv.Itoa(rowCount))
}

func (c commandCaller) commit(ctx context.Context, keyCount int, value []byte) error {
	var statements []byte
	for index := range keyCount {
		statements = fmt.Appendf(statements, "put many/%d %s\n", index, value)
	}
	return c.runCommand(ctx, statements, "txn")
}

package drill

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/machine"
)

var limitScenarios = []Scenario{
	{Name: "large-reads", Description: "scan and read values of several MiB from many callers, some of which are slow", script: runLargeReads, configure: configureMemoryBudget},
	{Name: "large-writes", Description: "commit transactions of 16 MiB, and then values of 1 MiB, faster than the nodes can store them", script: runLargeWrites, configure: configureMemoryBudget},
	{
		Name: "invalid-requests", Description: "send oversized requests with and without credentials, and open idle connections", script: runInvalidRequests,
		configure: configureMemoryBudgetAndTLS,
	},
	rereplicationScenario,
}

// scaleCount shrinks a count of rows or callers for a trial with less than the default data size.
func (t *trial) scaleCount(count int) int {
	return max(int(float64(count)*min(t.options.Scale/DefaultScale, 1)), 2)
}

func formatKey(prefix string, index int) []byte { return fmt.Appendf(nil, "%s/%04d", prefix, index) }

func (t *trial) putRows(database *client.Client, prefix string, rowCount int, value []byte) {
	for index := range rowCount {
		t.waitUntil("a write of "+prefix, func(ctx context.Context) error { return database.Put(ctx, formatKey(prefix, index), value) })
	}
}

func runLargeReads(t *trial) {
	database := t.openClient()
	defer database.Close()
	largest, largestCount := newRandomValue(kv.MaxValueBytes), t.scaleCount(16)
	t.putRows(database, "scanned", t.scaleCount(128), largest[:2<<20])
	t.putRows(database, "largest", largestCount, largest)
	t.waitUntilHealthy()

	t.runCallers("scan", t.scaleCount(32), func(ctx context.Context, _ int) error {
		for row, err := range database.Scan(ctx, client.Range{Start: []byte("scanned/"), Limit: 1}) {
			return checkValue(row.Value, largest[:2<<20], err)
		}
		return io.EOF
	})
	t.runCallers("read", t.scaleCount(2000), func(ctx context.Context, caller int) error {
		value, err := database.Get(ctx, formatKey("largest", caller%largestCount))
		return checkValue(value.Data, largest, err)
	})
	httpClient, baseURL, err := t.cluster.NewHTTPClient(t.listPrimaryNodes()[0])
	t.require(err)
	defer httpClient.CloseIdleConnections()
	t.runCallers("slow_read", t.scaleCount(700), func(ctx context.Context, caller int) error {
		return readHeadersOnly(ctx, httpClient, baseURL+"/v1/keys/"+string(formatKey("largest", caller%largestCount)))
	})
}

func checkValue(actual, expected []byte, err error) error {
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("read %d bytes that differ from the %d bytes written", len(actual), len(expected))
	}
	return err
}

// readHeadersOnly leaves the body of a response unread for some seconds.
func readHeadersOnly(ctx context.Context, httpClient *http.Client, url string) error {
	const unreadTime = 3 * time.Second
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	select {
	case <-time.After(unreadTime):
	case <-ctx.Done():
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return nil
}

func runLargeWrites(t *trial) {
	const valuesPerTransaction, keyBytes = 16, 32
	database := t.openClient()
	defer database.Close()
	value := newRandomValue(kv.MaxTransactionBytes/valuesPerTransaction - keyBytes)
	t.runCallers("largest_transaction", t.scaleCount(16), func(ctx context.Context, caller int) error {
		var transaction client.OneShot
		for index := range valuesPerTransaction {
			transaction.Put(formatKey("large", caller*valuesPerTransaction+index), value)
		}
		_, err := database.Commit(ctx, &transaction)
		return err
	})
	t.runCallers("large_value", t.scaleCount(60), func(ctx context.Context, caller int) error {
		return database.Put(ctx, formatKey("large", caller), value)
	})
}

func runInvalidRequests(t *trial) {
	const conditionsField, mutationsField, unknownField, requestBytes = 5, 6, 1000, 60 << 20
	encodeField := func(number protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
	}
	emptyMutations := bytes.Repeat(encodeField(mutationsField, nil), requestBytes/2)
	paddedCondition := encodeField(conditionsField, encodeField(unknownField, make([]byte, requestBytes)))

	node, anonymousConfig := t.findNode(t.listPrimaryNodes()[0]), t.clientConfig
	anonymousConfig.TLS = anonymousConfig.TLS.Clone()
	anonymousConfig.TLS.Certificates, anonymousConfig.TLS.GetClientCertificate = nil, nil
	t.sendRefusedCommits("unauthenticated_refusal", anonymousConfig, node.ClientAddress, emptyMutations, codes.Unauthenticated)
	t.sendRefusedCommits("key_limit_refusal", t.clientConfig, node.ClientAddress, emptyMutations, codes.InvalidArgument)
	t.sendRefusedCommits("unknown_field_refusal", t.clientConfig, node.ClientAddress, paddedCondition, codes.InvalidArgument)

	t.runProbed(func() {
		for range t.scaleCount(min(5000, machine.GetOpenFileLimit()/4)) {
			for _, address := range []string{node.ClientAddress, node.HTTPAddress, node.PeerAddress} {
				socket, err := net.DialTimeout("tcp", address, waitTimeout)
				t.require(err)
				defer socket.Close()
			}
		}
		connection, err := adminclient.Dial(t.clientConfig, node.ClientAddress)
		t.require(err)
		defer connection.Close()
		_, err = connection.GetStatus(t.ctx, &pb.GetStatusRequest{})
		t.require(err)
		t.sleep(t.options.FaultDuration)
	})
}

// sendRefusedCommits counts a commit as a success if it fails with expected.
func (t *trial) sendRefusedCommits(name string, config client.Config, address string, encoded []byte, expected codes.Code) {
	connection, err := adminclient.Dial(config, address)
	t.require(err)
	defer connection.Close()
	t.runCallers(name, t.scaleCount(16), func(ctx context.Context, _ int) error {
		err := connection.Invoke(ctx, pb.KeyValue_Commit_FullMethodName, grpccodec.Encoded{mem.SliceBuffer(encoded)}, &pb.CommitResponse{}, grpc.ForceCodecV2(grpccodec.Codec{}))
		if status.Code(err) != expected {
			return fmt.Errorf("the result of a commit is %q, expected the code %v", fmt.Sprint(err), expected)
		}
		return nil
	})
}

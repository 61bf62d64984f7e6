// Command probe sends unary Get calls on connections that it has stopped reading, and checks the node's peak memory.
package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const (
	connectionCount = 16
	// callCount is per connection, and below the node's limit of concurrent streams.
	callCount  = 3000
	valueBytes = 15 << 10
	budgetMiB  = 256
	// maxResidentMiB tolerates an overshoot of 10%.
	maxResidentMiB = budgetMiB * 11 / 10
)

// stallingConn reads nothing more once isStalled is set.
type stallingConn struct {
	net.Conn
	isStalled *atomic.Bool
	isClosed  atomic.Bool
}

// Close ends a stalled Read, for which gRPC waits without a deadline when it closes a connection.
func (c *stallingConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

func (c *stallingConn) Read(buffer []byte) (int, error) {
	for c.isStalled.Load() && !c.isClosed.Load() {
		time.Sleep(time.Second)
	}
	return c.Conn.Read(buffer)
}

func getPeakMemoryMiB(target node) int {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", target.PID))
	requireNoError(err)
	_, rest, _ := strings.Cut(string(text), "VmHWM:")
	var kibibytes int
	_, err = fmt.Sscan(rest, &kibibytes)
	requireNoError(err)
	return kibibytes >> 10
}

func sendCalls(ctx context.Context, target node, request *pb.GetRequest) {
	var isStalled atomic.Bool
	connection := dialNode(target, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &stallingConn{Conn: conn, isStalled: &isStalled}, err
	}))
	_, err := pb.NewKeyValueClient(connection).Get(ctx, request)
	requireNoError(err)
	isStalled.Store(!isControlRun)
	for index := range callCount {
		// A node may refuse the calls, or close the connection.
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, pb.KeyValue_Get_FullMethodName)
		if err != nil || stream.SendMsg(request) != nil {
			return
		}
		if isControlRun {
			requireNoError(stream.RecvMsg(&pb.GetResponse{}))
		} else if index%10 == 0 {
			time.Sleep(2 * time.Millisecond)
		}
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	target, key := loadNodes()[0], []byte("document")
	requireNoError(openClient(ctx, target).Put(ctx, key, make([]byte, valueBytes)))
	for range connectionCount {
		sendCalls(ctx, target, &pb.GetRequest{Keys: [][]byte{key}})
		if peak := getPeakMemoryMiB(target); peak > maxResidentMiB {
			reportFailure("the node's peak resident memory is %d MiB, and budgets.memory is %d MiB", peak, budgetMiB)
		}
	}
	fmt.Printf("the node's peak resident memory is %d MiB\n", getPeakMemoryMiB(target))
}

package eventloop

import (
	"fmt"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/server/transport"
)

const benchmarkNodeCount, benchmarkWorkerCount = 3, 4

// echoActor answers a Prepare with a Vote, and a Vote with the next Prepare.
type echoActor struct {
	loop                       *Loop
	self                       kv.NodeID
	unsentCount, awaitingCount int
	done                       func()
	mutations                  []byte
}

func (e *echoActor) sendPrepare() {
	e.unsentCount--
	e.awaitingCount++
	peer := (int(e.self)+e.unsentCount%(benchmarkNodeCount-1))%benchmarkNodeCount + 1
	e.loop.Send(kv.NodeID(peer), &wire.Prepare{Shard: uint32(e.unsentCount / 2 % 64), IdLow: 1, Mutations: e.mutations})
}

func (e *echoActor) Receive(from kv.NodeID, message wire.Message) {
	if prepare, ok := message.(*wire.Prepare); ok {
		e.loop.Send(from, &wire.Vote{Shard: prepare.Shard, IdLow: prepare.IdLow})
		return
	}
	if e.awaitingCount--; e.unsentCount > 0 {
		e.sendPrepare()
	} else if e.awaitingCount == 0 {
		e.done()
	}
}
func (*echoActor) Tick()  {}
func (*echoActor) Flush() {}

// startEchoNodes returns the gateways of nodes that are connected over loopback.
func startEchoNodes(b *testing.B) []*echoActor {
	var gateways []*echoActor
	var transports []*transport.Transport
	addresses := map[kv.NodeID]string{}
	for id := kv.NodeID(1); id <= benchmarkNodeCount; id++ {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		var network *transport.Transport
		runtime := New(Config{Node: id, Assignment: actor.Assignment{WorkerCount: benchmarkWorkerCount}, NewOutbox: func() Outbox { return network.NewOutbox() }})
		network = transport.New(transport.Config{Node: id, Logger: slog.New(slog.DiscardHandler)}, runtime)
		var actors []actor.Actor
		for _, loop := range runtime.loops {
			actors = append(actors, &echoActor{loop: loop, self: id, mutations: make([]byte, 400)})
		}
		runtime.Start(actors)
		network.Serve(listener)
		network.StartDelivery()
		b.Cleanup(func() { runtime.Stop(); network.Close() })
		gateways, transports = append(gateways, actors[actor.Gateway].(*echoActor)), append(transports, network)
		addresses[id] = listener.Addr().String()
	}
	for _, network := range transports {
		for id, address := range addresses {
			network.SetPeer(id, address, false)
		}
	}
	return gateways
}

func measureCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRoundTrip sends one 400-byte request and its reply per node and iteration.
func BenchmarkRoundTrip(b *testing.B) {
	for _, window := range []int{1, 64, 1024} {
		b.Run(fmt.Sprintf("window=%d", window), func(b *testing.B) {
			gateways := startEchoNodes(b)
			var running sync.WaitGroup
			startCPUTime := measureCPUTime(b)
			b.ResetTimer()
			for _, gateway := range gateways {
				running.Add(1)
				gateway.loop.Post(func() {
					gateway.unsentCount, gateway.done = b.N, running.Done
					for range min(window, b.N) {
						gateway.sendPrepare()
					}
				})
			}
			running.Wait()
			messageCount := float64(2 * benchmarkNodeCount * b.N)
			b.ReportMetric(messageCount/b.Elapsed().Seconds(), "messages/s")
			b.ReportMetric(float64(measureCPUTime(b)-startCPUTime)/messageCount, "cpu-ns/message")
		})
	}
}

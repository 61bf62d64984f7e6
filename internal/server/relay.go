package server

import (
	"context"
	"sync"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const batchRelayClientField = 20

// relayStreams finds the streams that accept relayed reads, by BatchRequest.relay_client.
// It is safe for concurrent use, and the zero value is empty.
type relayStreams struct {
	mutex    sync.Mutex
	byClient map[uint64]*batchStream
	byStream map[*batchStream]uint64
}

// register accepts only the first value of a stream, so that it cannot try many.
func (r *relayStreams) register(client uint64, stream *batchStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, exists := r.byStream[stream]; exists {
		return
	}
	if r.byClient == nil {
		r.byClient, r.byStream = map[uint64]*batchStream{}, map[*batchStream]uint64{}
	}
	r.byClient[client], r.byStream[stream] = stream, client
	context.AfterFunc(stream.stream.Context(), func() { r.unregister(stream) })
}

func (r *relayStreams) unregister(stream *batchStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if client := r.byStream[stream]; r.byClient[client] == stream {
		delete(r.byClient, client)
	}
	delete(r.byStream, stream)
}

// deliver implements shard.Config.DeliverRelay. It drops relay if the client is behind with reading.
func (r *relayStreams) deliver(relay *wire.Relay) {
	r.mutex.Lock()
	b := r.byClient[relay.Client]
	r.mutex.Unlock()
	if b == nil {
		return
	}
	b.mutex.Lock()
	isBehind := b.unsentBytes > minUnsentBytes
	b.mutex.Unlock()
	if !isBehind {
		b.unansweredCount.Add(1)
		b.publish([]sizedResponse{measureResponse(&pb.Response{Get: relay.Response})})
	}
}

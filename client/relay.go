package client

import (
	"crypto/rand"
	"encoding/binary"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// While the previous owner's commit is replicated, every replica sends the next owner a copy of its
// lock grant. Those of a majority arrive before the leader's response. See journal/hot-rows.md.

const batchRelayClientField = 20

// relayTable holds a client's pending locking reads. It is safe for concurrent use.
type relayTable struct {
	// client is secret, because a node sends the copies to any stream that names it.
	client uint64
	mutex  sync.Mutex
	lastID uint64
	reads  map[uint64]*relayedRead
}

type relayedRead struct {
	conn   *connection
	callID uint64
	copies []*pb.GetResponse
}

func newRelayTable() *relayTable {
	var client [8]byte
	_, _ = rand.Read(client[:]) // It never returns an error.
	return &relayTable{client: binary.LittleEndian.Uint64(client[:]), reads: map[uint64]*relayedRead{}}
}

// subscribe must precede conn.run.
func (t *relayTable) subscribe(conn *connection) {
	conn.relays = t
	conn.batch.appendTag(batchRelayClientField, protowire.VarintType)
	conn.batch.encoded = protowire.AppendVarint(conn.batch.encoded, t.client)
}

// newAddress returns the address for one try of a locking read.
func (t *relayTable) newAddress() *pb.RelayAddress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastID++
	return &pb.RelayAddress{Client: t.client, Id: t.lastID}
}

// wait is e.wait, and lets the copies for address, which may be nil, complete e's call.
func (t *relayTable) wait(e *exchange, address *pb.RelayAddress) {
	if address != nil {
		t.mutex.Lock()
		t.reads[address.Id] = &relayedRead{conn: e.calls[0].conn, callID: e.calls[0].id}
		t.mutex.Unlock()
		defer t.remove(address.Id)
	}
	e.wait()
}

func (t *relayTable) remove(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.reads, id)
}

// addCopy returns the read whose result is proven with response, or nil.
func (t *relayTable) addCopy(response *pb.GetResponse) *relayedRead {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	read := t.reads[response.Relay.Id]
	if read == nil {
		return nil
	}
	if read.copies = append(read.copies, response); !response.IsProvenBy(read.copies) {
		return nil
	}
	delete(t.reads, response.Relay.Id)
	return read
}

// receiveCopy completes the call that response belongs to, if a majority has sent it and the leader has not answered.
func (t *relayTable) receiveCopy(response *pb.Response) {
	read := t.addCopy(response.Get)
	if read == nil {
		return
	}
	read.conn.mutex.Lock()
	waiter := read.conn.pending.remove(read.callID)
	read.conn.mutex.Unlock()
	if waiter != nil {
		waiter.response = response
		waiter.complete()
	}
}

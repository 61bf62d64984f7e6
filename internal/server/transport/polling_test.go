package transport

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/sys/pass"
)

// startPolledPair returns two nodes whose data connection is left to passes, none of which runs.
func startPolledPair(t *testing.T, useTLS bool) (sender, receiver *testNode) {
	sender, receiver = startPair(t, useTLS, false)
	receiver.SetPeer(1, sender.address, false)
	sender.sendMessages(2, &wire.Raft{})
	receiveValue(t, receiver.received[wire.DataLane])
	sender.SetPolled(true)
	receiver.SetPolled(true)
	return sender, receiver
}

func pollTasks(lists ...[]pass.Task) {
	for _, task := range slices.Concat(lists...) {
		task.Poll()
	}
}

// pollRepeatedly serves the nodes' sockets from two goroutines, as overlapping passes do, until the test ends.
func pollRepeatedly(t *testing.T, nodes ...*testNode) {
	for range 2 {
		go func() {
			for t.Context().Err() == nil {
				for _, n := range nodes {
					pollTasks(n.ListReaders(), n.ListWriters())
				}
				time.Sleep(100 * time.Microsecond)
			}
		}()
	}
}

func TestPolledMessagesArriveInOrderWhileTheModeChanges(t *testing.T) {
	for _, useTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", useTLS), func(t *testing.T) {
			const messageCount = 600
			sender, receiver := startPolledPair(t, useTLS)
			pollRepeatedly(t, sender, receiver)
			// Every hundredth message needs several polls, and exceeds the low-water mark.
			getSize := func(index uint64) int { return int(index*37 + index%100/99*(3<<20)) }
			go func() {
				for index := range uint64(messageCount) {
					sender.sendMessages(2, &wire.Raft{Index: index, Context: make([]byte, getSize(index))})
					sender.SetPolled(index%50 < 40)
					receiver.SetPolled(index%70 < 60)
				}
			}()
			for index := range uint64(messageCount) {
				message := receiveValue(t, receiver.received[wire.DataLane]).message.(*wire.Raft)
				require.Equal(t, index, message.Index)
				require.Len(t, message.Context, getSize(index))
			}
			require.EqualValues(t, 1, sender.GetStats(wire.DataLane).DialCount.Load())
		})
	}
}

func TestEndOfPassesDeliversWhatTheyHaveLeft(t *testing.T) {
	sender, receiver := startPolledPair(t, false)
	sender.sendMessages(2, &wire.Raft{Index: 1})
	pollTasks(sender.ListWriters())
	receiver.SetPolled(false)
	require.EqualValues(t, 1, receiveValue(t, receiver.received[wire.DataLane]).message.(*wire.Raft).Index)

	sender.sendMessages(2, &wire.Raft{Index: 2})
	sender.SetPolled(false)
	require.EqualValues(t, 2, receiveValue(t, receiver.received[wire.DataLane]).message.(*wire.Raft).Index)
}

func TestPolledSocketEndsWithItsPeer(t *testing.T) {
	sender, receiver := startPolledPair(t, true)
	require.Len(t, receiver.ListReaders(), 1)
	sender.Close()
	waitUntil(t, "the receiver drops the socket", func() bool { return len(receiver.ListReaders())+len(receiver.ListWriters()) == 0 })
}

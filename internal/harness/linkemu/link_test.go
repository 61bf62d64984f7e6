package linkemu

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// silenceDuration is how long a test watches for data that must not arrive.
	silenceDuration = 150 * time.Millisecond
	testTimeout     = time.Minute
)

type testLink struct {
	Proxy
	address string
	target  net.Listener
}

func startLink(t testing.TB, forward, reverse Settings) testLink {
	target, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	link := testLink{Proxy{target.Addr().String(), NewDirection(), NewDirection()}, listener.Addr().String(), target}
	link.Forward.Set(forward)
	link.Reverse.Set(reverse)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- link.Serve(ctx, listener) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, <-served)
		target.Close()
	})
	return link
}

func (l testLink) dial(t testing.TB) net.Conn {
	connection, err := net.Dial("tcp", l.address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func (l testLink) connect(t testing.TB) (dialer, target net.Conn) {
	dialer = l.dial(t)
	target, err := l.target.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { target.Close() })
	return dialer, target
}

func sendAndClose(connection net.Conn, data []byte) {
	_, _ = connection.Write(data) // The receiver checks what arrived.
	connection.Close()
}

func expectData(t *testing.T, connection net.Conn, expected []byte) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("did not receive the expected %d bytes; error %v", len(expected), err)
	}
}

func expectReadError(t *testing.T, connection net.Conn, timeout time.Duration, expected error) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
	if byteCount, err := connection.Read(make([]byte, 1)); !errors.Is(err, expected) {
		t.Fatalf("read %d bytes with error %v, expected %v", byteCount, err, expected)
	}
}

func TestImpairedLinkDeliversTheExactStream(t *testing.T) {
	link := startLink(t, Settings{Delay: 20 * time.Millisecond, Jitter: 10 * time.Millisecond, LossPercent: 1}, Settings{})
	dialer, target := link.connect(t)
	data := make([]byte, 2*maxSlabCount*slabBytes+1)
	_, _ = cryptorand.Read(data)
	go sendAndClose(dialer, data)
	expectData(t, target, data)
	expectReadError(t, target, testTimeout, io.EOF)
	if delivered := link.Forward.DeliveredBytes(); delivered != int64(len(data)) {
		t.Errorf("counted %d delivered bytes, expected %d", delivered, len(data))
	}
}

func TestDelayChangesOnAnOpenConnection(t *testing.T) {
	const delay = 100 * time.Millisecond
	link := startLink(t, Settings{}, Settings{})
	dialer, target := link.connect(t)
	link.Reverse.Set(Settings{Delay: delay})
	start := time.Now()
	sendAndClose(target, []byte("reply"))
	expectData(t, dialer, []byte("reply"))
	if elapsed := time.Since(start); elapsed < delay {
		t.Errorf("the reply took %v, less than the delay of %v", elapsed, delay)
	}
}

func TestBandwidthIsSharedByConnections(t *testing.T) {
	const bytesPerSecond, connectionCount = 1 << 20, 4
	link := startLink(t, Settings{BytesPerSecond: bytesPerSecond}, Settings{})
	data := make([]byte, bytesPerSecond/2/connectionCount)
	start := time.Now()
	var targets []net.Conn
	for range connectionCount {
		dialer, target := link.connect(t)
		go sendAndClose(dialer, data)
		targets = append(targets, target)
	}
	for _, target := range targets {
		expectData(t, target, data)
	}
	if elapsed := time.Since(start); elapsed < time.Second/2-2*burstInterval {
		t.Errorf("half a second of bandwidth passed in %v", elapsed)
	}
}

func TestOneWayCutWithholdsDataAndCloseUntilHealed(t *testing.T) {
	link := startLink(t, Settings{}, Settings{})
	dialer, target := link.connect(t)
	link.Forward.Set(Settings{IsCut: true})
	_, err := target.Write([]byte("reverse"))
	require.NoError(t, err)
	expectData(t, dialer, []byte("reverse"))
	sendAndClose(dialer, []byte("forward"))
	expectReadError(t, target, silenceDuration, os.ErrDeadlineExceeded)

	link.Forward.Set(Settings{})
	expectData(t, target, []byte("forward"))
	expectReadError(t, target, testTimeout, io.EOF)
}

func TestCutHidesThatTheTargetIsDown(t *testing.T) {
	link := startLink(t, Settings{}, Settings{IsCut: true})
	link.target.Close()
	dialer := link.dial(t)
	expectReadError(t, dialer, silenceDuration, os.ErrDeadlineExceeded)
	link.Reverse.Set(Settings{})
	expectReadError(t, dialer, testTimeout, io.EOF)
}

func TestCutBlocksTheSenderAtTheBufferLimit(t *testing.T) {
	link := startLink(t, Settings{}, Settings{})
	dialer, _ := link.connect(t)
	link.Forward.Set(Settings{IsCut: true})
	block := make([]byte, slabBytes)
	for range 8 * maxSlabCount { // Far more than the pipe and the kernel's socket buffers hold.
		require.NoError(t, dialer.SetWriteDeadline(time.Now().Add(silenceDuration)))
		if _, err := dialer.Write(block); errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
	t.Error("the sender was never blocked")
}

func TestLossStallsChunksAtThePacketLossRate(t *testing.T) {
	const sampleCount, packetCount, loss = 200_000, 10, 0.05
	const delay, roundTrip = 60 * time.Millisecond, 120 * time.Millisecond
	settings, random := Settings{Delay: delay, LossPercent: loss * 100}, rand.New(rand.NewPCG(1, 2))
	counts := map[time.Duration]float64{}
	for range sampleCount {
		counts[settings.sampleTransitTime(packetCount*packetBytes, roundTrip, random.Float64)]++
	}
	afterOne, afterTwo, afterThree := math.Pow(1-loss, packetCount), math.Pow(1-loss*loss, packetCount), math.Pow(1-loss*loss*loss, packetCount)
	for transit, expected := range map[time.Duration]float64{
		delay:             afterOne,
		delay + roundTrip: afterTwo - afterOne,
		delay + 2*roundTrip + minRetransmissionTimeout: afterThree - afterTwo,
	} {
		if share := counts[transit] / sampleCount; math.Abs(share-expected) > 0.005 {
			t.Errorf("%.4f of the chunks took %v, expected %.4f", share, transit, expected)
		}
	}
}

func TestValidateRejectsValuesOutOfRange(t *testing.T) {
	for _, settings := range []Settings{{Delay: -1}, {Jitter: time.Hour}, {LossPercent: 100}, {LossPercent: math.NaN()}, {BytesPerSecond: -1}} {
		if settings.Validate() == nil {
			t.Errorf("%+v is accepted", settings)
		}
	}
}

func BenchmarkDelayedStream(b *testing.B) {
	dialer, target := startLink(b, Settings{Delay: 60 * time.Millisecond}, Settings{}).connect(b)
	go func() {
		_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{target}, make([]byte, slabBytes))
	}()
	message := make([]byte, 16<<10)
	b.SetBytes(int64(len(message)))
	for b.Loop() {
		_, err := dialer.Write(message)
		require.NoError(b, err)
	}
}

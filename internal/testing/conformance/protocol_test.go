//go:build slow

package conformance

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
)

// callTimeout bounds the calls that must succeed.
const callTimeout = time.Minute

type position struct {
	Timestamp uint64 `json:"timestamp,string"`
	Timeline  uint64 `json:"timeline,string"`
}

type request struct {
	position
	ID              int64    `json:"id"`
	Op              string   `json:"op"`
	TimeoutMs       int64    `json:"timeout_ms"`
	Endpoints       []string `json:"endpoints,omitempty"`
	CAFile          string   `json:"ca_file,omitempty"`
	CertificateFile string   `json:"certificate_file,omitempty"`
	Token           string   `json:"token,omitempty"`
	Steps           []step   `json:"steps,omitempty"`
	Standby         bool     `json:"standby,omitempty"`
	MaxAgeMs        int64    `json:"max_age_ms,omitempty"`
	AnyAge          bool     `json:"any_age,omitempty"`
	Snapshot        int64    `json:"snapshot,omitempty"`
	Prefix          []byte   `json:"prefix,omitempty"`
	Count           int      `json:"count,omitempty"`
	TransactionIDs  [][]byte `json:"transaction_ids,omitempty"`
}

type step struct {
	Op         string   `json:"op"`
	Keys       [][]byte `json:"keys,omitempty"`
	Key        []byte   `json:"key,omitempty"`
	Value      []byte   `json:"value,omitempty"`
	Start      []byte   `json:"start,omitempty"`
	End        []byte   `json:"end,omitempty"`
	Limit      int      `json:"limit,omitempty"`
	Shard      *int     `json:"shard,omitempty"`
	Reverse    bool     `json:"reverse,omitempty"`
	Amount     int64    `json:"amount,string,omitempty"`
	Bounded    bool     `json:"bounded,omitempty"`
	Minimum    int64    `json:"minimum,string,omitempty"`
	Maximum    int64    `json:"maximum,string,omitempty"`
	Version    uint64   `json:"version,string,omitempty"`
	DurationMs int64    `json:"duration_ms,omitempty"`
}

type row struct {
	Key     []byte `json:"key"`
	Value   []byte `json:"value"`
	Version uint64 `json:"version,string"`
}

type feedTransaction struct {
	Timestamp     uint64 `json:"timestamp,string"`
	TransactionID []byte `json:"transaction_id"`
	Mutations     []step `json:"mutations"`
	// State is set for a lost transaction.
	State string `json:"state"`
}

type response struct {
	position
	ID               int64             `json:"id"`
	Reads            [][]row           `json:"reads"`
	TransactionID    []byte            `json:"transaction_id"`
	Durability       string            `json:"durability"`
	Transactions     []feedTransaction `json:"transactions"`
	Count            int               `json:"count"`
	IncompleteReason string            `json:"incomplete_reason"`
	Error            string            `json:"error"`
	Message          string            `json:"message"`
	Key              []byte            `json:"key"`
}

// driver is the process that runs one client. It is safe for concurrent use.
type driver struct {
	lastID atomic.Int64
	// pending maps the ID of each unanswered request to its chan response.
	pending    sync.Map
	inputMutex sync.Mutex
	input      *json.Encoder
	// outputError is set before outputEnded is closed.
	outputError error
	outputEnded chan struct{}
}

func startDriver(t testing.TB, shellCommand string) *driver {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-c", "exec "+shellCommand)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	d := &driver{input: json.NewEncoder(input), outputEnded: make(chan struct{})}
	go func() {
		defer close(d.outputEnded)
		d.outputError = d.dispatchResponses(json.NewDecoder(output))
	}()
	return d
}

func (d *driver) dispatchResponses(decoder *json.Decoder) error {
	for {
		var reply response
		if err := decoder.Decode(&reply); err != nil {
			return err
		}
		entry, _ := d.pending.LoadAndDelete(reply.ID)
		replies, isPending := entry.(chan response)
		if !isPending {
			return fmt.Errorf("response %d has no request", reply.ID)
		}
		replies <- reply
	}
}

// sendRequest reports a failure of the driver itself as the error "unexpected".
func (d *driver) sendRequest(call request) response {
	call.ID, call.TimeoutMs = d.lastID.Add(1), cmp.Or(call.TimeoutMs, callTimeout.Milliseconds())
	replies := make(chan response, 1)
	d.pending.Store(call.ID, replies)
	d.inputMutex.Lock()
	err := d.input.Encode(call)
	d.inputMutex.Unlock()
	if err == nil {
		select {
		case reply := <-replies:
			return reply
		case <-d.outputEnded:
			err = fmt.Errorf("read the driver's output: %w", d.outputError)
		case <-time.After(min(time.Duration(call.TimeoutMs)*time.Millisecond, poller.Timeout) + callTimeout/2):
			err = fmt.Errorf("%s has no response %v after its timeout", call.Op, callTimeout/2)
		}
	}
	return response{Error: "unexpected", Message: err.Error()}
}

func (d *driver) requireSuccess(t testing.TB, call request) response {
	t.Helper()
	reply := d.sendRequest(call)
	require.Empty(t, reply.Error, "%s: %s", call.Op, reply.Message)
	return reply
}

func (d *driver) waitForSuccess(t *testing.T, call request) {
	t.Helper()
	poller.WaitForSuccess(t, call.Op+" succeeds", func() error {
		if reply := d.sendRequest(call); reply.Error != "" {
			return fmt.Errorf("%s: %s", reply.Error, reply.Message)
		}
		return nil
	})
}

func (d *driver) runSteps(t testing.TB, op string, steps ...step) response {
	t.Helper()
	return d.requireSuccess(t, request{Op: op, Steps: steps})
}

// requireError also requires that a write ahead of steps is not applied.
func (d *driver) requireError(t *testing.T, expected, op string, steps ...step) response {
	t.Helper()
	reply := d.sendRequest(request{Op: op, Steps: append([]step{newPut("unwritten", "1")}, steps...)})
	require.Equal(t, expected, reply.Error, reply.Message)
	requireReads(t, d.runSteps(t, "view", newGet("unwritten")), "")
	return reply
}

// requireReads compares each read with a list of KEY=VALUE, separated by spaces.
func requireReads(t testing.TB, reply response, expected ...string) {
	t.Helper()
	var actual []string
	for _, rows := range reply.Reads {
		var pairs []string
		for _, read := range rows {
			pairs = append(pairs, fmt.Sprintf("%s=%s", read.Key, read.Value))
		}
		actual = append(actual, strings.Join(pairs, " "))
	}
	require.Equal(t, expected, actual)
}

func newGet(keys ...string) step {
	get := step{Op: "get"}
	for _, key := range keys {
		get.Keys = append(get.Keys, []byte(key))
	}
	return get
}

func newLock(key string) step { return step{Op: "get_for_update", Keys: newGet(key).Keys} }

func newStep(op, key, value string) step { return step{Op: op, Key: []byte(key), Value: []byte(value)} }

func newPut(key, value string) step { return newStep("put", key, value) }

func newAdd(key string, amount int64) step { return step{Op: "add", Key: []byte(key), Amount: amount} }

func newSleep(duration time.Duration) step {
	return step{Op: "sleep", DurationMs: duration.Milliseconds()}
}

func newScan(prefix string, limit int, reverse bool) step {
	bounds := client.PrefixRange([]byte(prefix))
	return step{Op: "scan", Start: bounds.Start, End: bounds.End, Limit: limit, Reverse: reverse}
}

func newRangeDelete(start, end string) step {
	return step{Op: "delete_range", Start: []byte(start), End: []byte(end)}
}

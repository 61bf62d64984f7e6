// Package faults defines the faults that can be injected into a running node,
// the HTTP endpoint that sets them, and its client. A node serves the endpoint
// only if debug.fault_controls is set. Faults end with the process.
package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Path is the endpoint on a node's HTTP address. A PUT replaces the node's Set.
const Path = "/debug/faults"

const maxBodyBytes = 64 << 10

// Set is all of a node's injected faults. The zero value is a healthy node.
type Set struct {
	// DropTo and DropFrom list the nodes whose traffic is silently discarded.
	DropTo   []kv.NodeID `json:"drop_to,omitempty"`
	DropFrom []kv.NodeID `json:"drop_from,omitempty"`
	// ReceiveDelayMilliseconds is added to every read from a peer's connection.
	ReceiveDelayMilliseconds uint32 `json:"receive_delay_ms,omitempty"`
	// LogStalled holds all log writes until it is cleared.
	LogStalled bool `json:"log_stalled,omitempty"`
	// LogDelayMilliseconds is added to every group of log writes.
	LogDelayMilliseconds uint32 `json:"log_delay_ms,omitempty"`
	// LowDiskSpace makes the log report that the disk is nearly full.
	LowDiskSpace bool `json:"low_disk_space,omitempty"`
	// HeldCommitCount is the number of cross-shard commits that the node will prepare
	// as their coordinator, and then neither decide nor acknowledge.
	HeldCommitCount int `json:"held_commit_count,omitempty"`
	// StreamBytesPerSecond limits the change stream that each listed standby shard
	// receives. Zero stops the stream.
	StreamBytesPerSecond map[kv.ShardID]int `json:"stream_bytes_per_second,omitempty"`
	// ApplyStalled keeps a standby node from applying the changes that it has logged.
	ApplyStalled bool `json:"apply_stalled,omitempty"`
	// BatchDelayMilliseconds is added to every batch of a worker, as a wait for a core would be.
	BatchDelayMilliseconds uint32 `json:"batch_delay_ms,omitempty"`
	// RequestCostMicroseconds is the extra time for which each prepare, query and read occupies its worker.
	RequestCostMicroseconds uint32 `json:"request_cost_us,omitempty"`
	// RequestWeight is how many times each client request counts in the node's request
	// rate, which paces its batches and permits leader shedding. Zero means one.
	RequestWeight uint16 `json:"request_weight,omitempty"`
}

// String returns the JSON form of s.
func (s Set) String() string {
	text, _ := json.Marshal(s) // Every field can be encoded.
	return string(text)
}

// NewHandler returns the handler of PUT requests to Path.
func NewHandler(apply func(Set)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodyBytes))
		decoder.DisallowUnknownFields()
		var set Set
		if err := decoder.Decode(&set); err != nil {
			http.Error(writer, "invalid fault set: "+err.Error(), http.StatusBadRequest)
			return
		}
		apply(set)
		writer.WriteHeader(http.StatusNoContent)
	})
}

// Apply replaces the faults of the node at baseURL, such as "http://127.0.0.1:7402".
func Apply(ctx context.Context, client *http.Client, baseURL string, set Set) error {
	body, err := json.Marshal(set)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, baseURL+Path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		detail, _ := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes)) // The status alone is enough.
		return fmt.Errorf("PUT %s: %s: %s (the endpoint requires debug.fault_controls)",
			request.URL, response.Status, bytes.TrimSpace(detail))
	}
	return nil
}

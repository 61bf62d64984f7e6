package faults

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
)

func TestApplyDeliversTheSet(t *testing.T) {
	received := make(chan Set, 1)
	server := httptest.NewServer(NewHandler(func(set Set) { received <- set }))
	defer server.Close()
	expected := Set{DropTo: []kv.NodeID{2}, DropFrom: []kv.NodeID{3, 4}, LogStalled: true, LogDelayMilliseconds: 5, LowDiskSpace: true}
	if err := Apply(t.Context(), server.Client(), server.URL, expected); err != nil {
		t.Fatal(err)
	}
	if set := <-received; !reflect.DeepEqual(set, expected) {
		t.Errorf("received %+v, expected %+v", set, expected)
	}
}

func TestHandlerRejectsAnUnknownFault(t *testing.T) {
	response := httptest.NewRecorder()
	NewHandler(func(Set) { t.Error("an invalid set was applied") }).
		ServeHTTP(response, httptest.NewRequest(http.MethodPut, Path, strings.NewReader(`{"drop":[1]}`)))
	if response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), `"drop"`) {
		t.Errorf("status %d with body %q, expected 400 with the field's name", response.Code, response.Body)
	}
}

func TestStalledLogHoldsWritesUntilTheFaultIsCleared(t *testing.T) {
	fileLog, err := wal.Open(vfs.Default, t.TempDir(), wal.Options{ReserveBytes: 4096, MinFreeBytes: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer fileLog.Close()
	log := WrapLog(fileLog)
	defer log.SetFaults(Set{})
	log.SetFaults(Set{LogStalled: true, LowDiskSpace: true})
	waitForStall := func(duration time.Duration) {
		poller := poll.Poller{Timeout: 20 * time.Second, Interval: time.Millisecond}
		poller.WaitUntil(t, fmt.Sprintf("SyncStall reaches %v", duration), func() bool { return log.GetStats().SyncStall >= duration })
	}
	waitForStall(time.Nanosecond)
	synced := make(chan struct{})
	log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: "key", Value: []byte("value")}}}, func() { close(synced) })
	waitForStall(log.GetStats().SyncStall + 50*time.Millisecond)
	if log.GetMetadata("key") != nil || !log.GetStats().LowSpace {
		t.Fatal("the log wrote a batch or reported enough space despite its faults")
	}
	log.SetFaults(Set{})
	<-synced
	if log.GetStats().LowSpace {
		t.Error("LowSpace is set after the faults were cleared")
	}
}

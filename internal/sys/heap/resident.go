package heap

import (
	"runtime/metrics"

	"github.com/jinhai-freight/plimsoll/internal/sys/machine"
)

// Resident divides the process's resident memory. Its fields add up to the total.
type Resident struct {
	// LiveBytes is the heap that the last collection found reachable, and GarbageBytes what has been allocated since.
	LiveBytes, GarbageBytes int64
	// FreeBytes is the heap's unused pages and fragmentation.
	FreeBytes int64
	// RuntimeBytes is goroutine stacks and the garbage collector's metadata.
	RuntimeBytes int64
	// ExternalBytes is the executable and whatever is allocated outside the Go runtime.
	ExternalBytes int64
}

// ReadResident measures the process's memory.
func ReadResident() Resident {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/total:bytes"},
	}
	metrics.Read(samples)
	get := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	objectBytes, freeBytes, mappedBytes := get(1), get(2)+get(3), get(5)-get(4)
	liveBytes, externalBytes := min(get(0), objectBytes), machine.GetResidentBytes()-mappedBytes
	return Resident{
		LiveBytes: liveBytes, GarbageBytes: objectBytes - liveBytes, RuntimeBytes: mappedBytes - objectBytes - freeBytes,
		// Free pages that were never touched are not resident.
		FreeBytes: max(freeBytes+min(externalBytes, 0), 0), ExternalBytes: max(externalBytes, 0),
	}
}

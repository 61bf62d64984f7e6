package storage

import (
	"testing"

	"pgregory.net/rapid"
)

func TestChunkedQueueKeepsElementsAcrossChunks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue chunkedQueue[int]
		first, end := 0, 0
		for range 6 {
			for range rapid.IntRange(0, 3*chunkLength).Draw(t, "appended count") {
				queue.append(end)
				end++
			}
			droppedCount := rapid.IntRange(0, end-first).Draw(t, "dropped count")
			queue.dropPrefix(droppedCount)
			if first += droppedCount; queue.length != end-first || len(queue.chunks) > queue.length/chunkLength+2 {
				t.Fatalf("the queue has %d elements in %d chunks, expected %d elements", queue.length, len(queue.chunks), end-first)
			}
			for index := range queue.length {
				if element := *queue.getElement(index); element != first+index {
					t.Fatalf("element %d is %d, expected %d", index, element, first+index)
				}
			}
		}
	})
}

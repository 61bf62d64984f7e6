package table

import (
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	blockGroupBytes      = 512 << 10
	maxRunningGroupCount = 4
)

// pipeline compresses groups of blocks in parallel, and writes them in their order.
type pipeline struct {
	frames *frameWriter
	// filling may be nil. running is the oldest group first.
	filling *blockGroup
	running []*blockGroup
	// lastWrite is closed when the newest of running has been written.
	lastWrite chan struct{}
	err       error
}

type blockGroup struct {
	// blocks has the separator and the content of each block as fields, and compressed one field, which may be empty.
	blocks, compressed []byte
	compressor         compressor
	written            chan struct{}
	err                error
}

var blockGroupPool = sync.Pool{New: func() any { return new(blockGroup) }}

// addBlock copies its arguments. It returns the error of an earlier block, if there is one.
func (p *pipeline) addBlock(separator, content []byte) error {
	if p.filling == nil {
		p.filling = blockGroupPool.Get().(*blockGroup)
		p.filling.blocks = p.filling.blocks[:0]
	}
	if p.filling.blocks = kv.AppendField(kv.AppendField(p.filling.blocks, separator), content); len(p.filling.blocks) >= blockGroupBytes {
		p.startGroup()
		p.waitForGroups(maxRunningGroupCount)
	}
	return p.err
}

// flush returns once all blocks are written.
func (p *pipeline) flush() error {
	if p.filling != nil {
		p.startGroup()
	}
	p.waitForGroups(0)
	return p.err
}

func (p *pipeline) startGroup() {
	group, previousWrite, written := p.filling, p.lastWrite, make(chan struct{})
	group.written, p.lastWrite, p.filling, p.running = written, written, nil, append(p.running, group)
	go func() {
		defer close(written)
		if group.compressBlocks(); previousWrite != nil {
			<-previousWrite
		}
		group.err = group.writeBlocks(p.frames)
	}()
}

// waitForGroups returns once at most runningCount groups are running.
func (p *pipeline) waitForGroups(runningCount int) {
	for ; len(p.running) > runningCount; p.running = p.running[1:] {
		if <-p.running[0].written; p.err == nil {
			p.err = p.running[0].err
		}
		blockGroupPool.Put(p.running[0])
	}
}

func cutBlock(blocks []byte) (separator, content, rest []byte) {
	separator, rest, _ = kv.CutField(blocks)
	content, rest, _ = kv.CutField(rest)
	return separator, content, rest
}

func (group *blockGroup) compressBlocks() {
	group.compressed = group.compressed[:0]
	for blocks := group.blocks; len(blocks) > 0; {
		var content []byte
		_, content, blocks = cutBlock(blocks)
		group.compressed = kv.AppendField(group.compressed, group.compressor.compress(content))
	}
}

func (group *blockGroup) writeBlocks(frames *frameWriter) (err error) {
	for blocks, unwritten := group.blocks, group.compressed; len(blocks) > 0 && err == nil; {
		var separator, content, compressed []byte
		separator, content, blocks = cutBlock(blocks)
		compressed, unwritten, _ = kv.CutField(unwritten)
		err = frames.writeBlock(separator, content, compressed)
	}
	return err
}

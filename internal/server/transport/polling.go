package transport

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/internal/sys/pass"
)

// polledTask is one direction of a socket that passes can serve.
type polledTask interface {
	pass.Task
	// setPolled tells the task whether passes run. When they end, its goroutine must find what they have left.
	setPolled(isPolled bool)
}

// pollingState lists the sockets that a busy node's passes serve.
type pollingState struct {
	isActive atomic.Bool
	// mutex orders the changes of isActive and of the lists.
	mutex            sync.Mutex
	readers, writers taskList
}

// taskList holds polledTask values. Its slice is replaced, never modified.
type taskList struct{ tasks atomic.Pointer[[]pass.Task] }

func (l *taskList) getTasks() []pass.Task {
	if tasks := l.tasks.Load(); tasks != nil {
		return *tasks
	}
	return nil
}

// addTask puts task in list until the returned function is called.
func (p *pollingState) addTask(list *taskList, task polledTask) (remove func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	list.tasks.Store(new(append(slices.Clone(list.getTasks()), task)))
	task.setPolled(p.isActive.Load())
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		list.tasks.Store(new(slices.DeleteFunc(slices.Clone(list.getTasks()), func(other pass.Task) bool { return other == task })))
	}
}

// SetPolled implements eventloop.Sockets.
func (t *Transport) SetPolled(isPolled bool) {
	p := &t.polling
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isActive.Store(isPolled)
	for _, task := range slices.Concat(p.readers.getTasks(), p.writers.getTasks()) {
		task.(polledTask).setPolled(isPolled)
	}
}

// ListReaders implements eventloop.Sockets. It returns the data connections within the site.
func (t *Transport) ListReaders() []pass.Task { return t.polling.readers.getTasks() }

// ListWriters implements eventloop.Sockets. It returns all data connections.
func (t *Transport) ListWriters() []pass.Task { return t.polling.writers.getTasks() }

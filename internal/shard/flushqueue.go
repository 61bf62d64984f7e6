package shard

// flushQueue lists the tasks that must run before a worker's batch of events ends. The zero value is empty.
type flushQueue struct{ tasks []*flushTask }

// flushTask is in its queue at most once.
type flushTask struct {
	queue    *flushQueue
	run      func()
	isQueued bool
	// hasTimer is set while the task is in its worker's flushTimers.
	hasTimer bool
}

func (t *flushTask) schedule() {
	if !t.isQueued {
		t.isQueued = true
		t.queue.tasks = append(t.queue.tasks, t)
	}
}

func (q *flushQueue) isEmpty() bool { return len(q.tasks) == 0 }

// runTasks also runs those that are scheduled meanwhile.
func (q *flushQueue) runTasks() {
	for i := 0; i < len(q.tasks); i++ {
		q.tasks[i].isQueued = false
		q.tasks[i].run()
	}
	q.tasks = q.tasks[:0]
}

package sim

import (
	"iter"
	"time"
)

// scheduler runs events in the order of their time, and of their creation within one time.
type scheduler struct {
	now time.Duration
	// skipped is the time that has passed on every clock while nothing ran.
	skipped time.Duration
	// events is a binary min-heap. container/heap would allocate for every event.
	events    []event
	sequence  uint64
	processes []*process
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// getClock returns the time that a perfect clock shows.
func (s *scheduler) getClock() time.Duration { return s.now + s.skipped }

func (s *scheduler) schedule(delay time.Duration, run func()) {
	s.sequence++
	s.events = append(s.events, event{s.now + delay, s.sequence, run})
	events := s.events
	for child := len(events) - 1; child > 0; child = (child - 1) / 2 {
		parent := (child - 1) / 2
		if !events[child].isBefore(&events[parent]) {
			break
		}
		events[child], events[parent] = events[parent], events[child]
	}
}

func (s *scheduler) runNextEvent() {
	next, last := s.events[0], len(s.events)-1
	s.events[0], s.events = s.events[last], s.events[:last]
	events := s.events
	for parent, child := 0, 1; child < last; parent, child = child, 2*child+1 {
		if child+1 < last && events[child+1].isBefore(&events[child]) {
			child++
		}
		if !events[child].isBefore(&events[parent]) {
			break
		}
		events[child], events[parent] = events[parent], events[child]
	}
	s.now = next.time
	next.run()
}

// process is sequential code, such as a client, that blocks in virtual time. It
// is a coroutine: it runs only inside the event that resumes it.
type process struct {
	scheduler *scheduler
	yield     func(struct{}) bool
	resume    func()
	stop      func()
}

// processStopped is the panic value that unwinds a stopped process.
type processStopped struct{}

func (s *simulation) startProcess(body func(*process)) *process {
	p := &process{scheduler: &s.scheduler}
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			switch cause := recover().(type) {
			case nil, processStopped:
			case *Violation:
				panic(cause)
			default:
				panic(s.convertPanic(cause))
			}
		}()
		p.yield = yield
		body(p)
	})
	p.resume, p.stop = func() { next() }, stop
	s.processes = append(s.processes, p)
	s.schedule(0, p.resume)
	return p
}

func (s *scheduler) stopProcesses() {
	for _, p := range s.processes {
		p.stop()
	}
}

func (p *process) suspend() {
	if !p.yield(struct{}{}) {
		panic(processStopped{})
	}
}

func (p *process) sleep(duration time.Duration) {
	p.scheduler.schedule(duration, p.resume)
	p.suspend()
}

// awaitResult calls start and blocks until the first call of complete. After
// timeout it returns the zero value.
func awaitResult[T any](p *process, timeout time.Duration, start func(complete func(T))) (result T) {
	isComplete := false
	complete := func(value T) {
		if !isComplete {
			isComplete, result = true, value
			p.scheduler.schedule(0, p.resume)
		}
	}
	p.scheduler.schedule(timeout, func() { complete(*new(T)) })
	start(complete)
	p.suspend()
	return result
}

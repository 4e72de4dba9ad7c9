// Package beat does the work of many connections in one burst on each beat.
//
// Waking a thread costs as much as decoding a hundred spans, and Go wakes one whenever a goroutine
// hands work to another. So a Listener's connections are read only twice in a period, and they and their
// requests are Tasks, which take turns on one thread without the scheduler (journal/beat.md).
package beat

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Connections are also read this long before each beat, so that little is left to do on it.
	early = 5 * time.Millisecond
	// A Run gets a second goroutine after helpAfter, and four in all after half as long again.
	// After twice as long, its tasks wait for each other no more. All these grow with a longer period.
	helpAfter = 6 * time.Millisecond
	// mostIdle is how many finished tasks are kept, as their stacks have grown already.
	mostIdle = 512
)

// Task is a coroutine. It may block like a goroutine, but then it holds up its Run for a while, so
// where it usually waits it calls Park.
type Task struct {
	state atomic.Int32
	run   atomic.Pointer[Run]

	crew   *crew
	fn     func(*Task) // nil once it has returned
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()

	signal chan struct{} // only in the stand-in for a goroutine
}

const (
	running = iota // or waiting for its turn, or idle
	woken          // while it was running
	parked
)

// crew is the tasks of one listener.
type crew struct {
	busy sync.WaitGroup
	idle chan *Task
}

// disband waits for all tasks to return.
func (c *crew) disband() {
	for c.busy.Wait(); len(c.idle) > 0; {
		(<-c.idle).stop()
	}
}

func (c *crew) newTask(fn func(*Task)) (t *Task) {
	c.busy.Add(1)
	select {
	case t = <-c.idle:
	default:
		t = &Task{crew: c}
		t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
			t.yield = yield
			for more := true; more; more = yield(struct{}{}) {
				t.fn(t)
				t.fn = nil
			}
		})
	}
	t.fn = fn
	return t
}

// standIn lets a goroutine Park.
func standIn() *Task {
	t := &Task{signal: make(chan struct{}, 1)}
	t.run.Store(&Run{over: true})
	return t
}

type taskKey struct{}

// Context returns ctx with the task in it. Only the task itself may use that for Of.
// Whoever ends ctx must wake the task.
func (t *Task) Context(ctx context.Context) context.Context {
	return context.WithValue(ctx, taskKey{}, t)
}

// Of returns the task of ctx. If there is none, it returns false and a stand-in for the calling goroutine.
func Of(ctx context.Context) (*Task, bool) {
	if t, ok := ctx.Value(taskKey{}).(*Task); ok {
		return t, true
	}
	return standIn(), false
}

// Park lets other tasks run. It returns once t has been woken since it last returned, and perhaps sooner.
func (t *Task) Park() {
	if t.signal != nil {
		<-t.signal
	} else {
		t.yield(struct{}{})
	}
}

// Sleep parks the task of ctx for d, or until ctx ends.
func Sleep(ctx context.Context, d time.Duration) {
	t, _ := Of(ctx)
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	defer context.AfterFunc(ctx, t.Wake)()
	for ctx.Err() == nil {
		t.Park()
	}
}

// Run returns the run that t is in, or last was in.
func (t *Task) Run() *Run { return t.run.Load() }

// Go adds a new task to t's run.
func (t *Task) Go(fn func(*Task)) *Task {
	child := t.crew.newTask(fn)
	t.Run().add(child)
	return child
}

// Wake has t return from Park, in a run of its own.
func (t *Task) Wake() {
	var r Run
	r.Wake(t)
	r.Start()
}

// step runs t until it parks or returns.
func (t *Task) step() {
	for t.resume(); t.fn != nil; t.resume() {
		if t.state.CompareAndSwap(running, parked) {
			return
		}
		t.state.Store(running)
	}
	defer t.crew.busy.Done()
	select {
	case t.crew.idle <- t:
	default:
		t.stop()
	}
}

// Run is tasks that take turns. When they have taken too long, because there is work for more cores or because
// one is blocked, the run is over: each gets a goroutine, as does whatever is added later.
// The zero value is ready to be filled.
type Run struct {
	cycle // zero unless it is a beat's

	mu      sync.Mutex
	tasks   []*Task
	later   []func()
	over    bool
	held    bool // more tasks are to come before later
	runners int  // goroutines that give turns
	helps   int  // times that it was late
	timer   *time.Timer
}

// Wake has t return from Park, in this run unless it is in one already.
func (r *Run) Wake(t *Task) {
	if t.signal != nil {
		select {
		case t.signal <- struct{}{}:
		default:
		}
		return
	}
	for !t.state.CompareAndSwap(running, woken) && t.state.Load() != woken {
		if t.state.CompareAndSwap(parked, running) {
			r.add(t)
			return
		}
	}
}

func (r *Run) add(t *Task) {
	t.run.Store(r)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.over {
		go t.step()
	} else {
		r.tasks = append(r.tasks, t)
	}
}

// Later has fn called once every task has had its turn, to finish at once what several of them began.
// For the tasks that connections wake, that is on the next beat.
func (r *Run) Later(fn func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.over {
		go fn()
	} else {
		r.later = append(r.later, fn)
	}
}

// orNew returns r, or a new run if it is over.
func (r *Run) orNew() *Run {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.over {
		return &Run{cycle: r.cycle}
	}
	return r
}

// Start begins the run, and does not wait for it.
func (r *Run) Start() { r.start(false) }

// start gives the tasks their turns. If held, more are to come, and it will be called again.
func (r *Run) start(held bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch r.held = held; {
	case r.runners > 0:
	case r.hasTurn():
		r.runners, r.helps, r.timer = 1, 0, time.AfterFunc(r.scale(helpAfter), r.help)
		go r.giveTurns()
	case !held:
		r.over = true
	}
}

func (r *Run) hasTurn() bool {
	return len(r.tasks) > 0 || len(r.later) > 0 && r.runners <= 1 && !r.held
}

// giveTurns leaves what is for later to the last runner.
func (r *Run) giveTurns() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.hasTurn() {
		var turn func()
		if len(r.tasks) > 0 {
			turn, r.tasks = r.tasks[0].step, r.tasks[1:]
		} else {
			turn, r.later = r.later[0], r.later[1:]
		}
		r.mu.Unlock()
		turn()
		r.mu.Lock()
	}
	if r.runners--; r.runners == 0 {
		r.over = r.over || !r.held
		r.timer.Stop()
	}
}

// help is called while the run is late.
func (r *Run) help() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.runners == 0 {
		return
	}
	if r.helps++; r.helps <= 2 {
		for range min(r.helps, len(r.tasks)) {
			r.runners++
			go r.giveTurns()
		}
		r.timer.Reset(r.scale(helpAfter) / 2)
		return
	}
	for _, t := range r.tasks {
		go t.step()
	}
	for _, fn := range r.later {
		go fn()
	}
	r.tasks, r.later, r.over = nil, nil, true
}

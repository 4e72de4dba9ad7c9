package shard

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/pace"
	"tracefold/internal/edge/position"
	"tracefold/internal/model"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// While the holders of a fingerprint file have leases but do not answer, a worker waits for
// fingerprintPatience. Then it defers the records that the file might hold.
// It waits anew only after forgetFailures without one.
const (
	fingerprintPatience = 10 * time.Second
	forgetFailures      = 10 * time.Minute
)

// worker does what step decides for one tenure. Its state is not replicated: another
// tenure can recompute it from the cuts.
type worker struct {
	node       *Node
	assignment position.Assignment
	stop       context.CancelFunc
	ended      chan struct{} // closed when run returns

	// For the goroutine of run.
	turn      background.Turn
	accounts  accounts
	puller    *puller
	assembler assembler
	fit       *fit
	absence   absence
	consumed  []*position.Consumed // what commits have taken of the segments
	former    *position.Former     // likewise
	state     *position.State      // as of those, for which ranges wait
	vague     bool                 // see position.ConsumedBy; it is of the open window
	unread    []unread             // of the cuts that a commit may still speak of
	resumed   map[string]bool      // the Aside files that it has read
	noRoom    bool                 // the open window leaves in their segments the records that it cannot check, and so reads no Aside file
	unheard   bool                 // the holders of one did not answer, so the rest wait for the next load
	asking    time.Duration        // for resends, in this window
	began     time.Time            // this step
	waited    time.Duration        // in this step
	idle      time.Duration        // that part of it which was for a disk or another node
	slept     time.Duration        // in this step, for the Config's Rate
	busy      time.Duration        // in this window
	worked    time.Duration        // on a core, up to the last seal

	load             atomic.Int64 // time busy in the last window
	full             atomic.Bool  // the open window is, which leaves only a trickle of intake until the seal
	overflows        atomic.Bool  // it is full of what one span may add much to, so even that stops
	awaited          atomic.Int32 // how many reads wait for a node that has failed to answer
	awaits           atomic.Int32 // how many such waits there have been
	working, staging activity

	mu      sync.Mutex
	next    uint64 // the first cut that is not read
	ceiling ceiling
	sealed  []*sealed // but not yet committed
	open    openChunks
	changed chan struct{} // closed and replaced at each seal, and when open changes
	failure *Failure
}

// activity is when some work last got further. It tells a hung disk from a slow one.
type activity struct{ at atomic.Pointer[time.Time] }

func (a *activity) begin() { a.at.Store(new(time.Now())) }
func (a *activity) rest()  { a.at.Store(nil) }

// touch notes progress, unless the work rests: pulls go on meanwhile.
func (a *activity) touch() {
	if at := a.at.Load(); at != nil {
		a.at.CompareAndSwap(at, new(time.Now()))
	}
}

func (a *activity) stalled() time.Duration {
	if at := a.at.Load(); at != nil {
		return time.Since(*at)
	}
	return 0
}

func newWorker(ctx context.Context, n *Node, t position.Assignment, snap *position.Snapshot) *worker {
	w := &worker{
		node: n, assignment: t, ended: make(chan struct{}), resumed: map[string]bool{}, noRoom: snap.State.NoRoom,
		next: snap.State.Replay, ceiling: ceiling{window: n.cfg.Schedule.Window}, changed: make(chan struct{}),
	}
	cfg := n.cfg
	cfg.Model = cfg.Model.Share(t.Share())
	cfg.Model.MemoryBytes = tableBytes(cfg.Model.MemoryBytes, t, snap.State)
	w.accounts = openAccounts(cfg.Memory, t)
	w.fit = newFit(cfg, snap.State, n.cluster.Size(), func() { w.breathe(ctx) }) // a slot for every node
	w.puller = &puller{worker: w, writers: map[string]*writer{}, silences: silences{}}
	w.assembler = assembler{
		schedule: n.cfg.Schedule, window: snap.State.Next, replayed: snap.State.Replayed,
		index: dedup.NewIndex(w.fingerprintReader(ctx)), pending: newPending(), batch: span.NewBatch(cfg.Model.MemoryBytes / 2), out: w.fit,
	}
	w.assembler.clock = w.cpuTime
	w.assembler.index.UseDisk(cfg.Scratch, cfg.Model.MemoryBytes/24)
	w.assembler.index.Breathe = func() { w.breathe(ctx); w.awaitDisk(ctx) }
	return w
}

// run works until the tenure or ctx ends, or the model's code fails. The leader then issues another tenure.
func (w *worker) run(ctx context.Context, s state) {
	defer close(w.ended)
	defer w.accounts.close()
	defer w.closeScratch()
	defer w.working.rest()
	defer w.turn.Give()
	err := model.Guard(func() error {
		for act := (action{}); act.verb != stop && ctx.Err() == nil && w.assembler.index.Lost() == nil; {
			w.takeTurn(ctx)
			obs := w.observe()
			s, act = step(s, obs)
			w.do(ctx, act, obs.snap)
		}
		return nil
	})
	if lost := w.assembler.index.Lost(); lost != nil {
		w.loseWork(lost)
	} else if err != nil {
		slog.Error("A shard failed, and will be replaced", "tenure", w.assignment.ID, "error", err)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.failure = &Failure{Assignment: w.assignment.ID, CountsOnly: position.CountsOnly{Window: w.assembler.window, Services: w.fit.fitter.Suspects()}}
	}
}

// takeTurn waits for a core. That wait does not count as a stall.
func (w *worker) takeTurn(ctx context.Context) {
	urgency := background.Due
	if w.fit.window > w.node.view.Current().State.Next {
		urgency = background.Ahead
	}
	w.working.rest()
	began := time.Now()
	w.turn.Take(ctx, urgency)
	w.waited += time.Since(began)
	w.working.begin()
}

// awaitSilent notes that a read has begun to wait for a node that has failed to answer.
func (w *worker) awaitSilent() {
	w.awaited.Add(1)
	w.awaits.Add(1)
}

// breathe notes that a long step is making progress, and yields the core to more urgent work.
func (w *worker) breathe(ctx context.Context) {
	if w.working.touch(); w.turn.Outranked() {
		w.takeTurn(ctx)
	}
}

// offCore leaves the core to others while fn waits for a disk or another node.
func (w *worker) offCore(ctx context.Context, fn func()) {
	w.turn.Give()
	began := time.Now()
	fn()
	w.waited, w.idle = w.waited+time.Since(began), w.idle+time.Since(began)
	w.takeTurn(ctx)
}

func (w *worker) observe() observation {
	snap, missing := w.node.view.Current(), w.assembler.index.Missing()
	full, crowded := w.fitMemory()
	w.full.Store(full)
	var passOver []string
	for _, f := range snap.State.Deferred {
		if w.noRoom || w.assembler.replaying() || snap.AwaitsJudgement(&f) || w.resumed[f.Name] || w.node.store.Away([]string{f.Name}) {
			passOver = append(passOver, f.Name)
		}
	}
	return observation{
		schedule: w.node.cfg.Schedule, assignment: w.assignment, snap: snap, sincePosition: time.Since(snap.Heard),
		missing: missing, holdersAway: len(missing) > 0 && w.node.store.Away(missing), passOver: passOver, full: full, crowded: crowded,
	}
}

// cpuTime is a clock for the step at hand. Where a thread's CPU time is not known, it is the time without the step's waits.
func (w *worker) cpuTime() time.Duration {
	if cpu, ok := background.Worked(); ok {
		return cpu
	}
	return time.Since(w.began) - w.waited - w.slept
}

func (w *worker) do(ctx context.Context, act action, snap *position.Snapshot) {
	w.began, w.waited, w.idle, w.slept, w.assembler.arrived, w.assembler.did = time.Now(), 0, 0, 0, 0, pace.Step{}
	before, awaits := w.cpuTime(), w.awaits.Load()
	switch act.verb {
	case stop, wait, block:
		w.working.rest()
		w.turn.Give()
		select {
		case <-snap.Outdated():
		case <-ctx.Done():
		}
		return
	case load:
		w.loadFiles(snap)
	case read:
		w.read(ctx, act)
	case resume:
		w.resume(ctx, act.deferred)
	case seal:
		w.seal()
	case open:
		w.assembler.open()
	}
	did := w.assembler.did
	did.Worked, did.Read, did.Spans = time.Since(w.began)-w.waited, w.cpuTime()-before-did.Whole-did.Counted, did.Spans+float64(w.assembler.arrived)
	if c := act.position; act.verb == read {
		did.Items = pace.Items(c.Position) * w.assignment.Share()
		// Each log position takes a request to every writer, however few bytes it has. Nor would fewer bytes make a silent node answer.
		if usual := max(c.spread, 0) + time.Duration(c.Time-c.Since)/4; w.awaits.Load() == awaits {
			did.Waited = max(w.idle-usual, 0)
		}
	}
	w.node.note(did)
	if w.busy += did.Worked; act.verb == seal {
		// Another lane is no help on a machine with no core to spare, and moving partitions loses what joins cut trees.
		if worked, ok := background.Worked(); ok {
			w.busy, w.worked = min(w.busy, worked-w.worked), worked
		}
		w.load.Store(int64(w.busy))
		w.busy = 0
	}
}

// loadFiles also lets go of the windows that are committed.
func (w *worker) loadFiles(snap *position.Snapshot) {
	w.mu.Lock()
	for ; len(w.sealed) > 0 && w.sealed[0].window < snap.State.Next; w.sealed = slices.Delete(w.sealed, 0, 1) {
		w.sealed[0].scratch.Close()
	}
	w.mu.Unlock()
	w.unheard, w.consumed, w.former, w.state = false, snap.AllConsumed(w.node.cfg.Schedule), snap.Former, snap.State
	w.unread = slices.DeleteFunc(w.unread, func(u unread) bool { return u.seq < snap.State.Replay })
	maps.DeleteFunc(w.resumed, func(name string, _ bool) bool {
		return !slices.ContainsFunc(snap.State.Deferred, func(f position.Deferred) bool { return f.Name == name })
	})
	var files []dedup.File
	w.absence.young, w.absence.old = nil, nil
	for _, window := range snap.Fingerprints {
		latest := window.LatestEnd(w.node.cfg.Schedule)
		for _, f := range window.Files {
			if f.Partitions.Overlaps(w.assignment.Partitions) {
				f.Until, f.Old, f.Latest = window.Until(), window.Old(snap.Last()), latest
				if strings.HasPrefix(f.Name, fingerprintsDir+filePrefix(window.Window, w.assignment.ID)) {
					f.Own = &window.Window
				}
				if files = append(files, f.File); f.Old {
					w.absence.old = append(w.absence.old, f.Name)
				} else {
					w.absence.young = append(w.absence.young, f.Name)
				}
			}
		}
	}
	w.assembler.index.SetFiles(snap.State.Next, files)
	w.assembler.forgotten = snap.State.ForgottenTimes()
}

func (w *worker) read(ctx context.Context, act action) {
	a, p, c, began := &w.assembler, w.puller, act.position.Position, time.Now()
	a.begin(c)
	w.absence.look(w.node.store, w.node.view.Current().Now())
	p.ask(ctx, act.position)
	skips := p.read(ctx, c, a)
	if ctx.Err() != nil {
		return
	}
	w.fit.result.Skipped = append(w.fit.result.Skipped, skips...)
	if act.ahead.Position != nil {
		p.ask(ctx, act.ahead)
	}
	a.passIdle()
	a.timed(c.WholeShare() == 0, func() int {
		w.fit.drain(c.Time)
		w.showChunks()
		w.fit.prepare(c.Time)
		return 0
	})
	w.awaitDisk(ctx)
	if rate := w.node.cfg.Rate; rate > 0 {
		w.working.rest()
		w.turn.Give()
		w.slept = max(pace.Delay(c, rate)-time.Since(began), 0)
		clock.Sleep(ctx, w.slept)
	}
	duplicateSpans.Add(float64(a.duplicates))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ceiling.read(c.Bytes(), a.arrived, w.roomForSpans())
	a.duplicates = 0
	w.next = c.Seq + 1
}

// resume reads the tenure's records in a file. If that fails for now, the file stays listed.
func (w *worker) resume(ctx context.Context, file *position.Deferred) {
	if w.unheard {
		return
	}
	var data []byte
	var err error
	w.offCore(ctx, func() {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		began := time.Now()
		data, err = w.node.store.Get(ctx, file.Name)
		w.unheard = err != nil && time.Since(began) > firstTimeout
	})
	if err == nil {
		w.assembler.resuming = file.Writers
		// Those of other partitions are counted already, and their fingerprints may be gone.
		err = w.assembler.resume(data, file.Partitions.Without(file.Partitions.Without(w.assignment.Partitions)))
	}
	switch r := &w.fit.result; {
	case errors.Is(err, store.ErrLost) || errors.Is(err, codec.ErrCorrupt):
		slog.Error("Records that were set aside are lost", "file", file.Name, "error", err)
		r.Lost = append(r.Lost, file.Name)
	case err != nil:
		slog.Warn("Records that were set aside cannot be read yet", "file", file.Name, "error", err)
		return
	default:
		r.Resumed = append(r.Resumed, file.Name)
	}
	w.resumed[file.Name] = true
}

func (w *worker) seal() {
	a := &w.assembler
	a.finish()
	choice := a.takeChoice(w.choiceRoom())
	if a.index.Lost() != nil {
		return
	}
	w.asking = 0
	w.full.Store(false) // its next look at its memory may be a whole merge away
	a.batch.Prune(w.fit.fitter.Values())
	const mostProfiles = 32 << 10 // whose fingerprints a region keeps in etcd for one window
	s := &sealed{window: a.window, fingerprints: a.index.Seal(a.window), result: w.fit.result}
	s.fingerprints.MostProfiles = mostProfiles * w.assignment.Partitions.Len() / record.Partitions
	s.result.Blind = s.fingerprints.Failure != nil
	s.result.Writers = a.takeWriters()
	a.moveTo(&s.result, a.window, w.assignment.Share())
	var left []position.ByteRange
	if writers := a.deferred.writers; w.noRoom {
		for _, skip := range a.deferred.leave() {
			rest := position.ByteRange{Segment: skip.Segment, From: skip.From, To: math.MaxInt64}
			w.leftOut(rest)
			left, s.result.Skipped = append(left, rest), append(s.result.Skipped, skip)
		}
		w.vague, w.noRoom = w.vague || len(left) > 0, false
	} else if file, arrivals := a.deferred.take(); file != nil {
		s.deferred, s.result.Deferred = file, &position.Deferred{Partitions: w.assignment.Partitions, Arrivals: arrivals, Awaits: s.fingerprints.Awaits, Writers: writers}
	}
	s.bytes, s.scratch = w.fit.fitter.Bytes(), w.fit.scratch
	s.result.Consumed, s.result.Took, s.result.Dropped = w.consumedBy(choice), a.takeTook(left), a.dropped
	a.dropped, w.vague = false, false
	w.fit.seal(func(chunks [][]*chunk, load []int) {
		s.chunks, s.load = chunks, load
		w.mu.Lock()
		defer w.mu.Unlock()
		w.sealed = append(w.sealed, s)
		close(w.changed)
		w.changed = make(chan struct{})
	})
}

// await waits for the worker to seal a window.
func (w *worker) await(ctx context.Context, window int64) (*sealed, error) {
	for {
		w.mu.Lock()
		all, changed := slices.Clone(w.sealed), w.changed
		w.mu.Unlock()
		for _, s := range all {
			if s.window == window {
				return s, nil
			}
		}
		select {
		case <-changed:
		case <-w.ended:
			return nil, errNotOwner
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// fingerprintReader reads from the store. It gives dedup.ErrLater for as long as
// the file is not known to be lost.
func (w *worker) fingerprintReader(ctx context.Context) dedup.ReadFunc {
	var since, latest time.Time // of the present run of failures, in any files
	n := w.node
	read := func(name string, offset int64, size int) ([]byte, error) {
		if n.store.Away([]string{name}) {
			return nil, dedup.ErrLater
		}
		for {
			attempt, cancel := context.WithTimeout(ctx, fingerprintPatience)
			excuse := time.AfterFunc(firstTimeout, w.awaitSilent)
			data, err := n.store.ReadAt(attempt, name, offset, int64(size))
			if cancel(); !excuse.Stop() {
				w.awaited.Add(-1)
			}
			if w.working.touch(); err == nil || errors.Is(err, store.ErrLost) || errors.Is(err, codec.ErrCorrupt) {
				return data, err
			}
			if time.Since(latest) > forgetFailures+n.cfg.Schedule.Window {
				since = time.Now()
			}
			if latest = time.Now(); latest.Sub(since) < fingerprintPatience && clock.Sleep(ctx, retryEvery) {
				continue
			}
			if ctx.Err() == nil {
				slog.Warn("A fingerprint file cannot be read", "file", name, "error", err)
			}
			return nil, dedup.ErrLater
		}
	}
	return func(name string, offset int64, size int) (data []byte, err error) {
		w.offCore(ctx, func() { data, err = read(name, offset, size) })
		return data, err
	}
}

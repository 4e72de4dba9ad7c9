package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tracefold/internal/edge/shard"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
)

const (
	// mostLanes is how many slots one owner works on at a time, however many cores it has.
	mostLanes = 4
	// findWithin is how long a new leader waits for the owners to say which slots they have.
	findWithin = 300 * time.Millisecond
	// mostLag is how much further than most an owner's shards may be behind the log, for it to get slots.
	mostLag = 5 * time.Second
)

var errGone = errors.New("the node is gone")

// process is one run of a node. What it has merged goes when it restarts.
type process struct{ addr, session string }

func (w Worker) process() process { return process{w.Addr, w.Session} }

// attempt is one try at one model.
type attempt struct {
	*Merges
	load    []int            // by slot
	failed  map[process]bool // the merge workers that get no more slots
	failure error            // the first

	todo     []int // the largest first, as the shards seal them, so that no large slot is begun last
	running  map[int]context.CancelCauseFunc
	finished time.Time // the latest slot
}

// outcome is how a call for a slot has ended.
type outcome struct {
	slot   int
	err    error
	strike bool // the slot may be to blame
}

// spread has some owner answer call for each slot. Owners take slots as they become free, so
// a slow one takes fewer, and the slots of one that fails go to others at once.
// first says that this is the first call for each slot, which is the costly one.
func (a *attempt) spread(ctx context.Context, first bool, call func(ctx context.Context, addr string, slot int) error) error {
	ctx, stop := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer stop()
	a.todo, a.running, a.finished = model.LargestFirst(a.load), map[int]context.CancelCauseFunc{}, time.Now()
	ended, tick := make(chan outcome, len(a.load)), time.NewTicker(watchEvery)
	defer tick.Stop()
	for len(a.todo)+len(a.running) > 0 {
		owners := a.workers()
		a.watch(owners)
		if owners = slices.DeleteFunc(owners, func(o Worker) bool { return a.failed[o.process()] }); len(owners)+len(a.running) == 0 {
			return fmt.Errorf("no node can merge: %w", a.failure)
		}
		if others := slices.DeleteFunc(slices.Clone(owners), func(o Worker) bool { return a.excused[o.process()] }); len(others) > 0 {
			owners = others
		}
		for _, slot := range a.place(owners, first) {
			callCtx, cancel := context.WithCancelCause(ctx)
			addr, began := a.placed[slot].addr, time.Now()
			a.running[slot] = cancel
			calls.Go(func() {
				err := call(callCtx, addr, slot)
				if err != nil && !hopeless(err) {
					err = cmp.Or(context.Cause(callCtx), err)
				}
				ended <- outcome{slot, err, err != nil && isFailedAttempt(err, time.Since(began)) && !a.starved(ctx, err, addr, slot)}
			})
		}
		select {
		case o := <-ended:
			if hopeless(o.err) || ctx.Err() != nil {
				return cmp.Or(context.Cause(ctx), o.err)
			}
			a.finish(o)
		case <-tick.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// laggards returns the owners whose shards are well behind the others' as a merge begins, up to a quarter of all. A merge
// outranks a node's shards, so a slower machine would fall further behind with each one, and every seal waits for it.
// It also returns those that are stopping.
func laggards(owners []Worker) map[process]bool {
	slices.SortFunc(owners, func(a, b Worker) int { return cmp.Compare(b.Lag, a.Lag) })
	late := map[process]bool{}
	for _, o := range owners {
		if o.Stopping {
			late[o.process()] = true
		}
	}
	for _, o := range owners[:len(owners)/4] {
		if o.Lag > owners[len(owners)/2].Lag+mostLag {
			slog.Info("A node merges no slots of this window, as its shards are behind", "node", o.Addr, "lag", o.Lag.Round(time.Second))
			late[o.process()] = true
		}
	}
	return late
}

// placeLargest gives a window's largest slots to the owners without shards, if there are any, and the next largest to the others, one each.
// The merge takes as long as the largest slots do, and beside a shard of a large region one of those leaves so little memory that the
// garbage collector has most of the core.
func (m *Merges) placeLargest(load []int) {
	var idle, busy []process
	for _, o := range m.workers() {
		switch {
		case m.excused[o.process()]:
		case o.NoShards:
			idle = append(idle, o.process())
		default:
			busy = append(busy, o.process())
		}
	}
	if len(idle) > 0 {
		m.placeOneEach(m.placeOneEach(model.LargestFirst(load), idle), busy)
	}
}

// placeOneEach gives the first of some slots to different owners, and returns the rest. A slot stays where it is if it can, as its chunks were fetched there.
func (m *Merges) placeOneEach(slots []int, owners []process) (rest []int) {
	n := min(len(slots), len(owners))
	var moving []int
	for _, slot := range slots[:n] {
		if i := slices.Index(owners, m.placed[slot]); i >= 0 {
			owners = slices.Delete(owners, i, i+1)
		} else {
			moving = append(moving, slot)
		}
	}
	for i, slot := range moving {
		m.placed[slot] = owners[i]
	}
	return slots[n:]
}

// hopeless reports whether no other owner would do better than the one that failed with err.
func hopeless(err error) bool {
	return errors.Is(err, ErrBadWindow) || errors.Is(err, shard.ErrCheckpoint)
}

// place gives slots to the owners that have room for more, and returns those slots. The least busy owners come first, so
// the largest slots go to different ones.
func (a *attempt) place(owners []Worker, first bool) (slots []int) {
	busy, live := map[process]int{}, map[process]bool{}
	for slot := range a.running {
		busy[a.placed[slot]]++
	}
	for _, o := range owners {
		live[o.process()] = true
	}
	lanes := 0
	for lane := range mostLanes {
		// An owner has one lane for each core. It has one more to fetch meanwhile, unless too few slots would be left to even out the owners.
		ahead := lanes+len(owners) <= len(a.load)/2
		for _, o := range owners {
			if lane >= max(o.Cores, 1) && (lane != o.Cores || !ahead) {
				continue
			}
			if lanes++; busy[o.process()] != lane {
				continue
			}
			if i := a.next(o.process(), live, first); i >= 0 {
				slots, a.placed[a.todo[i]] = append(slots, a.todo[i]), o.process()
				a.todo = slices.Delete(a.todo, i, i+1)
				busy[o.process()]++
			}
		}
	}
	return slots
}

// next returns the index in a.todo of an owner's next slot, or -1. In the first call, an owner begins with the slots that
// it had, and at last takes those of others. In the second, it begins with those whose owner is gone, which must be merged again.
func (a *attempt) next(owner process, live map[process]bool, first bool) int {
	own := slices.IndexFunc(a.todo, func(slot int) bool { return a.placed[slot] == owner })
	left := slices.IndexFunc(a.todo, func(slot int) bool { return !live[a.placed[slot]] })
	switch {
	case own >= 0 && (first || left < 0):
		return own
	case left >= 0 || !first:
		return left
	}
	return len(a.todo) - 1 // the least to fetch again
}

func (a *attempt) finish(o outcome) {
	if o.strike {
		a.strike(o.slot)
	}
	a.running[o.slot](nil)
	delete(a.running, o.slot)
	if owner := a.placed[o.slot]; o.err != nil {
		a.failed[owner], a.todo = true, append(a.todo, o.slot)
		a.failure = cmp.Or(a.failure, fmt.Errorf("%s: %w", owner.addr, o.err))
	} else {
		a.finished = time.Now()
	}
}

// watch ends the calls to owners that are gone, and all calls once patience is out.
func (a *attempt) watch(owners []Worker) {
	silent := time.Since(a.finished) > a.patience
	if silent {
		a.finished, a.patience = time.Now(), 2*a.patience
	}
	for slot, cancel := range a.running {
		if silent {
			cancel(errSilent)
		} else if !slices.ContainsFunc(owners, func(o Worker) bool { return o.process() == a.placed[slot] }) {
			cancel(errGone)
		}
	}
}

// holdings is the slots of one window for which an owner has done some work.
type holdings struct {
	Merged  []int `json:"merged"`  // or is merging
	Fetched []int `json:"fetched"` // it has some of their chunks
}

// findSlots places each slot where an earlier leader had it, so that a change of leader wastes no owner's work.
func (m *Merges) findSlots(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, findWithin)
	defer cancel()
	owners := m.workers()
	answers := make([]holdings, len(owners))
	var calls sync.WaitGroup
	for i, o := range owners {
		calls.Go(func() {
			answers[i], _ = peer.CallJSON[int64, holdings](ctx, m.node.peer, o.Addr, holdingsPath, m.window) // without an answer, any owner will do
		})
	}
	calls.Wait()
	for i, has := range answers {
		for _, slot := range has.Fetched {
			m.placed[slot] = cmp.Or(m.placed[slot], owners[i].process())
		}
		for _, slot := range has.Merged {
			m.placed[slot] = owners[i].process()
		}
	}
}

func (n *Node) serveHoldings(_ context.Context, window int64) (has holdings, _ error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for id, m := range n.merged {
		if id.Window == window && (m.waiting.Load() > 0 || len(m.turn) > 0) {
			has.Merged = append(has.Merged, id.Slot)
		}
	}
	for id := range n.held {
		if id.Window == window && !slices.Contains(has.Fetched, id.Slot) {
			has.Fetched = append(has.Fetched, id.Slot)
		}
	}
	return has, nil
}

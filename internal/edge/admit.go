package edge

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/intake/http1"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/pace"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/store"
	"tracefold/internal/span/record"
)

var (
	errNoPositions = intake.NodeOnly("this node is out of touch with its region")
	errCannotStore = intake.NodeOnly("this node cannot store data on two disks")
	errBehind      = intake.RegionWide(position.Behind)
	errDiskFull    = intake.NodeOnly("this node's disk is full")
	errDiskBudget  = intake.NodeOnly("this node has used up its disk budget")
)

// admission is the state of a node's disk and quota, as intake needs it.
type admission struct {
	rateLimiter      rateLimiter
	lateness         lateness
	backfill         backfill
	diskLimit        diskLimit
	full, overBudget atomic.Bool
	room             atomic.Int64 // the bytes that are left before either
	spare            atomic.Int64 // those that are left before a commit could lack room
	disk             atomic.Int64 // room, and the bytes that are used
	toStore          atomic.Int64 // see Edge.toStore
	surcharge        atomic.Int64 // see position.Position
	probeFailed      atomic.Bool  // and no append has completed since
}

// lacksDisk says why the node's disk takes no new data, or returns nil.
func (a *admission) lacksDisk() error {
	switch {
	case a.full.Load():
		return errDiskFull
	case a.overBudget.Load():
		return errDiskBudget
	}
	return nil
}

// Ready says why the node cannot take data, for a cause that other nodes may not have.
func (e *Edge) Ready(context.Context) error {
	switch {
	case !e.inTouch():
		return errNoPositions
	case e.admission.probeFailed.Load():
		return errCannotStore
	}
	return nil
}

func (e *Edge) inTouch() bool {
	heard := e.view.Current().Heard
	return !heard.IsZero() && time.Since(heard) <= leader.Silence
}

// Admit says why a request must be refused for now, or returns nil. If it would be
// taken as a resend, which only its content shows, the refusal is left in the ticket for Append.
func (e *Edge) Admit(t *intake.Ticket) error {
	t.Admitted = time.Now()
	switch { // not the region's push-back: to senders this node is down
	case e.pauses.stale(t.Admitted):
		return errStale
	case !e.inTouch():
		return errNoPositions
	}
	a, snap := &e.admission, e.view.Current()
	last := snap.Last()
	if last.Pushback != "" {
		t.Refusal = intake.RegionWide(last.Pushback)
		e.refusedFor(t.Refusal)
		return t.Refusal
	}
	if t.Refusal = a.lacksDisk(); t.Refusal == nil && !a.rateLimiter.admit(t, last.LimitOf(e.env.Config.Name), last.Overload) {
		t.Refusal = errBehind
	}
	if t.Refusal == nil && last.DiskLimit.Paused {
		t.Refusal = errTooFast
	}
	// Intake outranks the shards and the merge, whose commit is what frees the disk.
	coresNeeded := last.Limit > 0 || snap.State != nil && e.schedule.Seals(last.Time, snap.State.Next)
	if t.Refusal != nil && (last.Limit > 0 && snap.HorizonWaits() || coresNeeded && !e.resends.affordable()) {
		e.refusedFor(t.Refusal)
		return t.Refusal
	}
	return nil
}

// slims reports whether the region stores only what counting needs.
func (e *Edge) slims() bool {
	last := e.view.Current().Last()
	return last != nil && last.Slim
}

// Encode prepares a batch for Append.
func (e *Edge) Encode(b *record.Batch) error {
	noteBackfill(b, time.Unix(0, e.view.Current().Now()), e.schedule.Window)
	if st := e.view.Current().State; st != nil {
		e.encoder.Readers.Store(int32(len(st.Assignments)))
	}
	if e.slims() {
		b.Slim(e.real.Sampled)
	}
	if err := e.encoder.Encode(b); err != nil {
		return err
	}
	e.live.Prepare(b)
	return nil
}

// Append returns nil once the batch is durable. Any error is worth a retry.
func (e *Edge) Append(ctx context.Context, t *intake.Ticket, b *record.Batch) error {
	came := cmp.Or(t.Admitted, time.Now())
	snap := e.awaitCentersDigests(ctx, b)
	unrouted := e.digests.routeProfiles(ctx, snap, e.schedule, b.Profiles())
	counted, refusal := e.digests.counted(ctx, snap, b)
	if counted && !e.pauses.stale(came) {
		return nil
	}
	if unrouted != nil {
		e.refusedFor(unrouted)
		return unrouted
	}
	refusal = cmp.Or(t.Refusal, refusal)
	if refusal == nil {
		refusal = e.admission.backfill.admit(b, time.Unix(0, snap.Now()), e.schedule.Window, e.env.Cluster.Size())
	}
	if refusal == nil {
		refusal = e.admission.diskLimit.admit(snap.Last(), b.Spans()+len(b.Profiles()))
	}
	if refusal != nil && !e.resends.admit(ctx, snap, b) {
		e.refusedFor(refusal)
		return refusal
	}
	e.tail.note(e.schedule, snap.Now(), b.Ends())
	e.admission.lateness.note(snap.Now(), b.Ends())
	defer prometheus.NewTimer(appendSeconds).ObserveDuration()
	service := b.Service()
	err := e.store(ctx, came, b, func(size int) {
		weight := pace.Weight(size, b.Spans(), b.Profiles())
		e.admission.surcharge.Add(int64(weight - size))
		e.admission.rateLimiter.settle(t, service, weight)
	})
	if err == nil {
		e.live.Add(b)
	}
	switch left := http1.HungUp(ctx); {
	case !left.IsZero(): // over HTTP/1.1 the append goes on without its sender
		e.availability.GaveUp(left.Sub(came))
	case err == nil && e.inTouch(): // or else it refuses all, while slow disks finish what it took before
		e.availability.Stored()
	case err != nil && ctx.Err() != nil:
		e.availability.GaveUp(time.Since(came))
	}
	return err
}

// OnStored keeps an acknowledged request for real traces.
func (e *Edge) OnStored(req intake.Request, b *record.Batch) { e.real.OnStored(req, b) }

// store takes a batch that came at some time. It tells framed the batch's size, before it waits for the disks.
func (e *Edge) store(ctx context.Context, came time.Time, b *record.Batch, framed func(size int)) error {
	if err := e.storeBeginning(ctx, came); err != nil {
		return err
	}
	return e.appendFrame(ctx, came, b, e.arrival, framed)
}

// arrival returns the record.Batch.Arrived of what is stored now.
func (e *Edge) arrival() int64 {
	now := e.view.Current().Now()
	if e.availability.MayHaveSlept() {
		return 0
	}
	return now
}

// appendFrame is like store, and takes the batch's time of arrival from arrived.
func (e *Edge) appendFrame(ctx context.Context, came time.Time, b *record.Batch, arrived func() int64, framed func(size int)) error {
	err := e.segments.Append(ctx, func(dst []byte, fresh bool) []byte {
		if e.pauses.stale(came) { // asked for each segment that is tried, as the node may be paused in between
			return nil
		}
		b.Arrived = arrived()
		out := e.encoder.Append(dst, b, fresh)
		framed(len(out) - len(dst))
		return out
	})
	if errors.Is(err, segment.ErrWithdrawn) {
		return errStale
	}
	if err != nil {
		return intake.NodeOnly(err.Error())
	}
	e.admission.probeFailed.Store(false)
	return nil
}

// probe appends an empty batch whenever the node is idle, since only a completed append shows that the
// region could accept data. It goes on while the node is short of disk: that keeps the duplicate horizon
// running, without which fingerprints would never be freed.
func (e *Edge) probe(ctx context.Context) {
	const check = leader.ProbeEvery / 4
	for clock.Sleep(ctx, max(leader.ProbeEvery-e.availability.Idle(), check)) {
		if e.pauses.stale(time.Now()) || e.availability.Idle() < leader.ProbeEvery-check || !e.inTouch() || e.view.Current().Last().Pushback != "" {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, 2*position.LongestPause)
		began := time.Now()
		switch err := e.store(attempt, began, new(record.Batch), func(int) {}); {
		case err == nil && e.inTouch():
			e.availability.Probed(time.Since(began))
		case err != nil && e.availability.Idle() > position.LongestPause:
			e.admission.probeFailed.Store(true)
		}
		cancel()
	}
}

func (e *Edge) diskUsed() int64 { return e.segments.Bytes() + e.env.Store.Bytes() + e.scratch.OnDisk() }

// diskShort reports whether a third of the node's budget is used, beyond its share of the old fingerprints, of the digests and of the keys' own room.
func (e *Edge) diskShort() bool {
	snap := e.view.Current()
	apart := snap.OldBytes() + snap.DigestBytes() + min(e.spool.SpanIndexBytes(), e.reserveRoom())
	return store.Capacity(e.diskUsed()-e.budget.data/3, e.env.Cluster.Size()) > apart
}

// toStore returns how much the coming commits may store on this node: their models, and its share of the rest.
func (e *Edge) toStore() int64 {
	segments, models := e.segments.Bytes(), min(e.unsealed()*e.budget.link.Hard, e.spoolLimit())
	return min(segments, int64(float64(segments)*storedPart(e.view.Current().Positions))+models)
}

// promised returns what the coming commits need free, beyond the reserve.
func (e *Edge) promised() int64 {
	return e.budget.keepFree(e.admission.toStore.Load()) - e.budget.keepFree(0)
}

func (e *Edge) watchDisk(ctx context.Context) {
	for tick := time.Tick(time.Second); ; {
		free, _, err := e.env.FS.Space()
		free += e.real.RingBytes() // which gives way
		used := e.diskUsed()
		e.admission.spare.Store(min(free-e.budget.keepFree(0), e.budget.data+e.budget.reserve/2-used))
		e.admission.toStore.Store(e.toStore())
		free -= e.budget.keepFree(e.admission.toStore.Load())
		e.admission.full.Store(err == nil && refuses(e.admission.full.Load(), free, min(free+used, e.budget.data)))
		room := e.budget.data - used
		if e.admission.overBudget.Store(refuses(e.admission.overBudget.Load(), room, e.budget.data)); err == nil {
			room = min(room, free)
		}
		e.admission.room.Store(room)
		e.admission.disk.Store(room + used)
		e.watchProgress()
		e.measureLoad()
		e.publishMetrics()
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
	}
}

package ledger

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tracefold/internal/center/sums"
	"tracefold/internal/model"
)

// workspace shares out the memory for summing models, so that many regions' backlogs do not add up.
// Models that are still crossing a link have a part of their own, as a slow link must hold up no other region.
// That part has room for one full model, and a node's regions all deliver at once. So such a model may borrow from the rest, until it is recalled.
type workspace struct {
	summing, crossing *semaphore.Weighted
	most              int64                          // the size of summing
	recall            *atomic.Pointer[chan struct{}] // is closed for the loans made so far
}

const (
	// recallAfter is how long a whole model waits for memory before it recalls the loans. A full model crosses a link in half of that.
	recallAfter = 30 * time.Second
	// recallGrace is how much longer a borrower may then wait for its link. One that is only short of cores keeps its work.
	recallGrace = 5 * time.Second
)

var errRecalled = errors.New("its memory is needed for a model that has arrived")

func newWorkspace(bytes int64) workspace {
	bytes = cmp.Or(bytes, 4<<30)
	w := workspace{semaphore.NewWeighted(bytes / 2), semaphore.NewWeighted(bytes / 2), bytes / 2, new(atomic.Pointer[chan struct{}])}
	w.recall.Store(new(make(chan struct{})))
	return w
}

// take waits for the memory to sum a model, behind those that came first. One that needs more than there is goes alone.
func (w workspace) take(ctx context.Context, m *model.Model) (*memory, error) {
	return w.takeBytes(ctx, m.TallyBytes())
}

func (w workspace) takeBytes(ctx context.Context, need int64) (*memory, error) {
	defer time.AfterFunc(recallAfter, func() { close(*w.recall.Swap(new(make(chan struct{})))) }).Stop()
	need = min(need, w.most)
	return &memory{w.summing, need}, w.summing.Acquire(ctx, need)
}

// memory is what one model has of the workspace.
type memory struct {
	of    *semaphore.Weighted
	bytes int64
}

// keep gives back all but so many bytes.
func (m *memory) keep(bytes int64) {
	bytes = min(bytes, m.bytes)
	m.of.Release(m.bytes - bytes)
	m.bytes = bytes
}

// takeEarly is take for a model that is still crossing a link. It does not wait.
func (w workspace) takeEarly(m *model.Model) (release func(), ok bool) {
	need := m.TallyBytes()
	return func() { w.crossing.Release(need) }, w.crossing.TryAcquire(need)
}

// borrow is takeEarly from the memory for whole models. The model must be read through the loan.
// A model that fits neither part takes all of that for crossing ones, and borrows the rest.
func (w workspace) borrow(m *model.Model, through *loan) (release func(), ok bool) {
	need := m.TallyBytes()
	var own int64
	if need > w.most {
		own = w.most
	}
	through.recalled = *w.recall.Load()
	if !w.crossing.TryAcquire(own) {
		return nil, false
	}
	if !w.summing.TryAcquire(need - own) {
		w.crossing.Release(own)
		return nil, false
	}
	return func() { w.crossing.Release(own); w.summing.Release(need - own) }, true
}

// loan reads a model that is crossing a link, and fails if the link is slow once the model's memory has been recalled.
type loan struct {
	read     sums.ReadFunc
	recalled chan struct{} // nil if it has borrowed nothing
	waited   atomic.Int64  // since then
}

func (l *loan) readAt(offset, n int64) ([]byte, error) {
	if l.recalled == nil {
		return l.read(offset, n)
	}
	var b []byte
	done := make(chan error, 1)
	go func() {
		var err error
		b, err = l.read(offset, n)
		done <- err
	}()
	select {
	case err := <-done:
		return b, err
	case <-l.recalled:
	}
	defer func(began time.Time) { l.waited.Add(int64(time.Since(began))) }(time.Now())
	select {
	case err := <-done:
		return b, err
	case <-time.After(recallGrace - time.Duration(l.waited.Load())):
		return nil, errRecalled
	}
}

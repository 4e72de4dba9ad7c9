package ledger

import (
	"cmp"
	"context"

	"golang.org/x/sync/semaphore"

	"tracefold/internal/model"
)

// workspace shares out the memory for summing models, so that many regions' backlogs do not add up.
// Models that are still crossing a link have a part of their own, as a slow link must hold up no other region.
type workspace struct {
	summing, crossing *semaphore.Weighted
	most              int64 // the size of summing
}

func newWorkspace(bytes int64) workspace {
	bytes = cmp.Or(bytes, 4<<30)
	return workspace{semaphore.NewWeighted(bytes / 2), semaphore.NewWeighted(bytes / 2), bytes / 2}
}

// take waits for the memory to sum a model, behind those that came first. One that needs more than there is goes alone.
func (w workspace) take(ctx context.Context, m *model.Model) (*memory, error) {
	need := min(m.TallyBytes(), w.most)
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

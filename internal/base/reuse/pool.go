package reuse

import (
	"sync"
	"weak"
)

// Pool is a sync.Pool for large scratch space. It never has more than were in use at once, where a sync.Pool
// makes one for each processor that asks. The second collection after a Put takes that value. The zero value is ready.
type Pool[T any] struct {
	mu   sync.Mutex
	idle []weak.Pointer[T]
	// keeper is never read. It only keeps a value alive through one collection, which often falls between two uses.
	keeper sync.Pool
}

// Get returns the last that was put, or else a zero value.
func (p *Pool[T]) Get() *T {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n := len(p.idle) - 1; n >= 0; n-- {
		v := p.idle[n].Value()
		if p.idle = p.idle[:n]; v != nil {
			return v
		}
	}
	return new(T)
}

// Put hands v to a later Get.
func (p *Pool[T]) Put(v *T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, weak.Make(v))
	p.keeper.Put(v)
}

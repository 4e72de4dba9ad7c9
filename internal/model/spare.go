package model

import (
	"sync"
	"sync/atomic"
)

// Most of what an open file holds in memory is tables that it can decode again: values, and pages of links.
// An export reads hundreds of models, so it has them drop those.

// spares is the tables of one file that may be dropped.
type spares struct {
	mu    sync.Mutex
	drops []func()
	bytes atomic.Int64
}

func (s *spares) drop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, drop := range s.drops {
		drop()
	}
	s.drops = nil
	s.bytes.Store(0)
}

// spare is a lazy value that may be dropped, and is then made again. Whoever has the old one may go on using it.
type spare[T any] struct {
	mu    sync.Mutex
	value atomic.Pointer[T]
}

// get returns the value. build adds to bytes about the memory that it takes.
func (l *spare[T]) get(of *spares, build func(bytes *atomic.Int64) (T, error)) (T, error) {
	if v := l.value.Load(); v != nil {
		return *v, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if v := l.value.Load(); v != nil {
		return *v, nil
	}
	var bytes atomic.Int64
	v, err := build(&bytes)
	if err == nil {
		of.mu.Lock()
		defer of.mu.Unlock()
		l.value.Store(&v)
		of.drops = append(of.drops, func() { l.value.Store(nil) })
		of.bytes.Add(bytes.Load())
	}
	return v, err
}

// SpareBytes is the part of Bytes that DropSpare would free.
func (m *Model) SpareBytes() int64 { return m.spares.bytes.Load() }

// DropSpare frees the tables that the model can decode again.
func (m *Model) DropSpare() { m.spares.drop() }

// SpareBytes is that of a Model.
func (a *Answered) SpareBytes() int64 {
	if a == nil {
		return 0
	}
	return a.latest().spares.bytes.Load()
}

// DropSpare is that of a Model.
func (a *Answered) DropSpare() {
	if a != nil {
		a.latest().spares.drop()
	}
}

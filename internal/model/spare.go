package model

import (
	"sync"
	"sync/atomic"
)

// Most of what an open file holds in memory is tables that it can decode again: values, pages of links, the groups of a lean model, and filters of keys.
// An export reads hundreds of models, so it has them drop those.

// spares is the tables of one file that may be dropped.
type spares struct {
	mu    sync.Mutex
	drops []func()
	bytes atomic.Int64
}

// keep stores a table of some bytes at p until it is dropped, unless p has one.
func keep[T any](s *spares, p *atomic.Pointer[T], table *T, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.CompareAndSwap(nil, table) {
		s.drops = append(s.drops, func() { p.Store(nil) })
		s.bytes.Add(bytes)
	}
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
	turn  turn
	value atomic.Pointer[T]
}

// get returns the value. build adds to bytes about the memory that it takes.
func (l *spare[T]) get(of *spares, build func(bytes *atomic.Int64) (T, error)) (T, error) {
	if v := l.value.Load(); v != nil {
		return *v, nil
	}
	l.turn.take()
	defer l.turn.give()
	if v := l.value.Load(); v != nil {
		return *v, nil
	}
	var bytes atomic.Int64
	v, err := build(&bytes)
	if err == nil {
		keep(of, &l.value, &v, bytes.Load())
	}
	return v, err
}

// SpareBytes is the part of Bytes that DropSpare would free.
func (m *Model) SpareBytes() int64 { return m.spares.bytes.Load() }

// DropSpare frees the tables that the model can decode again.
func (m *Model) DropSpare() { m.spares.drop() }

// SpareBytes is that of a Model.
func (a *Answered) SpareBytes() (bytes int64) {
	for _, f := range a.latestFiles() {
		bytes += f.spares.bytes.Load()
	}
	return bytes
}

// DropSpare is that of a Model.
func (a *Answered) DropSpare() {
	for _, f := range a.latestFiles() {
		f.spares.drop()
	}
}

// FilterBytes is the part of Bytes that DropFilters would free.
func (m *Model) FilterBytes() int64 { return m.filters.bytes.Load() }

// DropFilters frees the filters of keys. Without one, Ends must read a page to find that it lacks a key.
func (m *Model) DropFilters() { m.filters.drop() }

// FilterBytes is that of a Model.
func (a *Answered) FilterBytes() (bytes int64) {
	for _, f := range a.latestFiles() {
		bytes += f.filters.bytes.Load()
	}
	return bytes
}

// DropFilters is that of a Model.
func (a *Answered) DropFilters() {
	for _, f := range a.latestFiles() {
		f.filters.drop()
	}
}

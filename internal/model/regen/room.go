package regen

import (
	"maps"
	"slices"
)

// The traces of one window lead into hundreds of models, and each of those keeps the tables that it decodes.
// So a query with a Room has them dropped whenever they pass it. That costs time, and changes no trace.

const (
	// roomEvery is after how many traces or pieces the memory is added up.
	roomEvery = 256
	// filtersEvery is after how many keys the memory of filters is. Each key may add one to every model.
	filtersEvery = 4
	// cachedSpanBytes is about what a unit of cacheLimits takes.
	cachedSpanBytes = 100
)

// room is what a call with a Query.Room has counted.
type room struct {
	ask             func(bytes int64) int64
	tables, filters int64
	sought          int // keys, since filters was added up
}

func (r *room) allowed() int64 { return r.ask(r.tables + r.filters) }

// seek returns the sources in which to look for a key of one. Their filters may take half of the room.
// The same sources keep theirs each time, so a little less room costs only a little time.
func (e *engine) seek(of *source) []*source {
	if !of.seeks {
		of.seeks = true
		loadFilters(e.near(of))
	}
	r := &e.room
	if r.sought++; r.ask == nil || r.sought < filtersEvery {
		return e.near(of)
	}
	r.sought, r.filters = 0, 0
	for _, s := range e.met {
		r.filters += s.filterBytes()
	}
	if most := r.allowed() / 2; r.filters > most {
		for _, s := range slices.SortedFunc(maps.Values(e.met), compareSources) {
			if r.filters > most {
				r.filters -= s.filterBytes()
				s.Model.DropFilters()
				s.Answered.DropFilters()
			}
		}
	}
	return e.near(of)
}

func (s *source) filterBytes() int64 { return s.Model.FilterBytes() + s.Answered.FilterBytes() }

// makeRoom is called between traces. The source that is being read keeps its tables, since every block needs most of them.
func (s *search) makeRoom(reading *source) {
	if s.sinceRoom++; s.room.ask == nil || s.sinceRoom < roomEvery {
		return
	}
	s.sinceRoom = 0
	spare := cachedSpanBytes * int64(s.groups[1].Weight()+s.blocks[1].Weight())
	for _, src := range s.met {
		if src != reading {
			spare += src.Model.SpareBytes() + src.Answered.SpareBytes()
		}
	}
	if s.room.tables = spare; spare+s.room.filters <= s.room.allowed() {
		return
	}
	s.room.tables = 0
	for _, src := range s.met {
		if src != reading {
			src.Model.DropSpare()
			src.Answered.DropSpare()
			for _, op := range src.ops {
				op.values.Store(nil)
			}
		}
	}
	clear(s.searches)
	s.groups[1].Clear()
	for _, blocks := range s.blocks { // their value sets refer to the tables
		blocks.Clear()
	}
}

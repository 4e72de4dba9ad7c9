package regen

// The traces of one window lead into hundreds of models, and each of those keeps the tables that it decodes.
// So a query with a Room has them dropped whenever they pass it. That costs time, and changes no trace.

const (
	// roomEvery is after how many traces or pieces the memory is added up.
	roomEvery = 256
	// cachedSpanBytes is about what a unit of cacheLimits takes.
	cachedSpanBytes = 100
)

// makeRoom is called between traces. The source that is being read keeps its tables, since every block needs most of them.
func (s *search) makeRoom(reading *source) {
	if s.sinceRoom++; s.Room == nil || s.sinceRoom < roomEvery {
		return
	}
	s.sinceRoom = 0
	spare := cachedSpanBytes * int64(s.groups[1].Weight()+s.blocks[1].Weight())
	for _, src := range s.met {
		if src != reading {
			spare += src.Model.SpareBytes() + src.Answered.SpareBytes()
		}
	}
	if spare <= s.Room(spare) {
		return
	}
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
	for _, blocks := range s.blocks { // their cards refer to the tables
		blocks.Clear()
	}
}

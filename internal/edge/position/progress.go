package position

import (
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
)

const formerKey = prefix + "former"

// Progress says what a commit, and all before it, took of the segments. Release 1672ed94 stored it in each receipt.
// It is read for the segments of that release, of which the center has no coverage.
type Progress struct {
	Segments segment.Register `json:"segments"`
	Consumed []*Consumed      `json:"consumed,omitempty"` // what they took beyond those offsets, oldest first
}

// Former is the Progress of the last commit that the region had forgotten, and has taken over.
type Former struct {
	Progress
	Window  Period           `json:"window"`
	Sealers map[string]int64 `json:"sealers"` // as in spool.Entry.Earlier: the models that it speaks for
}

// Register returns f's, or one that knows nothing if f is nil.
func (f *Former) Register() segment.Register {
	if f == nil {
		return segment.Register{}
	}
	return f.Segments
}

// Put returns the write of f, or its removal if f is nil.
func (f *Former) Put() coord.Op {
	if f == nil {
		return coord.Delete(formerKey)
	}
	return coord.Put(formerKey, format.WrapJSON(f))
}

// AllConsumed returns the records of s.Former, and then those of s.
func (s *Snapshot) AllConsumed(schedule Schedule) (all []*Consumed) {
	if f := s.Former; f != nil {
		for _, c := range f.Consumed {
			sameEnd := *c // a region that starts anew may take another length
			sameEnd.Window += f.Window.To - schedule.End(f.Window.From)
			all = append(all, &sameEnd)
		}
	}
	return append(all, s.Consumed...)
}

package position

import (
	"slices"

	"tracefold/internal/edge/segment"
	"tracefold/internal/node/coord"
)

const formerKey = prefix + "former"

// mostProgressBytes is the room for a Progress's choices. Beyond it the oldest are left out, and the fingerprints alone decide.
const mostProgressBytes = 3 << 19

// Progress says what a commit, and all before it, took of the segments. It is stored with the commit's model.
// So after a loss of etcd's data, what was sent once counts once even if fingerprints are lost too.
type Progress struct {
	Segments segment.Register `json:"segments"`
	Consumed []*Consumed      `json:"consumed,omitempty"` // what they took beyond those offsets, oldest first
}

// NewProgress keeps what some records, which are in order, add to a register.
func NewProgress(register segment.Register, records []*Consumed) *Progress {
	p, bytes := &Progress{Segments: register}, 0
	needless := func(r ByteRange) bool {
		offset, known := register.Committed(r.Segment)
		return !known || r.To <= offset
	}
	for _, c := range slices.Backward(records) {
		rest := *c
		rest.Whole, rest.Partly = slices.DeleteFunc(slices.Clone(c.Whole), needless), slices.DeleteFunc(slices.Clone(c.Partly), needless)
		tookSome := slices.ContainsFunc(c.Tenures, func(t ConsumedBy) bool { return t.Choice.Bytes() > 0 })
		if len(rest.Whole) == 0 && (len(rest.Partly) == 0 || !tookSome) {
			continue
		}
		for _, t := range rest.Tenures {
			bytes += t.Choice.Bytes()
		}
		if bytes <= mostProgressBytes {
			p.Consumed = slices.Insert(p.Consumed, 0, &rest)
		}
	}
	return p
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

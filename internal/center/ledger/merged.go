package ledger

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/center/mark"
)

// Merged is what else a record has that stands for a run of applied windows. See merge.go.
type Merged struct {
	// Members has what each window's own record said of it alone, compressed.
	Members []byte
	// Ends has the windows that the models with ends of cut calls added to, and LateCallers those of Record.lateCallers.
	Ends, LateCallers *Record `json:",omitempty"`
	// Unjoined spans the windows whose ends went before they had met all others.
	Unjoined Period `json:",omitzero"`
}

// member is one window of a merged record. It has shares only if it has BadClocks or Forgotten, which mark those.
type member struct {
	Record
	hash uint32
}

func shortHash(hash string) uint32 { return uint32(xxh3.HashString(hash)) }

// appendMembers adds the record's windows to a list of members that is not compressed yet.
func (r *Record) appendMembers(b []byte) []byte {
	if r.Merged != nil {
		b, _ = labelDecoder.DecodeAll(r.Merged.Members, b) // the record's checksum covers them
		return b
	}
	var marks []byte
	if len(r.BadClocks) > 0 || !r.Forgotten.IsZero() {
		marks = binary.AppendVarint(marks, int64(clock.Later(r.Forgotten, r.Oldest).Sub(r.Oldest)))
		marks = binary.AppendVarint(binary.AppendVarint(marks, int64(r.Oldest.Sub(r.Start))), int64(r.Newest.Sub(r.Start)))
		marks = binary.AppendUvarint(codec.AppendBytes(marks, r.Packed), uint64(len(r.BadWindows)))
		for _, run := range r.BadWindows {
			marks = binary.AppendVarint(binary.AppendVarint(marks, run[0]-r.Start.Unix()), run[1]-r.Start.Unix())
		}
		for _, name := range r.BadClocks {
			marks = codec.AppendBytes(marks, name)
		}
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(shortHash(r.Hash))), uint64(r.LinkBytes))
	return codec.AppendBytes(binary.AppendVarint(b, r.AppliedAt.Sub(r.End).Milliseconds()), marks)
}

// members yields the windows of a merged record.
func (r *Record) members(yield func(*member) bool) {
	for in, start := codec.NewReader(r.appendMembers(nil)), r.Start; in.Len() > 0 && in.Err() == nil; start = start.Add(r.Length) {
		m := &member{Record{Start: start, End: start.Add(r.Length), Length: r.Length, With: r.With}, uint32(in.Uvarint())}
		m.LinkBytes, m.AppliedAt = int64(in.Uvarint()), m.End.Add(time.Duration(in.Varint())*time.Millisecond)
		if marks := codec.NewReader(in.Bytes()); marks.Len() > 0 {
			forgotten := time.Duration(marks.Varint())
			m.Oldest, m.Newest, m.Packed = start.Add(time.Duration(marks.Varint())), start.Add(time.Duration(marks.Varint())), marks.Bytes()
			for range marks.Count() {
				m.BadWindows = append(m.BadWindows, [2]int64{start.Unix() + marks.Varint(), start.Unix() + marks.Varint()})
			}
			for m.Forgotten = m.Oldest.Add(forgotten); marks.Len() > 0 && marks.Err() == nil; {
				m.BadClocks = append(m.BadClocks, marks.Text())
			}
		}
		if !yield(m) {
			return
		}
	}
}

// each yields the record of each of r's models, if any has data for a range.
func (r *Record) each(from, to time.Time) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		switch {
		case r.Newest.Before(from) || !r.Oldest.Before(to):
		case r.Merged == nil:
			yield(r)
		default:
			r.members(func(m *member) bool { return yield(&m.Record) })
		}
	}
}

// isOf reports whether the entry with some hash, whose window holds t, is r's or one of them. r may be nil.
func (r *Record) isOf(hash string, t time.Time) bool {
	if r == nil || r.Merged == nil {
		return r != nil && r.Hash == hash
	}
	for m := range r.members {
		if m.End.After(t) {
			return m.hash == shortHash(hash)
		}
	}
	return false
}

// withEnds returns what has the shares of the record's models with ends of cut calls, or nil.
func (r *Record) withEnds() *Record {
	switch {
	case r.Merged != nil:
		return r.Merged.Ends
	case r.hasEnds():
		return r
	}
	return nil
}

// starts yields those of the record's own windows.
func (r *Record) starts(yield func(time.Time) bool) {
	for t := r.Start; t.Before(r.End) && yield(t); {
		t = t.Add(r.Length)
	}
}

// joinsSettled returns the time after which a roll-up's Through must be, for it to have the record's Joins.
func (r *Record) joinsSettled() time.Time {
	if r.Merged != nil {
		return r.delivered()
	}
	return r.End
}

// mergedTo returns the end of the region's last merged record.
func (r *Region) mergedTo() (t time.Time) {
	if n := len(r.merged); n > 0 {
		t = r.merged[n-1].End
	}
	return t
}

// overlapping returns those of some records, which are in order, whose own windows overlap a range.
func overlapping(records []*Record, from, to time.Time) []*Record {
	return within(records[firstAfter(records, from):], time.Time{}, to)
}

// unrejoined returns the times in which r lacks the calls that a salvage could not join again, as one end was in a merged record.
func (v *View) unrejoined(r *Region) Period {
	p := r.Salvaged
	for _, other := range v.Regions {
		p.To = clock.Later(p.To, other.Salvaged.To)
	}
	return p
}

// withoutKeys returns the times around a range in which r's windows with cut calls may lack some for good, since records were merged.
func (v *View) withoutKeys(r *Region, from, to time.Time) (causes []Range) {
	add := func(p Period) {
		if p.From.Before(p.To) && p.From.Before(to.Add(r.reach())) && p.To.After(from.Add(-r.reach())) {
			causes = append(causes, Range{Start: p.From.Add(-r.reach()), End: p.To.Add(r.reach()), Reason: mark.KeysMerged.Reason()})
		}
	}
	add(v.unrejoined(r))
	for _, other := range v.Regions {
		for _, rec := range other.merged {
			add(rec.Merged.Unjoined)
		}
	}
	slices.SortFunc(causes, mark.Compare)
	return mark.Join(causes)
}

// with returns the period that spans both. One that is empty adds nothing.
func (p Period) with(q Period) Period {
	switch {
	case !q.From.Before(q.To):
		return p
	case !p.From.Before(p.To):
		return q
	}
	return Period{clock.Earlier(p.From, q.From), clock.Later(p.To, q.To)}
}

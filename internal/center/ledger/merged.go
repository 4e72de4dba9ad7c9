package ledger

import (
	"iter"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
)

// Once it had 262,144 records, a center of 1672ed94 or 0ab53f81 merged the oldest: a run of windows got one record, one file of sums and one of
// joins, in which every row kept its window. Nothing makes such records now. They answer until their windows are folded.

// Merged is what else such a record has.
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

// members yields the windows of a merged record.
func (r *Record) members(yield func(*member) bool) {
	list, _ := labelDecoder.DecodeAll(r.Merged.Members, nil) // the record's checksum covers them
	for in, start := codec.NewReader(list), r.Start; in.Len() > 0 && in.Err() == nil; start = start.Add(r.Length) {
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
	case r.HasEnds():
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

// joinsSettled returns the time after which a block's Through must be, for it to have the record's Joins.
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

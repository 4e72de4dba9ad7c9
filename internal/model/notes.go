package model

import (
	"cmp"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/call"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// A note is some spans that count in a Sum, an Edge or both: mostly those of one path of a group.
// Nothing is looked up while groups are decoded. Their notes are sorted by row afterwards, and added up a service at a time.
type note struct {
	own, caller flat.Key // either is noRow if its edge lacks that end
	count       uint64
	from, to    uint32 // in its noteLog's bins
	outcome     outcome
	parent      uint32 // see graph.label
	label       call.Label
	scale       uint8
	inSum       bool
	nested      bool
	root        bool
	inEdge      bool
	failed      bool // see Edge
	orphan      bool // likewise
	guessed     bool // its count or durations are assigned from a flat cell
	loose       bool // see flat.Cell
}

// noteLog is the notes of a chunk, or of the flat cells.
type noteLog struct {
	notes []note
	bins  []uint32 // a bucket of a Histogram, above countBits of its count. If those are 0, the count follows.
}

const countBits = 19

func appendBin(bins []uint32, index uint16, count uint32) []uint32 {
	if count-1 < 1<<countBits-1 {
		return append(bins, uint32(index)<<countBits|count)
	}
	return append(bins, uint32(index)<<countBits, count)
}

// noRow is the missing end of an edge.
var noRow = flat.Key{Row: 1<<32 - 1}

// edgeRow is the row under which a note's edge is listed: that of its caller, if it has one.
func (n *note) edgeRow() uint32 {
	if n.caller == noRow {
		return n.own.Row
	}
	return n.caller.Row
}

// noter adds groups to a log.
type noter struct {
	graph
	noteLog
	byNote [][]uint32 // the bins of the group's notes

	outcomes, ofCells []outcome // by shape, and by path
	used, seen        []bool    // likewise
	todo              []group.Run
	verdicts          Verdicts
}

func (w *noter) add(u *unpacked, v Verdicts) {
	w.byNote = reuse.Resize(w.byNote, len(u.Paths))
	first := len(w.notes)
	for i, p := range u.Paths {
		own := w.span(p.Row)
		n := note{own: u.key(i), caller: noRow, scale: u.UsualStarts[i].Scale, inSum: true, nested: v.paths[i].entered.Nests(own), root: i == 0 && !u.Fragment}
		if p.Parent >= 0 && call.Counts(w.span(u.Paths[p.Parent].Row), own) {
			m := v.paths[p.Parent].making
			n.caller, n.failed, n.inEdge = u.key(int(m.Caller(p.Parent))), m.Failed, true
		} else {
			n.orphan = v.paths[i].entered.Orphans(own)
			n.inEdge = n.orphan || own.Kind == span.KindConsumer && !n.nested
		}
		n.label, n.parent = w.labelPath(v, i)
		w.notes, w.byNote[i] = append(w.notes, n), w.byNote[i][:0]
	}
	w.judgeOutcomes(u, v)
	more := map[[2]uint32]int{} // by path and outcome: the notes past one for each path
	for b := range u.Blocks {
		w.blockOutcomes(u, v, &u.Blocks[b])
		for i := range u.Blocks[b].Cells {
			c := &u.Blocks[b].Cells[i]
			at, o := int(c.Path), w.ofCells[c.Path]
			if n := w.notes[first+at]; n.count > 0 && n.outcome != o {
				key := [...]uint32{uint32(c.Path), uint32(o)}
				if at = more[key]; at == 0 {
					at, n.count = len(w.byNote), 0
					more[key], w.notes, w.byNote = at, append(w.notes, n), append(w.byNote, nil)
				}
			}
			grid, n := u.Grid(c.Path), &w.notes[first+at]
			for _, bin := range c.Bins {
				w.byNote[at] = appendBin(w.byNote[at], grid.Index(bin.Bucket), bin.Count)
			}
			n.count, n.outcome = n.count+uint64(c.Count), o
		}
	}
	for i, bins := range w.byNote {
		n := &w.notes[first+i]
		w.bins = append(w.bins, bins...)
		n.from, n.to = uint32(len(w.bins)-len(bins)), uint32(len(w.bins))
	}
	w.addOpen(u, v.open)
}

func (w *noter) addOpen(u *unpacked, open []bool) {
	if !slices.Contains(open, true) {
		return
	}
	calls := make([]uint64, len(u.Paths))
	for i, uses := range u.Uses() {
		calls[u.Shapes[i].Path] += uses * uint64(bit(open[i]))
	}
	for path, n := range calls {
		if n > 0 {
			w.notes = append(w.notes, note{own: noRow, caller: u.key(path), count: n, scale: hist.FineScale, inEdge: true})
		}
	}
}

// noteIndex lists some of the notes of all logs by row.
type noteIndex struct {
	logs   []noteLog
	starts []uint32 // by row, in places; and their end
	places []notePlace
}

type notePlace struct{ log, note uint32 }

// indexNotes lists each note under the row that rowOf gives, if it gives one.
func indexNotes(logs []noteLog, rows int, rowOf func(*note) (uint32, bool)) noteIndex {
	x := noteIndex{logs: logs, starts: make([]uint32, rows+2)}
	each := func(fn func(row uint32, at notePlace)) {
		for l, log := range logs {
			for i := range log.notes {
				if row, ok := rowOf(&log.notes[i]); ok {
					fn(row, notePlace{uint32(l), uint32(i)})
				}
			}
		}
	}
	each(func(row uint32, _ notePlace) { x.starts[row+2]++ })
	for row := range rows {
		x.starts[row+2] += x.starts[row+1]
	}
	x.places = make([]notePlace, x.starts[rows+1])
	each(func(row uint32, at notePlace) { x.places[x.starts[row+1]] = at; x.starts[row+1]++ })
	return x
}

// found is a note with its bins.
type found struct {
	note
	bins []uint32
}

// runs calls fn with each stretch of a row's notes that compare equal, for all of a service's rows in order.
// A stretch is in the memory of buf, and is valid only during the call.
func (x *noteIndex) runs(s *Service, buf *[]found, compare func(a, b found) int, fn func([]found)) {
	const atOnce = 4096
	var first, end uint32 // of the places whose notes buf has
	for row := s.FirstRow; row < s.EndRow; row++ {
		if x.starts[row+1] > end {
			first = x.starts[row]
			end = max(x.starts[row+1], min(first+atOnce, x.starts[s.EndRow]))
			*buf = reuse.Resize(*buf, int(end-first))
			for i, at := range x.places[first:end] { // a loop of its own, so that the cache misses overlap
				log := &x.logs[at.log]
				n := &log.notes[at.note]
				(*buf)[i] = found{*n, log.bins[n.from:n.to]}
			}
		}
		notes := (*buf)[x.starts[row]-first : x.starts[row+1]-first]
		slices.SortFunc(notes, compare)
		for from, to := 0, 1; to <= len(notes); to++ {
			if to == len(notes) || compare(notes[from], notes[to]) != 0 {
				fn(notes[from:to])
				from = to
			}
		}
	}
}

func compareKeys(a, b flat.Key) int {
	if a.Window != b.Window {
		return cmp.Compare(a.Window, b.Window)
	}
	return cmp.Compare(uint64(a.Row)<<8|uint64(a.Status), uint64(b.Row)<<8|uint64(b.Status))
}

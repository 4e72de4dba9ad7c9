package model

import (
	"cmp"
	"slices"
	"sync/atomic"

	"tracefold/internal/model/stitch"
)

// Answered is the anchors that have come out of a model's SpanIndex, in one file or several. It reads a page
// when that is first needed, and is safe for concurrent use. A nil one is empty.
type Answered struct {
	files []*answeredFile

	// See AsOf.
	reopen    func(failure error) (*Answered, error)
	successor atomic.Pointer[Answered]
}

// OpenAnswered reads the index of a file of that size.
func OpenAnswered(size int64, read func(offset, n int64) ([]byte, error)) (*Answered, error) {
	f, err := openAnsweredFile(file{size, read})
	if err != nil {
		return nil, err
	}
	return &Answered{files: []*answeredFile{f}}, nil
}

// ReadAnswered opens a whole file, which it keeps.
func ReadAnswered(file []byte) (*Answered, error) {
	return OpenAnswered(int64(len(file)), inMemory(file).read)
}

// With returns the anchors of both. It shares the pages that either has read.
func (a *Answered) With(more *Answered) *Answered {
	if a == nil || more == nil {
		return cmp.Or(a, more)
	}
	return &Answered{files: slices.Concat(a.files, more.files)}
}

// EncodeAnswered returns the file of some anchors, which it sorts. answers has the number of the answer that brought each key.
func EncodeAnswered(anchors []stitch.End, answers map[stitch.Key]uint32) []byte {
	return encodeAnswered(anchors, func(a stitch.End) uint32 { return answers[a.Key] })
}

// AddAnswer returns the file of the anchors of some earlier files, and those of the answer with a number.
func AddAnswer(earlier []*Answered, anchors []stitch.End, number uint32) ([]byte, error) {
	all, numbers := slices.Clone(anchors), map[stitch.End]uint32{}
	for _, a := range earlier {
		if err := a.scan(func(anchor stitch.End, answer uint32) { all, numbers[anchor] = append(all, anchor), answer }); err != nil {
			return nil, err
		}
	}
	return encodeAnswered(all, func(a stitch.End) uint32 {
		if answer, ok := numbers[a]; ok {
			return answer
		}
		return number
	}), nil
}

// scan calls fn with each anchor, and the number of its answer. It keeps no page.
func (a *Answered) scan(fn func(anchor stitch.End, answer uint32)) error {
	for _, f := range a.latestFiles() {
		for i := range f.byKey {
			if err := f.scanPage(f.byKey[i].blob, fn); err != nil {
				return err
			}
		}
	}
	return nil
}

// All returns every anchor. Those of one file are in order of key.
func (a *Answered) All() (all []stitch.End, _ error) {
	err := a.scan(func(anchor stitch.End, _ uint32) { all = append(all, anchor) })
	return all, err
}

// Numbered returns what EncodeAnswered was given.
func (a *Answered) Numbered() (anchors []stitch.End, answers map[stitch.Key]uint32, err error) {
	answers = map[stitch.Key]uint32{}
	err = a.scan(func(anchor stitch.End, answer uint32) { anchors, answers[anchor.Key] = append(anchors, anchor), answer })
	return anchors, answers, err
}

// AsOf makes a outlast its files, which later answers replace with fuller ones. Call it before any anchor is read.
// When a read fails, reopen opens the files that have taken their place, of which only the answers up to last then count.
func (a *Answered) AsOf(last uint32, reopen func(failure error) (*Answered, error)) {
	a.reopen = reopen
	for _, f := range a.files {
		f.lastAnswer = last
	}
}

// latest returns a, or what has taken its place.
func (a *Answered) latest() *Answered {
	for a.successor.Load() != nil {
		a = a.successor.Load()
	}
	return a
}

func (a *Answered) latestFiles() []*answeredFile {
	if a == nil {
		return nil
	}
	return a.latest().files
}

// fromLatest returns what read finds in each file.
func (a *Answered) fromLatest(read func(*answeredFile) ([]stitch.End, error)) ([]stitch.End, error) {
	for a != nil {
		a = a.latest()
		var all, found []stitch.End
		var err error
		for i := 0; i < len(a.files) && err == nil; i++ {
			found, err = read(a.files[i])
			all = append(all, found...)
		}
		if err == nil || a.reopen == nil {
			return all, err
		}
		next, err := a.reopen(err)
		if err != nil {
			return nil, err
		}
		a.successor.CompareAndSwap(nil, next)
		for _, f := range a.files {
			f.spares.drop()
			f.filters.drop()
		}
	}
	return nil, nil
}

// Bytes is about the memory that the pages hold which have been read.
func (a *Answered) Bytes() (bytes int64) {
	const ofPage = 100
	for _, f := range a.latestFiles() {
		bytes += ofPage * int64(len(f.byKey)+len(f.byPiece))
	}
	return bytes + a.SpareBytes() + a.FilterBytes()
}

// WithKey returns the anchors that have a key, in the order that one file would give them.
func (a *Answered) WithKey(key stitch.Key) ([]stitch.End, error) {
	found, err := a.fromLatest(func(f *answeredFile) ([]stitch.End, error) { return f.withKey(key) })
	if len(found) > 1 {
		stitch.SortByKey(found)
	}
	return found, err
}

// OfPieces returns the anchors of the pieces from first to last, in order of piece.
func (a *Answered) OfPieces(first, last uint32) ([]stitch.End, error) {
	found, err := a.fromLatest(func(f *answeredFile) ([]stitch.End, error) { return f.ofPieces(first, last) })
	if len(a.latestFiles()) > 1 { // in the order that one file would give them
		stitch.SortByKey(found)
		found = (&stitch.Links{Anchors: found}).ByPiece().Anchors
	}
	return found, err
}

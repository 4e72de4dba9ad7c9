package model

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
)

// Each answer of a region replaces a file of anchors with a fuller one. An export must see the same anchors
// from start to end, or it could give a span twice. So a file says with which answer each of its anchors came.

// numbered is anchors in order of key, and the number of each one's answer.
type numbered struct {
	anchors []stitch.End
	numbers []uint32
}

// numbered returns those of a's own file. A file of an earlier release has only zeros.
func (a *Answered) numbered() (numbered, error) {
	anchors, err := a.All()
	n := numbered{anchors, make([]uint32, len(anchors))}
	if err != nil || a.numberBlob.size == 0 {
		return n, err
	}
	b, err := a.load(a.numberBlob)
	if err == nil {
		b, err = decompressor.DecodeAll(b, nil)
	}
	in := codec.NewReader(b)
	for i := range n.numbers {
		n.numbers[i] = uint32(in.Uvarint())
	}
	return n, cmp.Or(err, in.Err())
}

// AddAnswer returns the file of the anchors of some earlier files, and those of the answer with a number, which it sorts.
func AddAnswer(earlier []*Answered, anchors []stitch.End, number uint32) ([]byte, error) {
	stitch.SortByKey(anchors)
	lists, all := []numbered{{anchors, slices.Repeat([]uint32{number}, len(anchors))}}, slices.Clone(anchors)
	for _, file := range earlier {
		list, err := file.numbered()
		if err != nil {
			return nil, err
		}
		lists, all = append(lists, list), append(all, list.anchors...)
	}
	stitch.SortByKey(all)
	var numbers []byte
	for _, anchor := range all {
		var number uint32
		for i := range lists {
			number = max(number, lists[i].skipTo(anchor))
		}
		numbers = binary.AppendUvarint(numbers, uint64(number))
	}
	return encodeAnswered(all, compressor.EncodeAll(numbers, nil)), nil
}

// skipTo drops the anchors with lower keys than one has. It returns that one's number, or 0 if the list lacks it.
func (n *numbered) skipTo(anchor stitch.End) uint32 {
	for len(n.anchors) > 0 && n.anchors[0].Key < anchor.Key {
		n.anchors, n.numbers = n.anchors[1:], n.numbers[1:]
	}
	for i := 0; i < len(n.anchors) && n.anchors[i].Key == anchor.Key; i++ {
		if n.anchors[i] == anchor {
			return n.numbers[i]
		}
	}
	return 0
}

// after returns the anchors that came with a later answer than the one with a number.
func (a *Answered) after(number uint32) (map[stitch.End]bool, error) {
	later := map[stitch.End]bool{}
	for ; a != nil; a = a.more {
		list, err := a.numbered()
		if err != nil {
			return nil, err
		}
		for i, anchor := range list.anchors {
			if list.numbers[i] > number {
				later[anchor] = true
			}
		}
	}
	return later, nil
}

// OpenOutlasting returns the anchors up to the answer with a number, which stay the same if their files are replaced.
// After an error, replaced reports whether open would now give fuller files. The result is not safe for concurrent use.
func OpenOutlasting(number uint32, open func() (*Answered, error), replaced func(error) bool) (*Answered, error) {
	first, err := open()
	a := &Answered{outlasting: &outlasting{number: number, open: open, replaced: replaced}}
	switch {
	case err != nil:
		if err := a.reopen(err); err != nil {
			return nil, err
		}
	case first == nil:
		return nil, nil
	default:
		a.take(first)
	}
	return a, nil
}

type outlasting struct {
	number   uint32
	open     func() (*Answered, error)
	replaced func(error) bool
	later    map[stitch.End]bool // in the present files, but not in the first
}

// take has a read the files of another.
func (a *Answered) take(files *Answered) {
	o := a.outlasting
	*a = *files
	a.outlasting = o
}

// reopen takes the files that have replaced a's, if that is the cause of an error.
func (a *Answered) reopen(err error) error {
	for o := a.outlasting; err != nil && o.replaced(err); {
		var next *Answered
		if next, err = o.open(); err == nil {
			a.take(next)
			o.later, err = next.after(o.number)
		}
	}
	return err
}

// outlast returns what find does, and has it try again in the files that replace a's.
func (a *Answered) outlast(find func() ([]stitch.End, error)) ([]stitch.End, error) {
	found, err := find()
	if a == nil || a.outlasting == nil || err == nil && len(found) == 0 {
		return found, err
	}
	for ; err != nil; found, err = find() {
		if err := a.reopen(err); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(found, func(e stitch.End) bool { return a.outlasting.later[e] }), nil
}

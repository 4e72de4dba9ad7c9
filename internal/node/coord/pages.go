package coord

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
)

// The layout of a bbolt file, as far as pages needs it.
const (
	headerBytes  = 16 // of a page, of each of its elements, and of a bucket
	branchPage   = 1
	leafPage     = 2
	bucketInLeaf = 1
)

// pages checks the structure of a bbolt file. bbolt's own check follows pointers blindly,
// in goroutines of its own, where a fault or a loop ends the process.
type pages struct {
	file        io.ReaderAt
	size, count uint64 // of a page, and of pages
	seen        map[uint64]bool
}

// pagesOf returns the pages of the file's latest commit, and its root.
func pagesOf(file io.ReaderAt) (p pages, root uint64, err error) {
	order, latest := binary.NativeEndian, uint64(0)
	p = pages{file: file, seen: map[uint64]bool{}}
	for _, at := range []int{0, os.Getpagesize()} {
		var meta [80]byte
		if _, err := file.ReadAt(meta[:], int64(at)); err != nil {
			return p, 0, err
		}
		if commit := order.Uint64(meta[64:]); commit >= latest {
			latest, p.size, p.count, root = commit, uint64(order.Uint32(meta[24:])), order.Uint64(meta[56:]), order.Uint64(meta[32:])
		}
	}
	return p, root, nil
}

// tree checks a page and all below it. Its keys begin at from, and stay below end unless that is nil.
func (p pages) tree(id uint64, from, end []byte) error {
	var page []byte
	for next, last := id, id; next <= last; next++ {
		if next >= p.count || p.seen[next] {
			return fmt.Errorf("page %d is out of bounds, or used twice", next)
		}
		p.seen[next], page = true, append(page, make([]byte, p.size)...)
		if _, err := p.file.ReadAt(page[(next-id)*p.size:], int64(next*p.size)); err != nil {
			return err
		}
		last = id + uint64(binary.NativeEndian.Uint32(page[12:]))
	}
	if binary.NativeEndian.Uint64(page) != id {
		return fmt.Errorf("page %d has another's number", id)
	}
	return p.elements(page, from, end)
}

// elements checks a page's content. A position that is out of bounds is a panic, which the caller recovers.
func (p pages) elements(page, from, end []byte) (err error) {
	order := binary.NativeEndian
	kind, count := order.Uint16(page[8:]), int(order.Uint16(page[10:]))
	if kind != leafPage && (kind != branchPage || count == 0) {
		return fmt.Errorf("a page of kind %d has %d elements", kind, count)
	}
	for i := count; i > 0 && err == nil; i-- {
		element := slices.Clip(page[i*headerBytes:])
		field := func(n int) int { return int(order.Uint32(element[4*n:])) }
		var key []byte
		if kind == branchPage { // position, key's size, page
			key = element[field(0):][:field(1)]
			err = p.tree(order.Uint64(element[8:]), key, end)
		} else { // flags, position, key's size, value's size
			key = element[field(1):][:field(2)]
			if value := element[field(1)+field(2):][:field(3)]; field(0)&bucketInLeaf != 0 {
				err = p.bucket(value)
			}
		}
		if bytes.Compare(key, from) < 0 || end != nil && bytes.Compare(key, end) >= 0 {
			return fmt.Errorf("the key %.40q is out of order", key)
		}
		end = key
	}
	return err
}

func (p pages) bucket(value []byte) error {
	if root := binary.NativeEndian.Uint64(value); root != 0 {
		return p.tree(root, nil, nil)
	}
	return p.elements(value[headerBytes:], nil, nil)
}

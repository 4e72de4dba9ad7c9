package model

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"unsafe"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/text"
)

var diffFormat = codec.Format{Name: "model diff", Magic: "TFdf", Version: 1}

// Names is a model's lists of names and symbols, each under a key that is the same from window to window.
// It is all that the link needs of an earlier model. The zero value has none.
type Names = text.File

// Names reads the model's Names, a service range at a time. They share no memory with its file.
func (m *Model) Names() (Names, error) {
	all := Names{Size: int(m.bare)}
	var err error
	add := func(key string, offset int64, list []byte) {
		if len(list) > 0 {
			all.Sections = append(all.Sections, text.Section{Key: key, From: int(offset), Blob: bytes.Clone(list), Number: len(all.Sections)})
		}
	}
	load := func(key string, at blob) {
		if err == nil {
			var list []byte
			list, err = m.load(at)
			add(key, at.offset, list)
		}
	}
	var shelves [Ranges]*openServiceRange
	for r := range shelves { // their directories lie side by side
		if shelves[r], err = m.serviceRange(r); err != nil {
			return Names{}, err
		}
	}
	for r, sh := range shelves { // the order is part of the format; see text.Section
		inDirectory := func(key string, list []byte) {
			add(key, m.shelves[r].directory.offset+offsetIn(sh.directory, list), list)
		}
		inDirectory("services/"+strconv.Itoa(r), sh.nameBlob)
		for _, s := range sh.services {
			inDirectory("operations/"+s.Name, s.stored.Names)
			inDirectory("dimensions/"+s.Name, s.stored.Values)
		}
		load("words/"+strconv.Itoa(r), sh.wordBlob)
		for _, s := range sh.services {
			load("symbols/"+s.Name, s.symbolBlob)
		}
	}
	slices.SortFunc(all.Sections, func(a, b text.Section) int { return a.From - b.From })
	return all, err
}

// offsetIn returns where a slice of whole begins.
func offsetIn(whole, slice []byte) int64 {
	return int64(uintptr(unsafe.Pointer(unsafe.SliceData(slice))) - uintptr(unsafe.Pointer(unsafe.SliceData(whole))))
}

// NamesIn returns the Names of a file in memory, which may be nil.
func NamesIn(file []byte) (Names, error) {
	if len(file) == 0 {
		return Names{}, nil
	}
	m, err := OpenAt(int64(len(file)), inMemory(file).read)
	if err != nil {
		return Names{}, err
	}
	return m.Names()
}

// Diff returns what Patch needs to rebuild file from base, an earlier model of
// the region: the file without the names and symbols that base has, and with
// those that several services share only once. base may be nil. The result is
// the file itself if that is no larger.
func Diff(base, file []byte) []byte {
	own, err := NamesIn(file)
	if err != nil {
		return file
	}
	names, err := DiffNames(base, own)
	diff := binary.LittleEndian.AppendUint32(nil, codec.Checksum(file))
	if diff = append(codec.AppendBytes(diff, names), own.Rest(0, file)...); err != nil || len(diff)+codec.Overhead >= len(file) {
		return file
	}
	return diffFormat.Wrap(make([]byte, 0, len(diff)+codec.Overhead), diff)
}

// Patch returns the file that Diff was given. If it fails, the sender should
// send the file itself, which Patch returns as it is.
func Patch(base, diff []byte) ([]byte, error) {
	if !bytes.HasPrefix(diff, []byte(diffFormat.Magic)) {
		return diff, nil
	}
	diff, err := diffFormat.Unwrap(diff)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(diff)
	checksum, names := in.Uint32(), in.Bytes()
	draft, err := PatchNames(base, names, in.Len())
	if err = cmp.Or(in.Err(), err); err != nil {
		return nil, err
	}
	draft.Fill(0, in.Take(in.Len()))
	if codec.Checksum(draft.Bytes) != checksum {
		return nil, fmt.Errorf("%w: the patched file's checksum does not match", codec.ErrCorrupt)
	}
	return draft.Bytes, nil
}

// DiffNames returns a model's names as a difference from those of base, which may be nil.
func DiffNames(base []byte, names Names) ([]byte, error) {
	old, err := NamesIn(base)
	if err != nil {
		return nil, err
	}
	return text.Diff(old, names)
}

// PatchNames returns a model that has only its names, and that the caller must check when it is whole.
func PatchNames(base, names []byte, restBytes int) (*text.Draft, error) {
	old, err := NamesIn(base)
	if err != nil {
		return nil, fmt.Errorf("the base of a diff: %w", err)
	}
	return text.Patch(old, names, restBytes)
}

package model

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"unsafe"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/text"
)

var diffFormat = codec.Format{Name: "model diff", Magic: "TFdf", Version: 1}

// Diff returns what Patch needs to rebuild file from base, an earlier model of
// the region: the file without the names and symbols that base has, and with
// those that several services share only once. base may be nil. The result is
// the file itself if that is no larger.
func Diff(base, file []byte) []byte {
	split, err := SplitNames(file)
	if err != nil {
		return file
	}
	names, err := split.Names(base)
	diff := binary.LittleEndian.AppendUint32(nil, codec.Checksum(file))
	if diff = append(codec.AppendBytes(diff, names), split.Rest...); err != nil || len(diff)+codec.Overhead >= len(file) {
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

// Split is the two halves of a Diff, for a sender that begins with the one that takes no work.
type Split struct {
	Rest []byte // the file without its names and symbols

	texts text.File
}

// SplitNames takes the names and symbols out of a model.
func SplitNames(file []byte) (*Split, error) {
	m, err := Open(file)
	if err != nil {
		return nil, err
	}
	s := &Split{texts: m.textsIn(file)}
	s.Rest = s.texts.Rest()
	return s, nil
}

// Names returns the model's names and symbols as a difference from those of base, which may be nil.
func (s *Split) Names(base []byte) ([]byte, error) {
	old, err := textsOf(base)
	if err != nil {
		return nil, err
	}
	return text.Diff(old, s.texts)
}

// PatchNames returns a model that still lacks its Rest, and that the caller must check when it is whole.
func PatchNames(base, names []byte, restBytes int) (*text.Draft, error) {
	old, err := textsOf(base)
	if err != nil {
		return nil, fmt.Errorf("the base of a diff: %w", err)
	}
	return text.Patch(old, names, restBytes)
}

func textsOf(file []byte) (text.File, error) {
	if len(file) == 0 {
		return text.File{}, nil
	}
	m, err := Open(file)
	if err != nil {
		return text.File{}, err
	}
	return m.textsIn(file), nil
}

// textsIn finds the lists of names in the file that m was opened from.
func (m *Model) textsIn(file []byte) text.File {
	f := text.File{Bytes: file}
	m.texts(func(key string, blob []byte) {
		if len(blob) > 0 {
			from := int(uintptr(unsafe.Pointer(&blob[0])) - uintptr(unsafe.Pointer(&file[0]))) // blob is a slice of file
			f.Sections = append(f.Sections, text.Section{Key: key, From: from, To: from + len(blob)})
		}
	})
	return f
}

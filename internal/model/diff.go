package model

import (
	"bytes"
	"fmt"
	"unsafe"

	"tracefold/internal/codec"
	"tracefold/internal/model/text"
)

var diffFormat = codec.Format{Name: "model diff", Magic: "TFdf", Version: 1}

// Diff returns what Patch needs to rebuild file from base, an earlier model of
// the region: the file without the names and symbols that base has, and with
// those that several services share only once. base may be nil. The result is
// the file itself if that is no larger.
func Diff(base, file []byte) []byte {
	old, err := textsOf(base)
	if err != nil {
		return file
	}
	current, err := textsOf(file)
	if err != nil {
		return file
	}
	diff, err := text.Diff(old, current)
	if err != nil || len(diff)+codec.Overhead >= len(file) {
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
	old, err := textsOf(base)
	if err != nil {
		return nil, fmt.Errorf("the base of a diff: %w", err)
	}
	return text.Patch(old, diff)
}

func textsOf(file []byte) (text.File, error) {
	f := text.File{Bytes: file}
	if len(file) == 0 {
		return f, nil
	}
	m, err := Open(file)
	if err != nil {
		return f, err
	}
	m.texts(func(key string, blob []byte) {
		if len(blob) > 0 {
			from := int(uintptr(unsafe.Pointer(&blob[0])) - uintptr(unsafe.Pointer(&file[0]))) // blob is a slice of file
			f.Sections = append(f.Sections, text.Section{Key: key, From: from, To: from + len(blob)})
		}
	})
	return f, nil
}

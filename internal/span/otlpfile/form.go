package otlpfile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

// Form is how a file holds its content.
type Form int

// The forms.
const (
	Text        Form = iota
	Protobuf         // one request
	Framed           // requests, each after its length, as the Collector's file exporter writes protobuf or compresses
	OtherBinary      // such as pprof
)

// Open undoes gzip or zstd, and tells a file's form by its first bytes.
func Open(r io.Reader) (io.Reader, Form, error) {
	in := bufio.NewReader(r)
	var err error
	switch magic, _ := in.Peek(4); {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		r, err = gzip.NewReader(in)
	case string(magic) == "\x28\xb5\x2f\xfd":
		r, err = zstd.NewReader(in, zstd.WithDecoderConcurrency(1)) // which needs no closing
	default:
		head, _ := in.Peek(64) // the next read gives the error again
		return in, formOf(head), nil
	}
	var head []byte
	if err == nil {
		in = bufio.NewReader(r)
		head, err = in.Peek(64)
	}
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return nil, 0, errors.New("the compressed data is cut short")
	case err != nil && !errors.Is(err, io.EOF):
		return nil, 0, fmt.Errorf("the compressed data is damaged: %w", err)
	}
	return in, formOf(head), nil
}

func formOf(head []byte) Form {
	const firstField, secondField, thirdField = 1<<3 | 2, 2<<3 | 2, 3<<3 | 2 // as messages; a pprof's first has numbers in it
	control := func(b byte) bool { return b > 0 && b < '\t' || b == secondField || b == thirdField }
	switch {
	case bytes.HasPrefix(head, []byte("\xff\xfe")) || bytes.HasPrefix(head, []byte("\xfe\xff")):
		return Text
	case len(head) > 4 && head[0] < '\t' && bytes.IndexByte([]byte{firstField, '{', 0x28}, head[4]) >= 0:
		return Framed
	case !slices.ContainsFunc(head, control):
		return Text
	}
	if _, n := binary.Uvarint(head[1:]); head[0] == firstField && n > 0 && n+1 < len(head) && slices.Contains([]byte{firstField, secondField, thirdField}, head[n+1]) {
		return Protobuf
	}
	return OtherBinary
}

func readAtMost(r io.Reader) ([]byte, error) {
	request, err := io.ReadAll(io.LimitReader(r, MaxRequestBytes+1))
	if len(request) > MaxRequestBytes {
		return nil, fmt.Errorf("a request is over %d MiB", MaxRequestBytes>>20)
	}
	return request, err
}

func readFramed(r io.Reader, yield func([]byte, error) bool) {
	for n := 1; ; n++ {
		request, err := readFrame(r)
		if errors.Is(err, io.EOF) {
			return
		}
		if err != nil {
			err = fmt.Errorf("request %d: %w", n, err)
		}
		if !yield(request, err) || err != nil {
			return
		}
	}
}

// readFrame returns io.EOF at the end of the file.
func readFrame(r io.Reader) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	frame := &io.LimitedReader{R: r, N: int64(size)}
	plain, _, err := Open(frame)
	if err != nil {
		return nil, err
	}
	request, err := readAtMost(plain)
	switch {
	case err != nil:
		return nil, err
	case frame.N > 0:
		return nil, errors.New("it is cut short")
	case bytes.HasPrefix(request, []byte("{")):
		return toProto(request, 1)
	}
	return request, nil
}

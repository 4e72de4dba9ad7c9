// Package otlpfile reads and writes traces as OTLP/JSON lines.
//
// A file is a series of ExportTraceServiceRequest objects, usually one a line.
// It may be gzipped, start with a byte order mark, or be indented.
package otlpfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"

	"github.com/klauspost/compress/gzip"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Traces yields the requests of the named files in order; "-" is standard
// input. An error names the file and the line, and ends the sequence.
func Traces(paths ...string) iter.Seq2[ptrace.Traces, error] {
	return func(yield func(ptrace.Traces, error) bool) {
		for _, path := range paths {
			if !readFile(path, yield) {
				return
			}
		}
	}
}

// Requests is Traces with each request encoded as protobuf. The caller may keep the bytes.
func Requests(paths ...string) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for td, err := range Traces(paths...) {
			var b []byte
			if err == nil {
				b, err = new(ptrace.ProtoMarshaler).MarshalTraces(td)
			}
			if !yield(b, err) || err != nil {
				return
			}
		}
	}
}

func readFile(path string, yield func(ptrace.Traces, error) bool) bool {
	f := os.Stdin
	if path != "-" {
		var err error
		if f, err = os.Open(path); err != nil {
			yield(ptrace.Traces{}, err)
			return false
		}
		defer f.Close()
	}
	for td, err := range Read(f) {
		if err != nil {
			yield(td, fmt.Errorf("%s: %w", path, err))
			return false
		}
		if !yield(td, nil) {
			return false
		}
	}
	return true
}

// Read yields the requests of one file. An error ends the sequence.
func Read(r io.Reader) iter.Seq2[ptrace.Traces, error] {
	return func(yield func(ptrace.Traces, error) bool) {
		text, err := asText(r)
		if err != nil {
			yield(ptrace.Traces{}, err)
			return
		}
		s := newSplitter()
		lines := bufio.NewScanner(text)
		lines.Buffer(make([]byte, 1<<20), MaxRequestBytes)
		lines.Split(s.split)
		for lines.Scan() {
			td, err := s.unmarshal(lines.Bytes())
			if !yield(td, err) || err != nil {
				return
			}
		}
		switch err := lines.Err(); {
		case errors.Is(err, bufio.ErrTooLong):
			yield(ptrace.Traces{}, fmt.Errorf("line %d: a request is over %d MiB", s.line, MaxRequestBytes>>20))
		case errors.Is(err, io.ErrUnexpectedEOF):
			yield(ptrace.Traces{}, fmt.Errorf("line %d: the gzip data is cut short", s.line))
		case err != nil:
			yield(ptrace.Traces{}, err)
		}
	}
}

// asText undoes gzip, and converts text that has a byte order mark to UTF-8.
func asText(r io.Reader) (io.Reader, error) {
	br := bufio.NewReaderSize(r, 64<<10)
	r = br
	if magic, _ := br.Peek(2); bytes.Equal(magic, []byte{0x1f, 0x8b}) {
		var err error
		if r, err = gzip.NewReader(br); err != nil {
			return nil, fmt.Errorf("gzip: %w", err)
		}
	}
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop)), nil
}

// ToProto converts the body of an OTLP/HTTP JSON request to protobuf. Several
// requests in one body become one.
func ToProto(body []byte) ([]byte, error) {
	var out []byte
	body = bytes.TrimPrefix(body, []byte("\ufeff"))
	for s := newSplitter(); len(body) > 0; {
		n, object, err := s.split(body, true)
		if err != nil {
			return nil, err
		}
		if body = body[n:]; object == nil {
			continue
		}
		td, err := s.unmarshal(object)
		if err != nil {
			return nil, err
		}
		b, err := new(ptrace.ProtoMarshaler).MarshalTraces(td)
		if err != nil {
			return nil, err
		}
		out = append(out, b...)
	}
	return out, nil
}

// Write writes td to w as one line.
func Write(w io.Writer, td ptrace.Traces) error {
	b, err := new(ptrace.JSONMarshaler).MarshalTraces(td)
	if err != nil {
		return err
	}
	_, err = w.Write(append(b, '\n'))
	return err
}

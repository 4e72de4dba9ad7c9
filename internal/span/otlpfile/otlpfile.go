// Package otlpfile reads and writes traces as OTLP/JSON lines.
//
// A file is a series of ExportTraceServiceRequest objects, usually one a line.
// It may be compressed, start with a byte order mark, or be indented. The binary
// forms that the Collector and Tempo save are read too.
package otlpfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"sync"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tracefold/internal/base/background"
)

// Requests yields the requests of the named files in order, as protobuf that the
// caller may keep; "-" is standard input. An error names the file and the line,
// and ends the sequence.
func Requests(paths ...string) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, path := range paths {
			if !readFile(path, yield) {
				return
			}
		}
	}
}

// Traces is Requests with each request decoded.
func Traces(paths ...string) iter.Seq2[ptrace.Traces, error] { return decoded(Requests(paths...)) }

// Read is ReadRequests with each request decoded.
func Read(r io.Reader) iter.Seq2[ptrace.Traces, error] { return decoded(ReadRequests(r)) }

func decoded(requests iter.Seq2[[]byte, error]) iter.Seq2[ptrace.Traces, error] {
	return func(yield func(ptrace.Traces, error) bool) {
		for b, err := range requests {
			request := ptraceotlp.NewExportRequest() // which also takes old senders' scopes
			if err == nil {
				err = request.UnmarshalProto(b)
			}
			if !yield(request.Traces(), err) || err != nil {
				return
			}
		}
	}
}

func readFile(path string, yield func([]byte, error) bool) bool {
	f := os.Stdin
	if path != "-" {
		var err error
		if f, err = os.Open(path); err != nil {
			yield(nil, err)
			return false
		}
		defer f.Close()
	}
	for request, err := range ReadRequests(f) {
		if err != nil {
			yield(nil, fmt.Errorf("%s: %w", path, err))
			return false
		}
		if !yield(request, nil) {
			return false
		}
	}
	return true
}

// ReadRequests yields the requests of one file as protobuf. An error ends the sequence.
func ReadRequests(r io.Reader) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		plain, form, err := Open(r)
		switch {
		case err != nil:
			yield(nil, err)
		case form == Framed:
			readFramed(plain, yield)
		case form == Protobuf:
			yield(readAtMost(plain))
		default:
			readText(transform.NewReader(plain, unicode.BOMOverride(transform.Nop)), yield)
		}
	}
}

// readText finds requests on one core and converts them on the others, ahead of the caller.
// If that stops early, one more read of text may be under way.
func readText(text io.Reader, yield func([]byte, error) bool) {
	type result struct {
		request []byte
		err     error
	}
	results, stop := make(chan chan result, min(background.Cores(), 4)), make(chan struct{})
	defer close(stop)
	go func() {
		defer close(results)
		findObjects(text, func(object []byte, line int, err error) bool {
			next := make(chan result, 1)
			convert := func() {
				var request []byte
				if err == nil {
					request, err = toProto(object, line)
				}
				next <- result{request, err}
			}
			if len(object) > largeObject {
				convert()
			} else {
				room := copies.Get().(*[]byte)
				*room = append((*room)[:0], object...)
				object = *room
				go func() { convert(); copies.Put(room) }()
			}
			select {
			case results <- next:
				return true
			case <-stop:
				return false
			}
		})
	}()
	for next := range results {
		if r := <-next; !yield(r.request, r.err) || r.err != nil {
			return
		}
	}
}

var copies = sync.Pool{New: func() any { return new([]byte) }}

// largeObject is the size from which a copy is not worth its memory.
const largeObject = 16 << 20

// findObjects calls fn with each top-level object of a text, which is valid during the call, or else with an error.
func findObjects(text io.Reader, fn func(object []byte, line int, err error) bool) {
	s := newSplitter()
	lines := bufio.NewScanner(text)
	lines.Buffer(make([]byte, 1<<20), MaxRequestBytes)
	lines.Split(s.split)
	for lines.Scan() {
		if !fn(lines.Bytes(), s.start, nil) {
			return
		}
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		fn(nil, 0, fmt.Errorf("line %d: a request is over %d MiB", s.line, MaxRequestBytes>>20))
	case errors.Is(err, io.ErrUnexpectedEOF):
		fn(nil, 0, fmt.Errorf("line %d: the compressed data is cut short", s.line))
	case err != nil:
		fn(nil, 0, err)
	}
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

// Package logs keeps a log that blocks, such as a file on a hung disk or a pipe
// that nobody reads, from holding up the code that writes to it.
package logs

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const (
	mostWaiting = 4 << 20 // bytes
	flushWithin = time.Second
)

// Stderr is where a node's log goes.
var Stderr = NewWriter(os.Stderr)

// Writer passes lines on in the background, in order. While too many wait it drops the new ones, and then says how many.
type Writer struct {
	out io.Writer

	mu      sync.Mutex
	waiting []byte
	dropped int
	idle    chan struct{} // closed once all is written; nil if it is
}

// NewWriter returns a Writer to out.
func NewWriter(out io.Writer) *Writer { return &Writer{out: out} }

// Write never waits for the log, and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.waiting) >= mostWaiting {
		w.dropped++
	} else {
		w.waiting = append(w.waiting, line...)
	}
	if w.idle == nil {
		w.idle = make(chan struct{})
		go w.drain()
	}
	return len(line), nil
}

func (w *Writer) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.waiting) > 0 {
		lines := w.waiting
		if w.dropped > 0 {
			lines = fmt.Appendf(lines, "%s WARN Lines were dropped, as the log took none lines=%d\n", time.Now().Format("2006/01/02 15:04:05"), w.dropped)
		}
		w.waiting, w.dropped = nil, 0
		w.mu.Unlock()
		_, _ = w.out.Write(lines) // there is nowhere else to say so
		w.mu.Lock()
	}
	close(w.idle)
	w.idle = nil
}

// Flush waits a moment for what was written to reach the log. A process calls it before it ends.
func (w *Writer) Flush() {
	w.mu.Lock()
	idle := w.idle
	w.mu.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(flushWithin):
		}
	}
}

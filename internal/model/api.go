// Package model turns a region's spans and profiles into one small file per window, and reads it back.
package model

import (
	"errors"
	"time"

	"tracefold/internal/entropy"
	"tracefold/internal/model/hist"
	"tracefold/internal/span"
)

// Ranges is the number of key ranges that a partial model is split into.
const Ranges = 64

// Config must be the same on all nodes of a region. A zero field means its default.
type Config struct {
	Window        time.Duration // 60 s
	MaxError      float64       // the declared error of percentiles; 0.05
	MemoryBytes   int64         // of one Fitter; 384 MiB
	MaxOperations int           // exact names per service; 16,384
	MaxServices   int           // 16,384
	// CrossRegion ships the keys that let the center join calls to other regions.
	CrossRegion bool
}

// Budget is the bytes that a model may take. Zero means no limit.
type Budget struct {
	Soft int64 // past it, tails of attributes and stacks are trimmed, unflagged
	Hard int64 // past it, services are coarsened and flagged
}

// Notable says why a trace would make a good exemplar. Zero means that it would not.
type Notable uint8

// The reasons. Each is given a few times per entry operation and window at most.
const (
	NotableError Notable = 1 << iota
	NotableSlow
	NotableShape
)

// Fitter builds one shard's partial model of one window. It is not safe for concurrent use.
type Fitter struct{}

// NewFitter returns an empty Fitter.
func NewFitter(cfg Config) *Fitter { return &Fitter{} }

// AddTrace adds the spans of one trace, in any order and with any flaws, once
// duplicates are removed and bad clocks corrected. It keeps no slice. More
// spans of the same trace may come in a later call.
func (f *Fitter) AddTrace(id span.TraceID, spans []span.Span) Notable { return 0 }

// AddPiece is AddTrace for a trace that passed the shard's byte cap. It flags the piece's entry services.
func (f *Fitter) AddPiece(id span.TraceID, spans []span.Span) Notable { return 0 }

// AddProfile adds a body made by stacks.Compact, in the window of end (Unix nanoseconds).
func (f *Fitter) AddProfile(body []byte, end int64) error { return nil }

// Seal returns the partial model, by key range. A range with nothing in it is nil.
func (f *Fitter) Seal() [Ranges][]byte { return [Ranges][]byte{} }

// Next returns an empty Fitter for the next window, which remembers what helps
// to join late spans. After it, f only takes Seal, which may run beside the new Fitter.
func (f *Fitter) Next() *Fitter { return &Fitter{} }

// Merger merges one key range of all shards' partial models. It is not safe for concurrent use.
type Merger struct{}

// NewMerger returns an empty Merger.
func NewMerger(cfg Config) *Merger { return &Merger{} }

// Add adds one shard's part of the range, which may be empty. It keeps part.
func (m *Merger) Add(part []byte) error { return nil }

// Offer does most of the work, and says what each service costs at each rung.
func (m *Merger) Offer() []byte { return nil }

// Encode returns the range's body under a plan.
func (m *Merger) Encode(plan []byte) ([]byte, error) { return nil, nil }

// Plan shares the budget among services, given the offers of all ranges.
func Plan(offers [][]byte, budget Budget) ([]byte, error) { return nil, nil }

// Assemble makes the model's file from the bodies of all ranges.
func Assemble(cfg Config, bodies [][]byte) ([]byte, error) { return nil, nil }

// Finish merges, plans, encodes and assembles in one process.
func Finish(cfg Config, budget Budget, parts ...[Ranges][]byte) ([]byte, error) { return nil, nil }

// Model is an opened file. Its tables are decoded on demand. It is safe for concurrent use.
type Model struct{}

// Open checks a file and reads its summary. It keeps file.
func Open(file []byte) (*Model, error) { return nil, errors.ErrUnsupported }

// Summary is what a model says about itself.
type Summary struct {
	Window    time.Duration   `json:"window_ns"`
	Windows   []WindowSummary `json:"windows"` // those with spans or profiles, in order
	BadClocks []string        `json:"bad_clocks"`
	// The shares of attribute values and of CPU that were trimmed from the tails.
	TrimmedAttributes float64        `json:"trimmed_attributes"`
	TrimmedStacks     float64        `json:"trimmed_stacks"`
	Bytes             map[string]int `json:"bytes"` // by section
}

// WindowSummary is a model's share of one window.
type WindowSummary struct {
	Start     time.Time   `json:"start"`
	Spans     uint64      `json:"spans"`
	Coarsened []Coarsened `json:"coarsened"`
}

// Coarsened says what was given up for one service.
type Coarsened struct {
	Service string   `json:"service"`
	GaveUp  []string `json:"gave_up"`
	Error   float64  `json:"error"` // the bound on its percentiles
}

// Summary returns the model's summary, which must not be changed.
func (m *Model) Summary() Summary { return Summary{} }

// Sum is the spans of one operation and status in one window.
type Sum struct {
	Window    time.Time
	Op        *span.Op
	Status    span.Status
	Count     uint64
	Durations hist.Histogram
	Error     float64 // the bound on percentiles
	Coarsened bool    // the service is flagged
	MayBeLow  bool    // some of the operation's spans may be counted under a folded name
}

// Sums calls fn once for each sum, in order of window, service, name, kind and status. fn may keep it.
func (m *Model) Sums(fn func(Sum)) error { return nil }

// Edge is the calls from one service to another in one window, which is the callee's.
type Edge struct {
	Window         time.Time
	Caller, Callee string
	Count, Errors  uint64
	Durations      hist.Histogram // of the callee's spans; may be empty if the entry service is coarsened
}

// Edges calls fn once for each pair of different services that have a parent
// and a child in this model, in order of window, caller and callee. fn may keep it.
func (m *Model) Edges(fn func(Edge)) error { return nil }

// Usage decodes everything, and returns the bytes that each column takes.
func (m *Model) Usage() (entropy.Usage, error) { return nil, nil }

// Package model turns a region's spans and profiles into one small file per
// window, and reads it back.
//
//	shard     Fitter.Add, AddProfile, Drain, Seal        chunks, by slot
//	each slot Merger.Add, Offer                          what each service costs at each step
//	leader    Plan                                       each service's step
//	each slot Merger.Encode                              a body
//	leader    Assemble, Check                            the file
//
// A slot is the unit of merging. Trees go to the slot of their entry operation. Names, attributes
// and profiles go to the slot of their service's range. docs/internals/model.md explains the model,
// and docs/internals/formats/model.md its bytes.
//
// # Invariants
//
//   - Counts and errors are exact, whatever else a model gives up to fit its budget or an edge's memory.
//   - Whatever a model gives up is flagged for the services that it touches, and the center turns those flags into marks.
//   - Open reads the models of every release.
//
// The package uses no disk or network itself, and keeps nothing across a crash. Its callers store the files, and fit a
// window again from the log if they lose its chunks.
package model

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/span/hist"
)

// Ranges is the number of key ranges that a file's services are split into. Each has the slot of its number.
const Ranges = 64

// LargestFirst returns the order in which to work on slots, given their loads, so that no large one is begun last.
func LargestFirst(load []int) []int {
	order := make([]int, len(load))
	for slot := range order {
		order[slot] = slot
	}
	slices.SortStableFunc(order, func(a, b int) int { return load[b] - load[a] })
	return order
}

func rangeOf(hash uint64) int { return int(hash % Ranges) }

// MinError is the bound on percentiles when nothing is coarsened. No smaller error can be declared.
const MinError = 0.011

// Config must be the same on all nodes of a region. A zero field means its default.
type Config struct {
	Window   time.Duration // 60 s
	MaxError float64       // the declared error of percentiles; 0.05
	// MemoryBytes bounds one Fitter; 384 MiB, which holds 20 million spans.
	// What is counted flat may take half as much again before the Fitter is Full.
	MemoryBytes int64
	// SlotBytes is a Fitter's part of the memory of each slot's owner; all of it. See Share.
	SlotBytes int64
	// Coarser is how often a Merger's bounds are divided by four.
	Coarser       int
	MaxOperations int // exact names per service; 65,536. A service may have four times as many rows
	MaxServices   int // 16,384
	// TimedSpans is how many spans of a window's slowest trees keep their own starts; 2,097,152. A negative number means none,
	// which only tests and trials set, to see on little traffic what becomes of the other trees of a large region.
	TimedSpans int64
	// CrossRegion keeps a key for every span, by which the center joins the traces that a border, a seal or late spans cut.
	// Withhold puts them into a SpanIndex instead of the model, which only a caller that answers asks can do.
	CrossRegion, Withhold bool
}

const (
	defaultMemory     = 384 << 20
	defaultMaxError   = 0.05
	defaultOperations = 1 << 16
	defaultServices   = 1 << 14
)

func (c Config) withDefaults() Config {
	c.Window = cmp.Or(c.Window, time.Minute)
	c.MaxError = cmp.Or(c.MaxError, defaultMaxError)
	c.MemoryBytes = cmp.Or(c.MemoryBytes, defaultMemory)
	c.SlotBytes = cmp.Or(c.SlotBytes, c.mergeBytes())
	c.MaxOperations = cmp.Or(c.MaxOperations, defaultOperations)
	c.MaxServices = cmp.Or(c.MaxServices, defaultServices)
	c.TimedSpans = cmp.Or(c.TimedSpans, 1<<21)
	return c
}

// mergeBytes is the unit of a Merger's bounds. docs/internals/model.md lists them.
func (c Config) mergeBytes() int64 {
	const least = 128 << 20
	return max(cmp.Or(c.MemoryBytes, defaultMemory), least) >> (2 * c.Coarser)
}

// Share returns the Config of a Fitter that has a share of its region's traces, so that the chunks of all of them fit one owner.
func (c Config) Share(share float64) Config {
	c.SlotBytes = int64(float64(c.mergeBytes()) * max(share, 1.0/64)) // a small share still has to name its rows and values
	return c
}

// MaxPaths is the Budget.Paths that a node of this Config can assemble and check.
func (c Config) MaxPaths() int64 { return c.mergeBytes() / 64 }

// declaredScale is the lowest scale that keeps the declared error.
func (c Config) declaredScale() (scale int) {
	for scale < hist.FineScale && hist.Width(scale) > c.MaxError {
		scale++
	}
	return scale
}

func errorAt(scale int) float64 { return max(hist.Width(scale), MinError) }

// Budget is the bytes that a model may take, on the link or else as a file. Zero means no limit.
type Budget struct {
	Soft int64 // past it, tails of attributes and stacks are trimmed, unflagged
	Hard int64 // past it, services are coarsened and flagged
	// Room is a Hard for the file, for which names and the declared error are never given up.
	Room int64
	// Most is a size that the file must not pass while it can be coarsened further. A plan only estimates, so Link.Fit checks the result.
	Most int64
	// Paths is how many call paths the model may have. They take few bytes of the file, and much memory of whoever reads it.
	Paths int64
	// NoShared leaves all shared values out, and the starts of the slowest trees too, as a link with no room for them does. Only tests set it.
	NoShared bool

	cached float64 // the share of names and symbols that Soft and Hard do not count; see Link
	// measured is what the attributes of some services took in an earlier build, by their hash. No level that keeps any is priced lower.
	measured map[uint64]uint64
}

// LinkBudget is a quarter and a half of what a link carries in a window. At half, a backlog always drains.
func LinkBudget(bitsPerSecond int64, window time.Duration) Budget {
	bytes := int64(float64(bitsPerSecond) / 8 * window.Seconds())
	return Budget{Soft: max(bytes/4, 1), Hard: max(bytes/2, 1)}
}

var (
	partFormat  = codec.Format{Name: "partial model", Magic: "TFMP", Version: 7}
	offerFormat = codec.Format{Name: "model offer", Magic: "TFMO", Version: 6}
	planFormat  = codec.Format{Name: "model plan", Magic: "TFML", Version: 6}
	bodyFormat  = codec.Format{Name: "model body", Magic: "TFMB", Version: 6}
	fileFormat  = codec.Format{Name: "model", Magic: "TFMD", Version: 8, Oldest: 2}
)

// read unwraps b and reads all of it with fn.
func read(format codec.Format, b []byte, fn func(*codec.Reader)) error {
	body, err := format.Unwrap(b)
	if err != nil {
		return err
	}
	return readAll(format, body, fn)
}

func readAll(format codec.Format, body []byte, fn func(*codec.Reader)) error {
	r := codec.NewReader(body)
	fn(r)
	if r.Len() > 0 {
		r.Fail("bytes past the end of a " + format.Name)
	}
	return r.Err()
}

// windowOf returns the number of the window that holds a time.
func windowOf(ns int64, window time.Duration) int64 {
	if ns < 0 {
		return (ns+1)/int64(window) - 1
	}
	return ns / int64(window)
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

package ring

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
	"tracefold/internal/span/search"
)

const (
	// workBytes of records make one piece of work, which takes a few milliseconds. A slow disk gives what it can in readTime.
	workBytes, readTime = 256 << 10, 10 * time.Millisecond
	// MaxHitBytes is the largest span that comes with a hit.
	MaxHitBytes = 16 << 10
)

// Pace runs a piece of work that only computes, when the node has time for it. It returns ctx's error instead if that ends first.
type Pace func(ctx context.Context, work func()) error

// Position is how far back a scan has come. All that follows it has been searched.
type Position struct {
	File   uint64
	Offset int64 // of a record
	Spans  int   // the first so many of that record have been searched too
	// Arrival is no earlier than that of any request which is left.
	Arrival int64
}

// End is the position of a scan that has yet to begin.
var End = Position{File: math.MaxUint64, Arrival: math.MaxInt64}

// Scan says what to search for.
type Scan struct {
	Program *search.Program
	Leads   search.Sets
	// Only requests that arrived after After, and no later than Until, are searched.
	After, Until int64
	From         Position
	Want         int // it stops once it has so many traces
	Pace         Pace
	// OnlySureSpans leaves the span out of each hit that is not Sure.
	OnlySureSpans bool
}

// Scanned is what a scan found.
type Scanned struct {
	// Hits has a piece for each trace, with its first span that is in one of the Leads. The first Sure of them are in a decisive set.
	Hits  []exact.Piece `json:"-"`
	Sure  int
	Next  Position
	Done  bool
	Since int64
	Gaps  []exact.Gap `json:"Lapses"` // those of Reach, and what could not be read
}

// Scan searches the ring from its newer requests to its older ones, until ctx ends at the latest.
func (r *Ring) Scan(ctx context.Context, s Scan) Scanned {
	c := scanner{parser: record.NewParser(slices.Concat(r.cfg.DropKeys, s.Program.DropKeys)), Ring: r, Scan: s, Scanned: Scanned{Next: s.From, Done: true}, seen: map[span.TraceID]bool{}}
	files, loaded := r.current(ctx)
	for _, f := range slices.Backward(files) {
		if f.number > c.Next.File || f.last <= s.After || f.first > s.Until {
			continue
		}
		if f.number < c.Next.File {
			c.Next = Position{File: f.number, Offset: f.size, Arrival: f.last}
		}
		if c.Done = c.file(ctx, f); !c.Done {
			break
		}
	}
	c.Done = c.Done && loaded
	if loaded {
		c.Since, c.Gaps = r.withReach(c.Gaps)
	}
	return c.Scanned
}

// Estimate returns for each of a program's sets how many requests may have a span in it, among the newest files of its time.
func (r *Ring) Estimate(ctx context.Context, p *search.Program) []int64 {
	const sampledFiles = 4
	counts := make([]int64, p.Sets())
	files, _ := r.current(ctx)
	files = slices.DeleteFunc(files, func(f *file) bool { return f.terms.requests == 0 || f.terms.last < p.From || f.terms.first >= p.To })
	for _, f := range files[max(len(files)-sampledFiles, 0):] {
		for i := range counts {
			offsets, _ := f.candidates(r.fs, p, 1<<i) // the scan will say what cannot be read
			counts[i] += int64(len(offsets))
		}
	}
	return counts
}

type scanner struct {
	parser *record.Parser // it drops the region's keys, which may be more than the ring's
	*Ring
	Scan
	Scanned
	seen map[span.TraceID]bool
}

var errEnough = errors.New("enough has been found")

// file searches the rest of a file, and reports whether it came to its start.
func (c *scanner) file(ctx context.Context, f *file) bool {
	if ctx.Err() != nil {
		return false
	}
	offsets, damage := f.candidates(c.fs, c.Program, c.Leads)
	offsets = slices.DeleteFunc(offsets, func(offset int64) bool {
		return offset > c.Next.Offset || offset == c.Next.Offset && c.Next.Spans == allSpans
	})
	slices.Reverse(offsets)
	stopped, err := c.eachRecord(ctx, f, offsets, c.Pace, c.record)
	if errors.Join(damage, err) != nil {
		c.Gaps = append(c.Gaps, f.unreadable())
	}
	return stopped == nil
}

const allSpans = math.MaxInt32

func (c *scanner) record(offset int64, body []byte) (err error) {
	arrival, searched := arrivalOf(body), 0
	if offset == c.Next.Offset {
		searched = c.Next.Spans
	}
	c.Next.Offset, c.Next.Spans, c.Next.Arrival = offset, allSpans, arrival
	if arrival <= c.After || arrival > c.Until {
		return nil
	}
	decisive := c.Program.Decisive()
	damage := walkRecord(body, c.parser, func(b *record.Batch, _ int) {
		b.Scrub()
		for i, v := range b.Views() {
			if i < searched {
				continue
			}
			if in := c.Program.Match(v, arrival, c.Leads); in != 0 && !c.seen[v.Trace] {
				if c.hit(v, arrival, in&decisive != 0); len(c.Hits) >= c.Want {
					c.Next.Spans, err = i+1, errEnough
					return
				}
			}
		}
	})
	return errors.Join(err, damage)
}

func (c *scanner) hit(v *record.View, arrival int64, sure bool) {
	c.seen[v.Trace] = true
	hit, at := exact.Piece{Trace: v.Trace, Kinds: exact.Recalled, Arrived: arrival}, len(c.Hits)
	if sure || !c.OnlySureSpans {
		if hit.OTLP = v.Request(); len(hit.OTLP) > MaxHitBytes {
			hit.OTLP = nil
		}
	}
	if sure {
		at, c.Sure = c.Sure, c.Sure+1
	}
	c.Hits = slices.Insert(c.Hits, at, hit)
}

// eachRecord reads some of a file's records, and has pace run visit on each. It passes over those that are damaged, and then fails.
// It stops early, and says why, if visit returns errEnough or ctx ends.
func (r *Ring) eachRecord(ctx context.Context, f *file, offsets []int64, pace Pace, visit func(offset int64, body []byte) error) (stopped, failed error) {
	if len(offsets) == 0 {
		return nil, nil
	}
	if pace == nil {
		pace = func(_ context.Context, work func()) error { work(); return nil }
	}
	data, err := r.fs.Open(f.name(dataSuffix))
	if err != nil {
		return nil, err
	}
	defer data.Close()
	for len(offsets) > 0 && stopped == nil {
		if ctx.Err() != nil {
			return ctx.Err(), failed
		}
		var bodies [][]byte // they are read first, so that no turn at a core waits for the disk
		for size, began := 0, time.Now(); len(bodies) < len(offsets) && size < workBytes && (size == 0 || time.Since(began) < readTime); {
			body, _, err := readRecord(data, offsets[len(bodies)], f.size)
			if err != nil {
				body, failed = nil, err
			}
			bodies, size = append(bodies, body), size+len(body)
		}
		err := pace(ctx, func() {
			for i := 0; i < len(bodies) && stopped == nil; i++ {
				if bodies[i] == nil {
					continue
				}
				if err := visit(offsets[i], bodies[i]); errors.Is(err, errEnough) {
					stopped = errEnough
				} else if err != nil {
					failed = err
				}
			}
		})
		if offsets = offsets[len(bodies):]; err != nil {
			return err, failed
		}
	}
	return stopped, failed
}

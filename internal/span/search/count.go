package search

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

// The limits of a Count in one region.
const (
	MaxGroups = 20_000
	// MaxCells bounds the cells together with the buckets of their histograms.
	MaxCells = 200_000
	// MaxSteps fits into a row.
	MaxSteps = 1 << 16
	// MaxCompared is the most values that a key may have in a comparison, on both sides together. One with more, such as an id, is left out.
	// So are those with the most values, if all together have more than MaxGroups.
	MaxCompared = 8000
)

// ErrTooManyGroups is the error of a Count past MaxGroups or MaxCells.
var ErrTooManyGroups = fmt.Errorf("a count of real spans may have %d series, and %d points and buckets, in each region", MaxGroups, MaxCells)

// Count asks a region how many spans are in one set. Only numbers and the values that they are grouped by come back.
//
// Each node lists the spans that it has as Rows, and the node that ships adds those up with Tally.
// A span may have been sent again to any node, so no node can count by itself.
type Count struct {
	Sought
	Step      time.Duration // steps count from From; zero makes one step
	By        []Grouping    `json:",omitempty"`
	Durations Durations     `json:",omitempty"`
	// Compare, if set, takes the place of By. A span is then counted once for each of its attributes, and apart if it is also in this set.
	Compare *Sought `json:",omitempty"`
	// A node reads requests in a random order for so long, or until it has read so large a share of them.
	Within time.Duration
	Share  float64
}

// Grouping is a field by whose values spans are counted apart: Service, Name, Kind, Status, or an attribute.
type Grouping struct {
	Field Field `json:",omitempty"`
	// An attribute may have several names and places. The first name that a span has counts, in the first place that has it.
	Keys []string `json:",omitempty"`
	In   []Field  `json:",omitempty"`
}

// Durations says what a Count keeps of them.
type Durations uint8

// The choices.
const (
	NoDurations Durations = iota
	ByPower               // each power of two has a cell of its own
	InHistogram           // each cell has a histogram
)

// Label is a value that spans are grouped by: one of the letters below, and then its text. It is empty for the spans that have none.
type Label string

// The types of labels.
const (
	StringLabel Label = "s"
	IntLabel    Label = "i"
	DoubleLabel Label = "d"
	BoolLabel   Label = "b"
)

// The group of a comparison has three labels: one of these, the attribute's name with its scope, and its value.
const (
	Baseline  Label = StringLabel + "baseline"
	Selection Label = StringLabel + "selection"
)

// Text returns the label without its type.
func (l Label) Text() string { return string(l[min(len(l), 1):]) }

// Counts is a region's answer to a Count. It is the JSON in the one piece of a Report.
type Counts struct {
	Share  float64 // of the requests that were read. Below 1, the cells are estimates
	Groups [][]Label
	Cells  []Cell
	// Wide has the attributes that a comparison left out.
	Wide []string `json:",omitempty"`
	// Unbroken is set if no ring has deleted a request since its node first started.
	Unbroken bool `json:",omitempty"`
	// TooMany stands for ErrTooManyGroups. There is then nothing else.
	TooMany bool `json:",omitempty"`
}

// Cell is the spans of one group in one step.
type Cell struct {
	Group, Step int
	Bucket      uint16 `json:",omitempty"` // with ByPower, the bucket of package hist that ends at the power
	Seen        uint64 // the spans that were read
	// Spans estimates how many there are, and Variance is that of the estimate.
	Spans     float64
	Variance  float64            `json:",omitempty"`
	Durations map[uint16]float64 `json:",omitempty"` // by bucket of package hist
}

// Compile checks a count, and returns the program whose first set has its spans, and whose second is that of Compare.
func (c *Count) Compile(dropKeys []string) (*Program, error) {
	switch text, _ := json.Marshal(c); { // plain fields
	case len(text) > MaxQueryBytes:
		return nil, fmt.Errorf("the query takes %d bytes as JSON, and may take %d", len(text), MaxQueryBytes)
	case c.Query == nil || c.Query.Spans == nil || c.Compare != nil && (c.Compare.Query == nil || c.Compare.Query.Spans == nil):
		return nil, errors.New("a count takes one set of spans")
	case c.From <= 0 || c.To <= c.From || c.Step < 0 || c.Step > 0 && (c.To-c.From)/int64(c.Step) >= MaxSteps:
		return nil, fmt.Errorf("a count takes a range of up to %d steps", MaxSteps)
	}
	s := c.Sought
	if c.Compare != nil {
		s.Query = Join(s.Query, Either, c.Compare.Query)
	}
	p, err := Compile(s, dropKeys)
	for _, by := range c.By {
		if err == nil && len(by.Keys) == 0 && !slices.Contains(intrinsics, by.Field) {
			err = fmt.Errorf("spans cannot be grouped by %.40q", by.Field)
		} else if err == nil {
			for _, key := range by.Keys {
				p.drops(key)
			}
		}
	}
	return p, err
}

// intrinsics are the fields besides attributes that spans can be grouped by.
var intrinsics = []Field{Service, Name, Kind, Status}

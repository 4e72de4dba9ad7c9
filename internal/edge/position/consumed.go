package position

import (
	"cmp"
	"fmt"
	"slices"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/segment"
	"tracefold/internal/link/coverage"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/record"
)

const consumedPrefix = prefix + "consumed/"

// Consumed says which runs and profiles of the segments one commit has dealt with: it counted them, found them to be duplicates,
// or set them aside. A shard that reads those bytes again passes over them. So data that was sent once counts
// once even if the commit's fingerprints are lost. The record is kept while any of its bytes may be read again.
//
// It is shipped as the Detail of the model's coverage.Record. So a region may also have those of another history, from the center.
type Consumed struct {
	ID     coverage.ID `json:"id,omitempty"`
	Window int64       `json:"window"`
	End    int64       `json:"end,omitempty"` // of the window, whose length another history need not share
	// Skipped names the records that the commit passed over. Their runs are not its own, though its ranges and choices may have them.
	Skipped []coverage.ID `json:"skipped,omitempty"`
	// Void means that the model does not count. The record then only says which runs those that skipped it are without.
	Void bool `json:"void,omitempty"`
	// Whole is what was published before the window's end, and Partly what was published from then until the seal.
	Whole   []ByteRange  `json:"whole,omitempty"`
	Partly  []ByteRange  `json:"partly,omitempty"`
	Tenures []ConsumedBy `json:"tenures"`
}

// ByteRange is the bytes [From, To) of a segment. Both are borders of frames, or past the segment's end.
type ByteRange struct {
	Segment segment.ID `json:"segment"`
	From    int64      `json:"from"`
	To      int64      `json:"to"`
}

// Stretch returns the bytes of r.
func (r Range) Stretch() ByteRange { return ByteRange{r.Segment, r.From, r.To} }

// Covered returns the set of the bytes in some ranges.
func Covered(lists ...[]ByteRange) coverage.Ranges {
	var all []coverage.Range
	for _, s := range slices.Concat(lists...) {
		all = append(all, coverage.Range{Segment: string(s.Segment), From: s.From, To: s.To})
	}
	return coverage.Union(all)
}

// Overlaps reports whether some byte is in both.
func (s ByteRange) Overlaps(t ByteRange) bool {
	return s.From < t.To && t.From < s.To && s.Segment == t.Segment
}

// ConsumedBy is one tenure's part of a Consumed.
type ConsumedBy struct {
	Partitions record.PartitionSet `json:"partitions"`
	Unread     []ByteRange         `json:"unread,omitempty"` // it says nothing of these
	Choice     Choice              `json:"choice"`           // among Consumed.Partly
	// Vague means that the tenure may have taken more than it says, so that only its fingerprints can tell. It has then taken
	// some of Unread. Releases up to 0ab53f81 also set it if the Choice was not exact.
	Vague bool `json:"vague,omitempty"`
}

// Choice says which of the runs and profiles that a shard had read by a seal went into that window. The zero value has none.
//
// Nearly every trace goes whole into the window in which it ends. So only the exceptions take room, by trace if they can and else by run.
type Choice struct {
	// Left has the traces of which the window took no run that ends before the window does, and then those of which it took no other run.
	Left [2]dedup.Cascade `json:"left"`
	// Taken has the runs that it took, among those that Left does not rule out.
	Taken dedup.Cascade `json:"taken"`
}

// SideOf returns a run's index in Choice.Left, given its earliest end and the window's.
func SideOf(end, windowEnd int64) int {
	if end < windowEnd {
		return 0
	}
	return 1
}

// Has is right only for what the shard had read.
func (c *Choice) Has(l record.Label, windowEnd int64) bool {
	return !c.Left[SideOf(l.End, windowEnd)].Has(l.Trace) && c.Taken.Has(l.Own)
}

// Bytes is the size of c.
func (c *Choice) Bytes() int { return c.Left[0].Bytes() + c.Left[1].Bytes() + c.Taken.Bytes() }

// Read returns all bytes that the commit read.
func (c *Consumed) Read() coverage.Ranges { return Covered(c.Whole, c.Partly) }

// Overlaps reports whether the commit read any of s.
func (c *Consumed) Overlaps(s ByteRange) bool {
	return slices.ContainsFunc(c.Whole, s.Overlaps) || slices.ContainsFunc(c.Partly, s.Overlaps)
}

// AppendBorders appends the offsets inside s at which what c says of it changes.
func (c *Consumed) AppendBorders(borders []int64, s ByteRange) []int64 {
	if !c.Overlaps(s) {
		return borders
	}
	all := slices.Concat(c.Whole, c.Partly)
	for _, t := range c.Tenures {
		all = append(all, t.Unread...)
	}
	for _, other := range all {
		for _, at := range [...]int64{other.From, other.To} {
			if other.Segment == s.Segment && s.From < at && at < s.To {
				borders = append(borders, at)
			}
		}
	}
	return borders
}

// RunSet reports whether it has a run or a profile.
type RunSet = func(partition int, l record.Label) bool

// Counted returns what the models that count have dealt with of s, or nil if they read none of it. No border may be inside s.
func Counted(records []*Consumed, s ByteRange, schedule Schedule) RunSet {
	records = slices.DeleteFunc(slices.Clone(records), func(c *Consumed) bool { return !c.Overlaps(s) })
	var counted []RunSet
	for _, c := range records {
		if !c.Void {
			counted = append(counted, c.own(records, s, schedule))
		}
	}
	if len(counted) == 0 {
		return nil
	}
	return func(partition int, l record.Label) bool { return inAny(counted, partition, l) }
}

func inAny(sets []RunSet, partition int, l record.Label) bool {
	return slices.ContainsFunc(sets, func(has RunSet) bool { return has(partition, l) })
}

// own returns the runs of s that c dealt with, without those of the records that it skipped. Between two models that both count,
// it does not matter which has a run, so that is not worked out.
func (c *Consumed) own(records []*Consumed, s ByteRange, schedule Schedule) RunSet {
	var others []RunSet
	for _, skipped := range records {
		if !slices.Contains(c.Skipped, skipped.ID) || !c.Void && !skipped.Void {
			continue
		}
		if others = append(others, skipped.own(records, s, schedule)); !c.Void {
			others = append(others, skipped.vague)
		}
	}
	read := c.in(s, schedule)
	return func(partition int, l record.Label) bool { return read(partition, l) && !inAny(others, partition, l) }
}

func (c *Consumed) vague(partition int, _ record.Label) bool {
	return slices.ContainsFunc(c.Tenures, func(t ConsumedBy) bool { return t.Vague && t.Partitions.Has(partition) })
}

// in returns the runs of s that c's ranges and choices have. It is arbitrary for those that the commit passed over.
func (c *Consumed) in(s ByteRange, schedule Schedule) RunSet {
	whole, end := slices.ContainsFunc(c.Whole, s.Overlaps), cmp.Or(c.End, schedule.End(c.Window))
	readers := slices.DeleteFunc(slices.Clone(c.Tenures), func(t ConsumedBy) bool { return slices.ContainsFunc(t.Unread, s.Overlaps) })
	return func(partition int, l record.Label) bool {
		for i := range readers {
			if t := &readers[i]; t.Partitions.Has(partition) {
				return whole || t.Choice.Has(l, end)
			}
		}
		return false
	}
}

func (c *Consumed) key() string {
	if c.Legacy() {
		return fmt.Sprintf("%s%020d", consumedPrefix, c.Window)
	}
	return fmt.Sprintf("%s%020d-%s", consumedPrefix, c.Window, c.ID)
}

// Voided returns the write that makes c Void.
func (c *Consumed) Voided() coord.Op {
	void := *c
	void.Void = true
	return void.Put()
}

// Put returns the write of c.
func (c *Consumed) Put() coord.Op { return coord.Put(c.key(), format.WrapJSON(c)) }

// Delete returns the removal of c.
func (c *Consumed) Delete() coord.Op { return coord.Delete(c.key()) }

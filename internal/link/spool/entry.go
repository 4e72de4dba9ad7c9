package spool

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/link/coverage"
	"tracefold/internal/model"
	"tracefold/internal/node/store"
)

// Horizon is how long, in time spent accepting data, a region is sure to recognise a duplicate.
const Horizon = 15 * time.Minute

// Note marks the windows that overlap [From, To) as incomplete, for good.
type Note struct {
	ID       string `json:",omitempty"` // only in entries of version 1, whose hashes cover it
	Reason   string
	From, To time.Time
}

// The reasons of a region's notes. The center knows a note by these words, which are stored, so they cannot change.
const (
	// Down and PushedBack begin the reasons for times in which a region turned senders away.
	Down       = "the region was down"
	PushedBack = "the region pushed back"

	// LateTurnedAway is for windows whose late spans were due in such a time. A region's own note with it says
	// that the time began while the entry's window waited for its seal, and may cover no window.
	LateTurnedAway = "its late spans were due while the region could not take them"
	// Unchecked is for windows that may count a resend twice.
	Unchecked    = "it took data that could not be checked for duplicates, so some spans may be counted twice"
	SealedEarly  = "it was sealed early, as the clocks of most voters had been ahead"
	DataLost     = "acknowledged data may have been lost with the nodes that held it"
	ProfilesLost = "acknowledged profiles could not be read"
)

// Marks is what a model cannot vouch for.
type Marks struct {
	Notes []Note `json:",omitempty"`
	// Unread is the earliest arrival of acknowledged data that was due, but that no model
	// holds yet, or zero. It replaces that of the model before.
	Unread time.Time `json:",omitzero"`
	// Forgotten is the time before which spans could not be checked for duplicates.
	Forgotten time.Time `json:",omitzero"`
	// BadClocks says that some spans or profiles count at their arrival.
	BadClocks bool `json:",omitempty"`
	// BadTimes has the ends that they were sent with.
	BadTimes Times `json:",omitempty"`
	// BadWindows has the windows that count them. Releases up to c298602d have none.
	BadWindows Times `json:",omitempty"`
}

// AnyWriter stands for writers that are not known.
const AnyWriter = "*"

// Stamps is the first and the last time that a writer put on some of its frames, in Unix seconds. A frame has the
// same time whenever it is read, so two models whose Stamps do not overlap share none. The zero value stands for any time.
type Stamps [2]int64

// StampsAt returns the Stamps of the ith writer.
func StampsAt(all []Stamps, i int) Stamps {
	if i >= len(all) {
		return Stamps{}
	}
	return all[i]
}

// Join returns the Stamps of the frames of both.
func (s Stamps) Join(t Stamps) Stamps {
	if s == (Stamps{}) || t == (Stamps{}) {
		return Stamps{}
	}
	return Stamps{min(s[0], t[0]), max(s[1], t[1])}
}

// Overlaps reports whether a frame can be in both.
func (s Stamps) Overlaps(t Stamps) bool {
	return s == (Stamps{}) || t == (Stamps{}) || s[0] <= t[1] && t[0] <= s[1]
}

// Origin says whose raw data a model holds. By that the center tells whether it may share spans with a model that has no coverage.Record.
type Origin struct {
	// Writers is the runs of edge processes that acknowledged it, in order.
	Writers []string `json:",omitempty"`
	// Stamps has those of each writer's data. Entries up to version 3 have none.
	Stamps []Stamps `json:",omitempty"`
	// Arrived is the earliest that any of it can have arrived.
	Arrived time.Time `json:",omitzero"`
}

// Target is a window whose model is being made.
type Target struct {
	Region  string
	Start   time.Time
	Sealer  string   // see Entry
	Dropped []string `json:",omitempty"` // see Item
}

// Target returns that of a window which this node is about to commit.
func (s *Spool) Target(start time.Time, dropped []string) Target {
	return Target{s.region, start.UTC(), s.sealer, dropped}
}

// Window is what one seal delivers.
type Window struct {
	Start time.Time
	Model []byte  // a whole model file, also for an idle window
	Cuts  []int64 // see Item
	// SpanIndex is the file of its model.Reserve, if any. MoreReserve continues that, and need not be in memory.
	SpanIndex   []byte `json:"Reserve"`
	MoreReserve scratch.Content
	SlotKeys    []StagedKeys // what those two leave out, in order
	Taken       model.Totals // by the shards
	Dropped     []string     // see Item
	Receipt     []byte       // see Orphan
	// Coverage is nil if the model has read nothing. It is kept in the label of the model's file.
	Coverage *coverage.Record
	// Stored, if set, is told of the model's file. An empty model may have none.
	Stored func(store.Ref)
	Marks
	Origin
	// MaySkip allows a gap before the window. The center takes it for an outage, since the chain is whole.
	MaySkip bool
}

// Entry describes a sealed window. The entries of a region form a hash chain.
type Entry struct {
	Start  time.Time
	Length time.Duration
	First  time.Time // the start of the chain's first window
	Prev   string    // the Hash of the entry before, or a random value for the first
	// Sealer names the run of the node that sealed the window. No run outlives a restore
	// from a backup, so there was none between two entries that have the same.
	Sealer string `json:",omitempty"`
	// SealerStarted is when that run started, if the window had begun by then.
	SealerStarted time.Time `json:",omitzero"`
	// Earlier has the last few runs that sealed the windows before, each with the end of its last, in Unix seconds.
	Earlier map[string]int64 `json:",omitempty"`
	// Reach is that of the entries before. Releases up to c298602d have none.
	Reach Reach `json:",omitzero"`
	// Restored is when the region started from a backup, and RestoredFrom the first window that it sealed then. They are in
	// every entry up to the first that starts after Restored, since the center drops any that it has already.
	Restored, RestoredFrom time.Time `json:",omitzero"`

	ModelHash  string
	ModelBytes int64
	Withheld   bool `json:",omitempty"` // the model has a reserve
	// Oldest and Newest are the starts of the outermost windows that the model
	// has data for. They are zero for an empty model.
	Oldest time.Time `json:",omitzero"`
	Newest time.Time `json:",omitzero"`
	// CoverageID names the model's coverage.Record, if it has one. Entries up to version 4 have none.
	CoverageID coverage.ID `json:",omitempty"`
	// Taken is what the model must hold, if it is not zero.
	Taken model.Totals `json:",omitzero"`
	// Lacks is the keys that the model is without as it is shipped. It is nil in the spool, and from releases up to c298602d.
	Lacks []string `json:",omitzero"`
	// Replaces is the Hash that the entry had before its model was withdrawn, if it was.
	Replaces string  `json:",omitempty"`
	Recount  Recount `json:",omitzero"`
	// Salvaged says that the region had forgotten the entry, and so may have lost those before it.
	Salvaged bool `json:",omitempty"`

	Marks
	Origin
	// Version is 0 in an entry of version 1, whose Marks are only Notes.
	Version  byte     `json:",omitempty"`
	Resolved []string `json:",omitempty"` // only in those entries, whose hashes cover it
}

// Describe returns the entry of w in the chain that began at first, after the
// entry whose hash is prev.
func Describe(w Window, length time.Duration, first time.Time, prev string) (Entry, error) {
	m, err := model.Open(w.Model)
	if err != nil {
		return Entry{}, fmt.Errorf("the model of %s: %w", w.Start.UTC(), err)
	}
	e := Entry{
		Start: w.Start.UTC(), Length: length, First: first.UTC(), Prev: prev,
		ModelHash: Hash(w.Model), ModelBytes: int64(len(w.Model)), Withheld: w.SpanIndex != nil, Taken: w.Taken,
		Marks: Marks{Unread: w.Unread.UTC(), Forgotten: w.Forgotten.UTC(), BadClocks: w.BadClocks, BadTimes: w.BadTimes, BadWindows: w.BadWindows}, Version: format.Version,
		Origin: Origin{Writers: w.Writers, Stamps: w.Stamps, Arrived: w.Arrived.UTC()},
	}
	if w.Coverage != nil {
		e.CoverageID = w.Coverage.ID
	}
	if held := m.Summary().Windows; len(held) > 0 {
		e.Oldest, e.Newest = held[0].Start.UTC(), held[len(held)-1].Start.UTC()
	}
	for _, n := range w.Notes { // JSON must not change them, or the hash would change
		e.Notes = append(e.Notes, Note{Reason: strings.ToValidUTF8(n.Reason, "?"), From: n.From.UTC(), To: n.To.UTC()})
	}
	return e, nil
}

// End is the start of the next window.
func (e *Entry) End() time.Time { return e.Start.Add(e.Length) }

// NamesWriters reports whether the entry is of a release that fills in Origin.
func (e *Entry) NamesWriters() bool { return e.Version >= 3 }

// Follows reports whether the region is sure to remember the window that a run sealed, and that ends at a time.
func (e *Entry) Follows(sealer string, end time.Time) bool {
	return e.Sealer == sealer || e.Earlier[sealer] >= end.Unix()
}

// Hash names the entry and, through Prev, all entries before it.
func (e *Entry) Hash() string {
	if e.Replaces != "" {
		return e.Replaces
	}
	b := fmt.Appendf(nil, "%d %d %q %q %q", e.Start.UnixNano(), e.Length, e.Prev, e.ModelHash, e.Resolved)
	for _, n := range e.Notes {
		b = fmt.Appendf(b, " %q %q %d %d", n.ID, n.Reason, n.From.UnixNano(), n.To.UnixNano())
	}
	if e.Version > 0 {
		b = fmt.Appendf(b, " %d %d", e.Unread.UnixMicro(), e.Forgotten.UnixMicro())
	}
	return Hash(append(b, e.CoverageID...))
}

// Hash is the first 128 bits of b's SHA-256, in hex.
func Hash(b []byte) string {
	sum := sha256.Sum256(b)
	return hex.EncodeToString(sum[:16])
}

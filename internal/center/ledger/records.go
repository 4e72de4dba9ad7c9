// Package ledger is the center's record of what every region has delivered. For each window it stores the model and its
// sums, and writes a Record that names those files (deliver.go, transaction.go). In the background, one node for each
// region joins its calls with other models' (joins.go), compacts its windows into blocks (compact.go, fold.go) and
// deletes what is too old (retention.go). docs/internals/formats/ledger.md has the formats.
//
// # Invariants
//
//   - A region's windows are applied once and in order, by a compare-and-swap on its next window. A repeat is ignored,
//     and a gap is recorded as lost.
//   - A window is confirmed to its region only after its files are stored and its record is committed.
//   - Stored files never change. Late spans and joins add files, so a window's figures are the total of all the files
//     that have spans of it.
//   - A View never changes either, so a query that holds one sees one state of the ledger.
//
// # After a crash
//
// The records are in etcd and the files in the replicated store. Each node follows the records in memory, and reads them
// again when it starts. If etcd's data is lost, the ledger is rebuilt from the labels on the stored files (salvage.go,
// salvageblocks.go), or from a bucket (upload.go).
package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"net/url"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/link"
	"tracefold/internal/link/coverage"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

var format = codec.Format{Name: "ledger record", Magic: "TFLG", Version: 7, Oldest: 1}

// A key is ledger/region/<region>/<kind>/<name>.
const (
	prefix       = "ledger/"
	regionPrefix = prefix + "region/"
	// tickKey is written by every change but a heartbeat, so a node that has seen
	// its latest revision is up to date.
	tickKey = prefix + "tick"

	kindHead      = "head"
	kindHorizon   = "horizon"
	kindHeartbeat = "pulse"
	kindWindow    = "window"
	kindConflict  = "conflict"
	kindBlock     = "block"
	kindPast      = "past"
	kindUnused    = "unused"
	kindRollup    = "rollup" // of releases up to 0ab53f81
	kindJoined    = "joined"
	kindAsked     = "asked"
	kindTaken     = "taken"
	kindHiding    = "hiding"
	kindNotes     = "notes"
)

func key(region, kind, name string) string {
	return regionPrefix + url.PathEscape(region) + "/" + kind + "/" + name
}

func timeName(t time.Time) string { return fmt.Sprintf("%020d", t.UnixNano()) }

// Head is the end of a region's chain. Only Deliver changes it, by compare-and-swap.
type Head struct {
	First, Next time.Time // every window in [First, Next) is decided
	Length      time.Duration
	Hash        string // of the last entry
	Epoch       int    // 1, and one more for each break in the chain

	Chain  time.Time // the first window of the region's present chain
	Sealer string    // of the last entry
	// Restarts is the first window after each restore or rebuild of the region, in order. See restart.go.
	Restarts []time.Time `json:",omitempty"`
	// Broke is when the center found the last break of any kind in the chain.
	Broke time.Time `json:",omitzero"`
	// Verdicts is by the hashes of entries.
	Verdicts map[string]Verdict `json:",omitempty"`
	// Uncovered is a time before which all data had arrived that is counted in models without coverage. It is nil before version 6.
	Uncovered *time.Time `json:",omitempty"`
	// Writers tells whether such models replay data. WritersFrom is the first window whose entry named its writers.
	Writers     writers   `json:",omitzero"`
	WritersFrom time.Time `json:",omitzero"`
	// Forgotten is the time before which the region lost, at a restart, the fingerprints of spans that are counted.
	Forgotten time.Time `json:",omitzero"`
	// CenterRestores is the runs of windows that the center had confirmed, and lost by being restored.
	CenterRestores []Period `json:",omitempty"`
	// Restored is the last time at which the region said that it had started from a backup.
	Restored time.Time `json:",omitzero"`
	// BadTimes joins those of all entries, and ForgottenTimes is what it was at the last restart or restore.
	BadTimes, ForgottenTimes spool.Times `json:",omitempty"`
	// Relearning is how much longer the region must accept data, before no resend can be of a time before the last of those.
	Relearning time.Duration `json:",omitempty"`
	// Lacking says which windows may show dropped keys. It is nil before version 5.
	Lacking *lacking `json:",omitempty"`

	// Salvaged ends with the last merged record that was salvaged. It begins where joins that were lost with etcd's data may have added.
	Salvaged Period `json:",omitzero"`
	// Reapplied is the end of the last window that was applied again from its stored files.
	Reapplied time.Time `json:",omitzero"`

	// Unread is that of the last entry. It is nil if that was of version 1.
	Unread   *time.Time      `json:",omitempty"`
	Recounts []spool.Recount `json:",omitempty"` // that entries to come may not know of
}

// Horizon is how far back a region's data is kept. Every change to existing
// records or to blocks rewrites it, and depends on its revision.
type Horizon struct {
	Sums     time.Time `json:",omitzero"`  // earlier windows are expired
	Models   time.Time `json:",omitzero"`  // earlier windows have sums only
	Repairs  int       `json:",omitempty"` // files that were found lost
	Repaired time.Time `json:",omitzero"`  // when the last of those was

	// Details is the time before which profiles and counts by value have expired. If it is zero, they go with the models.
	Details time.Time `json:",omitzero"`
	// ModelsSoon tells compaction that earlier models are about to expire.
	ModelsSoon time.Time `json:",omitzero"`
	// These three follow each other; see fold.go. Blocks answer for the windows before Folded. What the records said of those
	// before Saved has been written down, and is in the Checkpoint too. The records before Deleted are gone.
	Folded, Saved, Deleted time.Time `json:",omitzero"`
	// FoldedWith is the window that was next when Folded last moved.
	FoldedWith time.Time `json:",omitzero"`
	Checkpoint File      `json:",omitzero"`
	// Recovered is set once the ledger has been brought up to a checkpoint.
	Recovered recovery `json:",omitzero"`
}

// Heartbeat is a region's last heartbeat.
type Heartbeat struct {
	At     time.Time   `json:"at"`
	Center string      `json:"center"`
	Status link.Status `json:"status"`
	// Dropped is Region.Dropped in an answer. As it is stored, see formerDropped.
	Dropped span.Dropped `json:"dropped,omitzero"`
	// Began is the first open window that the region named. It is kept only until the region delivers.
	Began time.Time `json:"began,omitzero"`
	// BeganIn is the Status.History that came with it.
	BeganIn string `json:"began_in,omitempty"`
	// Sightings is those that the center node had of the region.
	Sightings []Sighting `json:"sightings,omitempty"`
}

// File is a file in the store. The zero File is none.
type File struct {
	Name             string
	Bytes            int64
	IndexBytes       int   `json:",omitempty"` // of a sums file
	Callees, Callers int64 `json:",omitempty"` // see sums.File
	Pools            int64 `json:"Decks,omitempty"`
	LabelBytes       int64 `json:",omitempty"` // stored with it
	PartBytes        int64 `json:",omitempty"` // if it is a block in several parts; see parts.go
}

func (f File) stored() int64 { return f.Bytes + f.LabelBytes }

// Record is one applied window, or a run of merged or of lost ones, or a second model of a window.
type Record struct {
	Start, End time.Time
	Length     time.Duration
	Epoch      int
	Hash       string    `json:",omitempty"` // of the spool's entry
	Lost       string    `json:",omitempty"` // why
	AppliedAt  time.Time `json:",omitzero"`
	LinkBytes  int64     `json:",omitempty"`

	// A model that holds nothing has no sums.
	ModelHash string `json:",omitempty"`
	Model     File   `json:",omitzero"`
	// ModelVersion is that of the model's format, or the lowest of a merged record's. Releases up to 1672ed94 did not keep it.
	ModelVersion int      `json:",omitempty"`
	ModelLost    bool     `json:",omitempty"` // the center lost the model but has its sums
	Sums         File     `json:",omitzero"`
	BadClocks    []string `json:",omitempty"`
	// BadWindows is the entry's.
	BadWindows spool.Times `json:",omitempty"`

	// The model has data for windows in [Oldest, Newest]. Packed lists them.
	Oldest time.Time `json:",omitzero"`
	Newest time.Time `json:",omitzero"`
	Packed []byte    `json:",omitempty"`

	// Full is the model's whole file for a while after CutAt, when Model became lean. See lean.go.
	Full  File      `json:",omitzero"`
	CutAt time.Time `json:",omitzero"`

	Merged *Merged `json:",omitempty"`

	// Trimmed means that the window has expired, and Sums has only the early spans that it brought for later ones.
	Trimmed bool `json:",omitempty"`

	// Coverage names the record of what the model has of its region's log, and Outline spans that. See coverage.go.
	Coverage coverage.ID      `json:",omitempty"`
	Outline  coverage.Outline `json:",omitempty"`

	// Fresh means that the model is known to replay no data.
	Fresh bool `json:",omitempty"`
	// Sealer is the entry's, and Stamps spans those of all its writers. Releases up to c298602d kept neither.
	Sealer string       `json:",omitempty"`
	Stamps spool.Stamps `json:",omitzero"`
	// Knew is part of the entry's Earlier. See repeats.go.
	Knew map[string]int64 `json:",omitempty"`
	// ReplaysFrom is the first window whose model may have the same data, if this one is not Fresh and that is known.
	ReplaysFrom time.Time `json:",omitzero"`
	// With is set for a second model that counts. It is the window that was next when the model came.
	With time.Time `json:",omitzero"`
	// Counted is set for a second model that turned up in stored files. It is the window with which it had come before the ledger lost it.
	Counted time.Time `json:",omitzero"`
	// LeftBy is the model's writers, if it has only what they left before its sealer started. A second model can count in place of such a one.
	LeftBy []string `json:",omitempty"`
	Succession
	// Resumed is when the run that sealed the window started, if that run's first window had begun by then.
	Resumed time.Time `json:",omitzero"`

	// Forgotten is the entry's or the Head's, if the model has data from before it.
	Forgotten time.Time `json:",omitzero"`

	// ProfilesTo is the newest of them with profiles.
	ProfilesTo time.Time `json:",omitzero"`

	// LateOpen is the earlier windows to which the model adds calls that lack their callee, and LateUnseen those to which it adds any that lack their caller.
	LateOpen, LateUnseen spool.Times `json:",omitempty"`

	// Withheld means that the model's keys stayed in the region, in a span index. Most of the parents that lookups have
	// found there are in Answered. The latest are in Later, which is small and so cheap to write again.
	Withheld bool `json:",omitempty"`
	Answered
	Later Answered `json:",omitzero"`
	// Parents has those that the region's owner found for the model's claims.
	Parents File `json:",omitzero"`
	// Retained is the model once it has expired, and SpanIndex its span index if the region passed it on. Both stay only while joins may need them.
	Retained  File `json:"Held,omitzero"`
	SpanIndex File `json:"Reserve,omitzero"`

	// Orphans is what changed, while this was the newest record, in each window's fragments that have no parent.
	Orphans []byte `json:",omitempty"`
	// Joins has the Sums and the windows of the cut calls that were joined while this was the newest record.
	// Its AppliedAt is when the last of them were.
	Joins *Record `json:",omitempty"`
	// Parts, in a record's Joins, is what adds up to those, unless all came in their usual time. See joinparts.go.
	Parts []JoinsPart `json:",omitempty"`
	// Ahead is like Joins, for those that other regions' models of the next window brought. They count as delivered with that window.
	Ahead *Record `json:",omitempty"`
	// Progress is how far the region's joins had come after the last of those steps. See rejoin.go.
	Progress []byte `json:",omitempty"`

	name                  string        // in its key; names sort by Start
	reachBack, reachAhead time.Duration // how far from Start it has data
}

// Share is a model's share of one window.
type Share struct {
	Window    time.Time
	Spans     uint64
	Coarsened bool
}

// Shares returns the model's share of each window in [from, to).
func (r *Record) Shares(from, to time.Time) iter.Seq[Share] {
	return func(yield func(Share) bool) {
		if r.Newest.Before(from) || !r.Oldest.Before(to) {
			return
		}
		window := r.Oldest
		for in := codec.NewReader(r.Packed); in.Len() > 0; {
			window = window.Add(time.Duration(in.Uvarint()) * r.Length)
			v := in.Uvarint()
			if !window.Before(to) || !window.Before(from) && !yield(Share{window, v >> 1, v&1 != 0}) {
				return
			}
		}
	}
}

// has reports whether the model has data for the window that holds t.
func (r *Record) has(t time.Time) bool {
	for range r.Shares(Floor(t, r.Length), t.Add(1)) {
		return true
	}
	return false
}

func (r *Record) setShares(windows []model.WindowSummary) {
	r.Oldest = windows[0].Start.UTC()
	r.Newest = r.Oldest
	for _, w := range windows {
		r.Packed = binary.AppendUvarint(r.Packed, uint64(w.Start.Sub(r.Newest)/r.Length))
		r.Packed = binary.AppendUvarint(r.Packed, w.Spans<<1|uint64(min(len(w.Coarsened), 1)))
		r.Newest = w.Start.UTC()
	}
}

// lastUse is the end of the last window that needs the record.
func (r *Record) lastUse() time.Time {
	end := clock.Later(r.End, r.Newest.Add(r.Length))
	for _, joins := range [...]*Record{r.Joins, r.Ahead} {
		if joins != nil {
			end = clock.Later(end, joins.lastUse())
		}
	}
	return end
}

// empty reports whether an applied window's model holds nothing. It then has no sums, so
// the model is kept as long as those would be: it is all from which the window could be salvaged.
func (r *Record) empty() bool { return r.Epoch > 0 && r.Lost == "" && r.Sums.Name == "" }

func (r *Record) files() []File {
	return append([]File{r.Model, r.Full, r.Sums, r.Joins.joinsFile(), r.Ahead.joinsFile(), r.Anchors, r.Answers, r.Later.Anchors, r.Later.Answers, r.Retained, r.SpanIndex, r.Parents}, r.Joins.partFiles()...)
}

// due is the time up to which a region's windows expire with the record.
func (r *Record) due() time.Time {
	if r.Trimmed {
		return r.lastUse()
	}
	return clock.Earlier(r.lastUse(), r.End.Add(r.Length))
}

// notes is reasons for which windows are incomplete for good.
type notes []spool.Note

func (ns notes) lastUse() (t time.Time) {
	for _, n := range ns {
		t = clock.Later(t, n.To)
	}
	return t
}

// Floor returns the start of the span of length d, counted from the Unix epoch, that holds t.
func Floor(t time.Time, d time.Duration) time.Time {
	return t.Add(-(time.Duration(t.UnixNano())%d + d) % d)
}

// Ceil returns the first multiple of d since the Unix epoch that is not before t.
func Ceil(t time.Time, d time.Duration) time.Time { return Floor(t.Add(d-1), d) }

// summaries sorts some shares, and adds them up by window.
func summaries(shares []Share) (windows []model.WindowSummary) {
	slices.SortFunc(shares, func(a, b Share) int { return a.Window.Compare(b.Window) })
	for _, share := range shares {
		if len(windows) == 0 || !windows[len(windows)-1].Start.Equal(share.Window) {
			windows = append(windows, model.WindowSummary{Start: share.Window})
		}
		w := &windows[len(windows)-1]
		if w.Spans += share.Spans; share.Coarsened {
			w.Coarsened = make([]model.Coarsened, 1)
		}
	}
	return windows
}

// allJoins returns the Joins and the Ahead of some records.
func allJoins(records []*Record) (all []*Record) {
	for _, rec := range records {
		all = append(all, rec.Joins, rec.Ahead)
	}
	return slices.DeleteFunc(all, func(joins *Record) bool { return joins == nil })
}

// notesOf returns the notes that are named after some records as one list, and those names.
func (r *Region) notesOf(records []*Record) (all notes, names []string) {
	const most = 256
	hashes := map[string]bool{}
	for _, rec := range records {
		hashes[rec.Hash] = true
	}
	for name := range r.notes {
		if _, hash, _ := strings.Cut(name, "-"); hashes[cmp.Or(hash, name)] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	var found notes
	for _, name := range names {
		found = append(found, r.notes[name]...)
	}
	slices.SortStableFunc(found, func(a, b spool.Note) int { return a.From.Compare(b.From) })
	for _, n := range found {
		all = all.with(n, most)
	}
	return all, names
}

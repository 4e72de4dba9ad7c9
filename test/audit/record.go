// Package audit checks tracefold's promises from outside, during faults. It was written from the
// promises and the manual, and uses public protocols only: it must not import the product's packages.
package audit

import (
	"slices"
	"time"
)

// Rows that are no operations. A profile is recorded under samples.
const (
	samples      = "(profile samples)"
	profileNanos = "(profile time)"
	profileCount = "(profiles)"
	samplePeriod = 10 * time.Millisecond
)

// services are named so that the simulated workload, which may run beside the audit, cannot have them too.
var services = []string{"auditor_front", "auditor_cart", "auditor_store"}

// skewed is a service whose clock is so wrong that its spans count at their arrival.
const skewed = "auditor_skewed"

// Terms are the settings that the promises depend on.
type Terms struct {
	Window, Grace time.Duration
	MaxError      float64
	// MayLose says that more fails than the copies cover. Data may then be missing, but only where the answer says so, and in the end only if it was Destroyed.
	MayLose bool
	// Gentle says that only a link or one node at a time fails, with capacity to spare. That may mark and refuse nothing.
	Gentle bool
	// MayCoarsen says that the spool or the link is too small, so that models may give up attribute values.
	MayCoarsen bool
}

// Record is all that was sent and answered.
type Record struct {
	Terms
	Items    []*Item
	Attempts []Attempt
	Polls    []Poll
	Graphs   []Graph `json:",omitempty"`
	Recalls  []Recall
	// Restores are the times at which the center was stopped, to be rebuilt or restored. Answers may go back there.
	Restores []time.Time
	// Destroyed has the times in which data may have been taken of which no copy survives.
	Destroyed []Period `json:",omitempty"`
	// LastFault is when the last fault ended, if that is known and recovery is to be timed.
	LastFault time.Time `json:",omitzero"`
	// Problems are broken promises that were plain at once, such as a malformed answer.
	Problems []string
}

// Period is the time from one moment to another.
type Period struct{ From, To time.Time }

// mayBeDestroyed reports whether an edge can first have taken an item within Destroyed.
func (r *Record) mayBeDestroyed(item *Item) bool {
	return slices.ContainsFunc(r.Destroyed, func(p Period) bool { return !item.Sent.After(p.To) && !item.Acked.Before(p.From) })
}

// Item is one span, or the samples of one profile.
type Item struct {
	Region, Service, Operation string
	End                        time.Time
	Duration                   time.Duration
	Failed                     bool
	Count                      int64
	Sent, Acked                time.Time  // the first of each, or zero
	Caller                     string     `json:",omitempty"` // the parent's service
	Dimensions                 dimensions `json:",omitzero"`
	Trace                      string     `json:",omitempty"` // its id, in hex
	Digest                     uint64     `json:",omitempty"` // of the span, its scope and its resource
}

// Outcome is how an attempt ended.
type Outcome string

// The outcomes.
const (
	Acked    Outcome = "acked"
	Refused  Outcome = "refused"  // a retryable answer
	Silent   Outcome = "silent"   // no answer
	Rejected Outcome = "rejected" // a final error
)

// Attempt is one try of one request on one edge.
type Attempt struct {
	Region, Edge string
	First        time.Time // when the request's first attempt began
	Start, End   time.Time
	Outcome      Outcome
	Detail       string `json:",omitempty"`
}

// Poll is one center's list of windows, and the answers that it gave right after.
type Poll struct {
	Center          string
	Asked, Answered time.Time
	Final           bool // the faults are over, and all that was acknowledged has had time to show
	Windows         []Window
	Answers         []Answer
}

// Window is an entry of /windows.
type Window struct {
	Region     string       `json:"region"`
	Start      time.Time    `json:"start"`
	State      string       `json:"state"`
	Incomplete []string     `json:"incomplete,omitempty"`
	Spans      int64        `json:"spans"`
	ModelBytes int64        `json:"model_bytes"`
	AppliedAt  time.Time    `json:"applied_at"`
	Epoch      int          `json:"epoch"`
	BadClocks  []string     `json:"bad_clocks,omitempty"`
	Coarsened  []Coarsening `json:"coarsened_services,omitempty"`
}

// Coarsening is the error of percentiles that a window declares for a service.
type Coarsening struct {
	Service string   `json:"service"`
	Error   float64  `json:"error"`
	GaveUp  []string `json:"gave_up,omitempty"`
}

// The views that are asked.
const (
	operationsView = "operations"
	rowsView       = "rows"          // operations, split by the dimensions
	exportRowsView = "exported rows" // the same, measured on the answer of exportView
	profileView    = "profile"
	exportView     = "export"
	totalsView     = "profiles"
	edgesView      = "edges" // a row for each caller
	promView       = "promql"
	searchView     = "jaeger" // a few regenerated traces
)

// Question is one view of one service over whole windows.
type Question struct {
	View, Region, Service string
	From, To              time.Time
}

// Answer is what a center said to a question.
type Answer struct {
	Question
	Asked, Answered time.Time
	Rows            []Row    `json:"operations"`
	Gaps            []Run    `json:"gaps"`
	Incomplete      []Run    `json:"incomplete"`
	Invented        []string `json:",omitempty"` // regenerated values and calls that no span of their row had
	Withheld        int      `json:",omitempty"` // regenerated spans that lack a value, and say that they are coarsened
	Unseen          Row      `json:",omitzero"`  // calls whose caller was not seen
}

// Graph is how far a PromQL graph of several windows went.
type Graph struct {
	Question
	Center          string
	Asked, Answered time.Time
	End             time.Time // of the last window that it shows as decided
}

// Row is one operation of an answer.
type Row struct {
	Operation string        `json:"operation"`
	Count     int64         `json:"count"`
	Errors    int64         `json:"errors"`
	P50       time.Duration `json:"p50_ns"`
	P99       time.Duration `json:"p99_ns"`
}

// Run is a stretch of windows that an answer lacks, or may lack some of.
type Run struct {
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	State  string    `json:"state,omitempty"` // of a gap
	Reason string    `json:"reason,omitempty"`
}

// Recall is a center's answer for one real trace.
type Recall struct {
	Center, Trace   string
	Asked, Answered time.Time
	Digests         []uint64 // of its spans
	Caveats         []string // why spans may be missing, or the whole trace is
}

// windowOf returns the start of the window that holds t.
func (t Terms) windowOf(at time.Time) time.Time {
	return time.Unix(0, at.UnixNano()-at.UnixNano()%int64(t.Window)).UTC()
}

// now has no monotonic part, so that a record means the same after it is saved.
func now() time.Time { return time.Now().UTC() }

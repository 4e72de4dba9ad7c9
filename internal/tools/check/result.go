package check

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

// The things that are checked, in the order in which they are reported.
const (
	Counts      = "1. counted once: spans and errors"
	Profiles    = "1. counted once: profile totals"
	Edges       = "1. calls between services"
	Order       = "2. windows once and in order"
	Percentiles = "3. p50 and p99 in queries"
	Regenerated = "3. counts, p50 and p99 in regenerated traces"
	Refusals    = "4. refusals are retryable and declared"
	Rows        = "5. counts, p50 and p99 by environment, version and status code"
	Age         = "data age"
)

const maxExamples = 8

// Verdict is how one promise fared.
type Verdict struct {
	Name     string   `json:"name"`
	Compared int64    `json:"compared"`
	Failed   int64    `json:"failed"`
	Examples []string `json:"examples,omitempty"` // the first few failures
}

// Result is the outcome of a check.
type Result struct {
	Passed   bool       `json:"passed"`
	Verdicts []*Verdict `json:"verdicts"`
	Notes    []string   `json:"notes,omitempty"` // what is not a failure but limits the check

	Spans          int64 `json:"acknowledged_spans"` // without duplicates
	Unacknowledged int64 `json:"unacknowledged_spans"`
	Coarsened      int   `json:"coarsened_windows"`
	// The calls that a border or a seal cut and that must be joined, and how many calls are missing.
	CutCalls     int64 `json:"cut_calls"`
	MissingCalls int64 `json:"missing_calls"`
	// The worst relative errors of p50 and p99, outside coarsened services.
	QueryError       float64       `json:"query_error"`
	RegeneratedError float64       `json:"regenerated_error"`
	WorstAge         time.Duration `json:"worst_age_ns"`

	mu        sync.Mutex
	unchecked string // a region of which no window could be compared
}

func newResult() *Result {
	r := &Result{}
	for _, name := range []string{Counts, Profiles, Edges, Order, Percentiles, Regenerated, Refusals, Rows, Age} {
		r.Verdicts = append(r.Verdicts, &Verdict{Name: name})
	}
	return r
}

// Verdict returns the verdict of that name, which must be one of this package's constants.
func (r *Result) Verdict(name string) *Verdict {
	for _, v := range r.Verdicts {
		if v.Name == name {
			return v
		}
	}
	panic("check: no verdict named " + name)
}

// judge counts one comparison, and keeps the message if it failed. It returns ok.
func (r *Result) judge(name string, ok bool, format string, args ...any) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := r.Verdict(name)
	v.Compared++
	if !ok {
		v.Failed++
		if len(v.Examples) < maxExamples {
			v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
		}
	}
	return ok
}

func (r *Result) note(format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}

func (r *Result) conclude() {
	r.Passed = true
	for _, v := range r.Verdicts {
		r.Passed = r.Passed && v.Failed == 0
	}
}

func (r *Result) String() string {
	var w strings.Builder
	fmt.Fprintf(&w, "%d spans were acknowledged, and %d were not.\n", r.Spans, r.Unacknowledged)
	figures := map[string]string{
		Edges:       fmt.Sprintf(", %d of %d cut calls missing", r.MissingCalls, r.CutCalls),
		Percentiles: fmt.Sprintf(", worst error %.2f%%", 100*r.QueryError),
		Regenerated: fmt.Sprintf(", worst error %.2f%%", 100*r.RegeneratedError),
		Age:         fmt.Sprintf(", worst %v", r.WorstAge.Round(100*time.Millisecond)),
	}
	for _, v := range r.Verdicts {
		switch {
		case v.Compared == 0:
			fmt.Fprintf(&w, "none  %s: nothing to compare\n", v.Name)
		case v.Failed == 0:
			fmt.Fprintf(&w, "ok    %s: %d compared%s\n", v.Name, v.Compared, figures[v.Name])
		default:
			fmt.Fprintf(&w, "FAIL  %s: %d of %d wrong%s\n", v.Name, v.Failed, v.Compared, figures[v.Name])
		}
		for _, example := range v.Examples {
			fmt.Fprintf(&w, "        %s\n", example)
		}
	}
	for _, note := range r.Notes {
		fmt.Fprintf(&w, "note  %s\n", note)
	}
	return w.String()
}

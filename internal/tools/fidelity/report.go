package fidelity

import (
	"fmt"
	"strings"
	"text/tabwriter"
)

// measure is one row of a report.
type measure struct {
	id, name    string
	format      string  // for the value; with %% or "points" in it, the value is a share
	gate, loose float64 // loose is the gate for small captures, if that differs
	atLeast     bool    // higher is better
	ungated     bool
}

// measures holds every measure, in the order of the report.
var measures []*measure

func define(m measure) *measure {
	measures = append(measures, &m)
	return &m
}

const (
	percent = "%.3g%%"
	points  = "%.2f points"
	plain   = "%.3f"
)

var (
	spanCounts          = define(measure{id: "counts", name: "Span counts, misplaced", format: percent})
	errorCounts         = define(measure{id: "errors", name: "Error counts, misplaced", format: percent})
	edgeCounts          = define(measure{id: "edges", name: "Edges within a model, misplaced", format: percent})
	wholeShapes         = define(measure{id: "shapes", name: "Whole-tree shapes, missing", format: percent})
	joinedTrees         = define(measure{id: "joined", name: "Cut trees, joined", format: "%.2f%%", gate: 0.99, atLeast: true})
	cutEdges            = define(measure{id: "cut_edges", name: "Edges across a cut, misplaced", format: percent, gate: 0.01})
	worstPercentile     = define(measure{id: "percentiles", name: "p50 and p99, worst key", format: percent, gate: 0.011})
	keysPast            = define(measure{id: "keys_past", name: "  keys past 5%", format: percent, ungated: true})
	pastStated          = define(measure{id: "past_stated", name: "  flagged keys, past their stated error by", format: points, gate: 1e-6})
	withinBounds        = define(measure{id: "bounds", name: "Keys with a wrong count within a round bound", format: percent})
	rowCounts           = define(measure{id: "rows", name: "Rows: spans misplaced", format: percent})
	rowPercentiles      = define(measure{id: "row_percentiles", name: "  p50 and p99, worst row", format: percent, gate: 0.011})
	inventedValues      = define(measure{id: "invented_values", name: "  spans with a value that theirs never had", format: percent})
	inventedCalls       = define(measure{id: "invented_calls", name: "  calls that theirs never made", format: percent})
	inventedPairs       = define(measure{id: "invented_pairs", name: "Spans with values that never came together", format: percent, gate: 0.005})
	outsideParent       = define(measure{id: "outside", name: "Children outside their parent, off by", format: points, gate: 0.01, loose: 0.03})
	overlappingSiblings = define(measure{id: "overlapping", name: "Overlapping siblings, off by", format: points, gate: 0.01, loose: 0.03})
	afterRoot           = define(measure{id: "after_root", name: "Slow spans that end after the root, off by", format: points, gate: 0.05})
	burstTimes          = define(measure{id: "bursts", name: "Start and end of a burst, off by", format: "%.1f s", gate: 5})
	queueWait           = define(measure{id: "queue_wait", name: "Wait for a consumer, worst topic", format: percent, gate: 0.10})
	criticalPath        = define(measure{id: "critical_path", name: "Critical path, TV", format: plain, gate: 0.03, loose: 0.10})
	slowCriticalPath    = define(measure{id: "critical_path_slow", name: "  in the slowest 1%", format: plain, gate: 0.05, loose: 0.15})
	attributeValues     = define(measure{id: "attributes", name: "Attribute values, worst TV", format: plain, gate: 0.02})
	attributesPast      = define(measure{id: "attributes_past", name: "  attributes past the gate", format: percent, ungated: true})
	sameTenant          = define(measure{id: "same_tenant", name: "Spans with their parent's tenant", format: "%.2f%%", gate: 0.99, atLeast: true})
	samePod             = define(measure{id: "same_pod", name: "  and within a service, its pod", format: "%.2f%%", gate: 0.99, atLeast: true})
	causeErrorRate      = define(measure{id: "cause_errors", name: "Planted causes: error rate, off by", format: points, gate: 0.01})
	causeP99            = define(measure{id: "cause_p99", name: "  p99, off by", format: percent, gate: 0.10})
	causeRank           = define(measure{id: "cause_rank", name: "  worst rank", format: "%.0f", gate: 1})
	profileTotals       = define(measure{id: "profile_totals", name: "Profiles: totals, misplaced", format: percent})
	profileFunctions    = define(measure{id: "profile_functions", name: "  function shares, off by", format: points, gate: 0.001})
	profileOverlap      = define(measure{id: "profile_overlap", name: "  overlap of whole stacks", format: plain, gate: 0.95, atLeast: true})
	classifier          = define(measure{id: "classifier", name: "Classifier AUC (0.5 is ideal)", format: plain, ungated: true})
)

// Pair is the real traces, and those that should stand in for them.
type Pair struct{ Real, Other *Tally }

// Evidence is all that was counted. Leave out what there is none of.
type Evidence struct {
	Regenerated Pair
	Profiles    *ProfileScore
	// Flagged gives each flagged service's stated error. If there are any,
	// Unflagged is Regenerated counted again with them in Options.Flagged.
	Flagged   map[string]float64
	Unflagged Pair
	// The rival: uniform samples that take as many bytes as the models.
	Sampled         *Tally
	SampledProfiles *ProfileScore
	SmallCapture    bool // apply the looser gates
}

// Row is one measure's result. Shares are fractions of 1.
type Row struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Value leaves out what was flagged, and is held to the gate. It is nil if
	// everything was flagged. All leaves out nothing.
	Value    *float64 `json:"value"`
	All      *float64 `json:"with_flagged"`
	Sampling *float64 `json:"sampling"`
	Gate     *float64 `json:"gate"` // nil for a figure that only informs
	Pass     bool     `json:"pass"`
	Worst    string   `json:"worst,omitempty"`

	measure *measure
}

// Report is the result of a comparison. It has no row for a measure that had nothing to measure.
type Report struct {
	Pass            bool  `json:"pass"`
	FlaggedServices int   `json:"flagged_services"`
	Rows            []Row `json:"measures"`
}

func measureAll(p Pair, profiles *ProfileScore, flagged map[string]float64) figures {
	out := figures{}
	if p.Real != nil && p.Other != nil && p.Real.Spans+p.Other.Spans > 0 {
		for _, add := range []func(want, got *Tally){out.counts, out.edges, out.shapes, out.percentiles, out.rows, out.invented, out.combinations,
			out.timing, out.waits, out.bursts, out.attributes, out.inherited, out.causes, out.classify} {
			add(p.Real, p.Other)
		}
	}
	out.profiles(profiles, flagged)
	return out
}

// Compare holds the evidence to the gates.
func Compare(e Evidence) Report {
	all := measureAll(e.Regenerated, e.Profiles, nil)
	sampled := measureAll(Pair{e.Regenerated.Real, e.Sampled}, e.SampledProfiles, nil)
	gated := all
	if len(e.Flagged) > 0 {
		gated = measureAll(e.Unflagged, e.Profiles, e.Flagged)
		if e.Regenerated.Real != nil {
			gated.declared(e.Regenerated.Real, e.Regenerated.Other, e.Flagged)
		}
	}
	r := Report{Pass: true, FlaggedServices: len(e.Flagged)}
	for _, m := range measures {
		row := Row{
			ID:       m.id,
			Name:     strings.TrimSpace(m.name),
			Value:    gated.value(m),
			All:      all.value(m),
			Sampling: sampled.value(m),
			Pass:     true,
			Worst:    strings.TrimSpace(gated[m].worst),
			measure:  m,
		}
		if row.Value == nil && row.All == nil {
			continue
		}
		if gate := m.gate; !m.ungated {
			if e.SmallCapture && m.loose > 0 {
				gate = m.loose
			}
			row.Gate = &gate
			row.Pass = row.Value == nil || m.atLeast && *row.Value >= gate || !m.atLeast && *row.Value <= gate
		}
		r.Rows = append(r.Rows, row)
		r.Pass = r.Pass && row.Pass
	}
	return r
}

func (out figures) value(m *measure) *float64 {
	if f, ok := out[m]; ok {
		return &f.value
	}
	return nil
}

// Failed returns the ids of the measures that miss their gate.
func (r Report) Failed() (ids []string) {
	for _, row := range r.Rows {
		if !row.Pass {
			ids = append(ids, row.ID)
		}
	}
	return ids
}

func (m *measure) show(v *float64) string {
	switch {
	case v == nil:
		return "-"
	case m.format == points || strings.Contains(m.format, "%%"):
		return fmt.Sprintf(m.format, 100**v)
	}
	return fmt.Sprintf(m.format, *v)
}

// Table lays the report out for a terminal.
func (r Report) Table() string {
	var table strings.Builder
	tw := tabwriter.NewWriter(&table, 0, 0, 2, ' ', 0)
	model := "MODEL"
	if r.FlaggedServices > 0 {
		model = "UNFLAGGED\tWITH FLAGGED"
	}
	fmt.Fprintf(tw, "MEASURE\tGATE\t\t%s\tSAMPLING\tWORST\n", model)
	for _, row := range r.Rows {
		m := row.measure
		value, verdict := m.show(row.Value), ""
		if r.FlaggedServices > 0 {
			value += "\t" + m.show(row.All)
		}
		if !row.Pass {
			verdict = "FAIL"
		} else if row.Gate != nil && row.Value != nil {
			verdict = "ok"
		}
		fmt.Fprintf(tw, "%s\t%s\t%s\t%s\t%s\t%s\n", m.name, m.show(row.Gate), verdict, value, m.show(row.Sampling), row.Worst)
	}
	_ = tw.Flush() // a Builder cannot fail
	return table.String()
}

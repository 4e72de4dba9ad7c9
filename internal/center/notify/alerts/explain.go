package alerts

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
	"tracefold/internal/model/values"
)

const (
	// evidenceTime is the longest that a post waits for confirmations, and again for causes and traces. What is missing then comes with a later one.
	evidenceTime   = 10 * time.Second
	evidenceAtOnce = 4
	// explainTries is how often a cause and a trace are sought for one description of a change.
	explainTries = 5
	// leastEvidence is what the pages ask of a value before they call it a cause.
	leastEvidence = 25
)

// explanation is what an alert adds to its change.
type explanation struct {
	Causes []value `json:",omitempty"`
	Trace  string  `json:",omitempty"` // the id of a real one
	// Explained is the description of the change that Tries were made for.
	Explained string `json:",omitempty"`
	Tries     int    `json:",omitempty"`
}

// explainAll seeks what the firing incidents lack. Those that were tried least go first.
func (t *term) explainAll(ctx context.Context, p progress) {
	var due []*incident
	for _, in := range t.list.Incidents {
		if what := fmt.Sprint(in.Change.Cause, in.Measures); what != in.Explained {
			in.Explained, in.Tries = what, 0
		}
		if in.State == firing && (in.Tries == 0 || in.Tries < explainTries && (len(in.Causes) == 0 || in.Trace == "")) {
			due = append(due, in)
		}
	}
	slices.SortStableFunc(due, func(a, b *incident) int { return a.Tries - b.Tries })
	inTime(ctx, len(due), func(ctx context.Context, i int) { t.explain(ctx, due[i], p.in(nil)) })
}

// inTime does as many of n tasks as evidenceTime allows, a few at once.
func inTime(ctx context.Context, n int, task func(ctx context.Context, i int)) {
	ctx, cancel := context.WithTimeout(ctx, evidenceTime)
	defer cancel()
	var g errgroup.Group
	g.SetLimit(evidenceAtOnce)
	for i := range n {
		g.Go(func() error {
			if ctx.Err() == nil {
				task(ctx, i)
			}
			return nil
		})
	}
	_ = g.Wait() // none fails
}

func standsOut(f values.Finding) bool {
	return !f.Symptom && !f.Standing && f.Evidence >= leastEvidence
}

// explain does without whatever it cannot read. A page with no cause is better than none.
func (t *term) explain(ctx context.Context, in *incident, to time.Time) {
	c := &in.Change
	var found findings
	in.Tries++
	if t.ask(ctx, "causes", c.compared(c.Start, to), &found) == nil || len(in.Causes) == 0 {
		in.Causes = c.causes(found.Failing, found.Slow)
	}
	for _, q := range c.examples(in.Causes) {
		if results, err := t.RealTraces(ctx, q); err == nil && len(results.Traces) > 0 {
			in.Trace = results.Traces[0].ID
			return
		}
	}
}

// causes returns the likeliest cause of the change's failures, and that of its slowness, as the service's page names them.
func (c *change) causes(failing, slow []values.Finding) (all []value) {
	add := func(findings []values.Finding) {
		if i := slices.IndexFunc(findings, standsOut); i >= 0 {
			all = append(all, value{findings[i].Key, findings[i].Value})
		}
	}
	_, fails := c.shift(failures)
	_, slows := c.shift(latency)
	if c.Cause != (value{}) { // it is of the failures, if there are any
		all = append(all, c.Cause)
	} else if fails {
		add(failing)
	}
	if slows && (fails || len(all) == 0) {
		add(slow)
	}
	if slows && len(all) == 0 { // requests also get slow by retrying calls that fail
		add(failing)
	}
	return slices.Compact(all)
}

// examples returns the searches for a real trace that shows the change, the most telling first.
func (c *change) examples(causes []value) []archive.Query {
	q := archive.Query{Filter: query.Filter{Service: c.Service, Regions: c.Regions, From: c.Start}, Operation: c.Operation, Limit: 1, Within: 2 * time.Second}
	if c.Served {
		q.Kind = query.Served
	}
	switch worst := c.measures()[0]; worst {
	case failures:
		q.Errors = true
	case latency:
		s, _ := c.shift(worst)
		q.MinDuration = time.Duration(s.After)
	}
	if len(causes) == 0 {
		return []archive.Query{q}
	}
	ofCause := q
	ofCause.Dimensions = map[string]string{causes[0].Key: causes[0].Value}
	return []archive.Query{ofCause, q}
}

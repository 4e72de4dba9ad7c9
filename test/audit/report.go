package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Report describes a record window by window, and lists the first violations of each rule.
func Report(r *Record, violations []Violation) string {
	var b strings.Builder
	answers := 0
	for _, p := range r.Polls {
		answers += 1 + len(p.Answers)
	}
	fmt.Fprintf(&b, "%d spans and profiles, %d attempts, %d answers of centers\n", len(r.Items), len(r.Attempts), answers)
	r.writeCoverage(&b)
	r.writeWindows(&b)
	for _, o := range r.outages() {
		if d := o.to.Sub(o.from); d > time.Second {
			fmt.Fprintf(&b, "%s took nothing from %s for %v\n", o.region, clock(o.from), d.Round(100*time.Millisecond))
		}
	}
	r.writeEnding(&b)
	byRule := map[Rule][]string{}
	for _, v := range violations {
		byRule[v.Rule] = append(byRule[v.Rule], v.Text)
	}
	for _, rule := range slices.Sorted(maps.Keys(byRule)) {
		texts := slices.Compact(byRule[rule])
		fmt.Fprintf(&b, "BROKEN %d times: %s\n", len(texts), rule)
		for i := 0; i < len(texts); i += 1 + len(texts)/6 {
			fmt.Fprintf(&b, "    %s\n", texts[i])
		}
	}
	if len(violations) == 0 {
		b.WriteString("Every promise held.\n")
	}
	return b.String()
}

// writeEnding gives the times to hold against that of the last fault.
func (r *Record) writeEnding(b *strings.Builder) {
	if !r.LastFault.IsZero() {
		var worst time.Duration
		for _, age := range r.ages(r.LastFault) {
			worst = max(worst, age)
		}
		fmt.Fprintf(b, "The last fault ended at %s. From then on no span waited over %v to show\n", clock(r.LastFault), worst.Round(time.Second))
	}
	for _, try := range slices.Backward(r.Attempts) {
		if try.Outcome == Refused {
			fmt.Fprintf(b, "The last refusal was at %s\n", clock(try.End))
			break
		}
	}
	for _, p := range r.Polls {
		if p.Final {
			fmt.Fprintf(b, "%s gave its final answers from %s\n", p.Center, clock(p.Asked))
		}
	}
}

// writeCoverage says how much was seen, since a rule holds trivially of answers that never came.
func (r *Record) writeCoverage(b *strings.Builder) {
	views, refusals := map[string]int{}, map[string]int{}
	var silence time.Duration
	for i, p := range r.Polls {
		for _, a := range p.Answers {
			views[a.View]++
		}
		if i > 0 && !p.Final {
			silence = max(silence, p.Asked.Sub(r.Polls[i-1].Asked))
		}
	}
	var found, whole int
	for _, c := range r.Recalls {
		if len(c.Digests) > 0 {
			if found++; len(c.Caveats) == 0 {
				whole++
			}
		}
	}
	fmt.Fprintf(b, "Answers by view: %v. At most %v passed between two lists\n", views, silence.Round(time.Second))
	fmt.Fprintf(b, "%d real traces asked for, %d found, %d called whole\n", len(r.Recalls), found, whole)
	for _, try := range r.Attempts {
		if try.Outcome == Refused {
			refusals[try.Detail]++
		}
	}
	for _, text := range slices.Sorted(maps.Keys(refusals)) {
		fmt.Fprintf(b, "%d refusals: %.150s\n", refusals[text], text)
	}
}

func (r *Record) writeWindows(b *strings.Builder) {
	if len(r.Polls) == 0 {
		return
	}
	waits, refused := map[cell][]time.Duration{}, map[cell]int{}
	for _, try := range r.Attempts {
		at := cell{region: try.Region, start: r.windowOf(try.First).UnixNano()}
		switch try.Outcome {
		case Acked:
			waits[at] = append(waits[at], try.End.Sub(try.First))
		case Refused:
			refused[at]++
		}
	}
	ages := r.ages(time.Time{})
	table := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "region\twindow\tstate\tspans\tack p99\tslowest\trefused\tworst age\tincomplete")
	for _, w := range r.Polls[len(r.Polls)-1].Windows {
		at := w.cell()
		if slices.Sort(waits[at]); w.State != "pending" || len(waits[at]) > 0 {
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%v\t%v\t%d\t%v\t%.200s\n", w.Region, clock(w.Start), w.State, w.Spans,
				rank(waits[at], 99).Round(time.Millisecond), rank(waits[at], 100).Round(time.Millisecond),
				refused[at], ages[at].Round(time.Second), strings.Join(w.Incomplete, "; "))
		}
	}
	table.Flush()
}

// ages returns each window's worst data age: from a span's acknowledgement, or its end if later, to the first answer
// with enough spans to include it. Time before since does not count. Polling adds up to a second or two.
func (r *Record) ages(since time.Time) map[cell]time.Duration {
	ready := map[cell][]time.Time{}
	for at, items := range r.index() {
		for _, item := range items {
			if !item.Acked.IsZero() {
				ready[at] = append(ready[at], slices.MaxFunc([]time.Time{item.Acked, item.End, since}, time.Time.Compare))
			}
		}
		slices.SortFunc(ready[at], time.Time.Compare)
	}
	var answers []Answer
	for _, p := range r.Polls {
		for _, a := range p.Answers {
			if a.View == operationsView && a.To.Sub(a.From) == r.Window {
				answers = append(answers, a)
			}
		}
	}
	slices.SortFunc(answers, func(x, y Answer) int { return x.Answered.Compare(y.Answered) })
	ages, shown := map[cell]time.Duration{}, map[cell]int{}
	for _, a := range answers {
		at, count := a.cell(a.From), 0
		for _, row := range a.Rows {
			count += int(row.Count)
		}
		if count > shown[at] && shown[at] < len(ready[at]) {
			window := cell{region: at.region, start: at.start}
			ages[window] = max(ages[window], a.Answered.Sub(ready[at][shown[at]]))
			shown[at] = count
		}
	}
	return ages
}

// describeRow tells a row that is absent from one that is 0.
func (a Answer) describeRow(operation string) string {
	if !slices.ContainsFunc(a.Rows, func(r Row) bool { return r.Operation == operation }) {
		return "no row"
	}
	row := a.row(operation)
	return fmt.Sprintf("%d with %d errors", row.Count, row.Errors)
}

// caveats lists all that an answer says it lacks or may lack.
func (a Answer) caveats() string {
	list := func(runs []Run) (texts []string) {
		for _, r := range runs {
			texts = append(texts, fmt.Sprintf("%s to %s: %s", clock(r.Start), clock(r.End), cmp.Or(r.Reason, r.State)))
		}
		return texts
	}
	return fmt.Sprintf("gaps %q, marks %q", list(a.Gaps), list(a.Incomplete))
}

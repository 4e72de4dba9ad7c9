package sim

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/edge/intake"
)

// recovery is how soon after the last fault all must be counted, and push-back must have ended.
const recovery = 180 * time.Second

// shortestOutage is the least that must be marked.
const shortestOutage = 3 * time.Second

// attempt is one offer of spans to one edge.
type attempt struct {
	to         *machine
	start, end time.Time
	acked      bool
}

// outage returns the time in which every edge had failed, and would fail again, of attempts that all failed.
func (o *oracle) outage(failed []attempt) (from, to time.Time) {
	first, last := map[*machine]time.Time{}, map[*machine]time.Time{}
	for _, a := range failed {
		if last[a.to] = a.start; first[a.to].IsZero() {
			first[a.to], from = a.end, a.end
		}
	}
	for i, m := range o.w.edges {
		if i == 0 || last[m].Before(to) {
			to = last[m]
		}
	}
	return from, to
}

// checkOutages wants a mark on each window that has a second of an outage.
func (o *oracle) checkOutages(windows []window) {
	o.w.t.Helper()
	o.mu.Lock()
	defer o.mu.Unlock()
	for rest := o.attempts; len(rest) > 0; {
		n := slices.IndexFunc(rest, func(a attempt) bool { return a.acked })
		if n < 0 {
			n = len(rest)
		}
		from, to := o.outage(rest[:n])
		rest = rest[min(n+1, len(rest)):]
		if to.Before(from.Add(shortestOutage)) {
			continue
		}
		for _, w := range windows {
			inside := w.Start.Before(to.Add(-time.Second)) && w.Start.Add(o.w.cfg.Window).After(from.Add(time.Second))
			if inside && w.State == "applied" && len(w.Incomplete) == 0 {
				o.w.t.Errorf("%+v: no edge took data from %s to %s", w, from.UTC(), to.UTC())
			}
		}
	}
}

// checkRecovered wants every edge to take data, and the idle region to go on delivering windows that need no outage's mark.
func (o *oracle) checkRecovered(windows []window) {
	t, cfg := o.w.t, o.w.cfg
	t.Helper()
	for _, m := range o.w.edges {
		if e, ticket := m.edge.Load(), new(intake.Ticket); e == nil {
			t.Errorf("%s does not run", m.cfg.Name)
		} else if err := cmp.Or(e.Admit(ticket), ticket.Refusal); err != nil {
			t.Errorf("%s still refuses: %v", m.cfg.Name, err)
		} else if why := e.Status().Stalled; why != "" {
			t.Errorf("%s is still stalled: %s", m.cfg.Name, why)
		}
	}
	var latest window
	for _, w := range windows {
		if w.State == "applied" {
			latest = w
		}
	}
	if time.Since(latest.Start) > 2*cfg.Window+cfg.Grace+10*time.Second || latest.marked("down") || latest.marked("pushed back") {
		t.Errorf("at %s the latest window is %+v", time.Now().UTC(), latest)
	}
}

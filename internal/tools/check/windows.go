package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"
)

// minOutage is how many seconds of a window must be shut out before it has to say so.
const minOutage = 3

// pollWindows lists the region's windows until done says so or the deadline passes.
func (c *checker) pollWindows(ctx context.Context, query url.Values, done func() bool) error {
	for {
		var answer struct{ Windows []window }
		if err := c.getJSON(ctx, "windows", query, &answer); err != nil {
			return err
		}
		c.listed = answer.Windows
		if done() || time.Now().After(c.deadline) {
			return nil
		}
		if err := pause(ctx); err != nil {
			return err
		}
	}
}

// windowLength returns the seconds in a window: if not given, the least step between two listed ones.
func (c *checker) windowLength(ctx context.Context) (int64, error) {
	length := int64(c.Window / time.Second)
	if length > 0 {
		return length, nil
	}
	err := c.pollWindows(ctx, url.Values{}, func() bool {
		for i := 1; i < len(c.listed); i++ {
			if step := c.listed[i].Start.Unix() - c.listed[i-1].Start.Unix(); step > 0 && (length == 0 || step < length) {
				length = step
			}
		}
		return length > 0
	})
	if err == nil && length == 0 {
		err = errors.New("the center lists fewer than two of its windows: is that the region's name?")
	}
	return length, err
}

// await waits until every window that may hold something sent has left the pending state.
func (c *checker) await(ctx context.Context) error {
	starts, length := c.want.starts(), c.want.length
	last := starts[len(starts)-1]
	c.Progress("waiting for " + c.place(last))
	return c.pollWindows(ctx, between(starts[0]-length, last+2*length), func() bool {
		w := c.find(last)
		return w != nil && w.State != pending
	})
}

func (c *checker) find(start int64) *window {
	for i := range c.listed {
		if c.listed[i].Start.Unix() == start {
			return &c.listed[i]
		}
	}
	return nil
}

// sumsOnly reports whether a window that is shown has lost its models. One before the region's first goes with that.
func (c *checker) sumsOnly(start int64) bool { return cmp.Or(c.find(start), &c.listed[0]).SumsOnly }

// checkOrder holds the list of windows against itself.
func (c *checker) checkOrder() {
	var latest *window // that was applied
	waiting := false
	for i := range c.listed {
		w := &c.listed[i]
		start, place := w.Start.Unix(), c.place(w.Start.Unix())
		c.judge(Order, w.Region == c.region && w.Start.Equal(time.Unix(c.want.startOf(start), 0)), "%s: listed for region %q, or not aligned to the epoch", place, w.Region)
		c.judge(Order, slices.Contains([]string{applied, pending, lost, expired}, w.State), "%s: unknown state %q", place, w.State)
		if i > 0 {
			before := c.listed[i-1].Start.Unix()
			c.judge(Order, start == before+c.want.length, "%s: listed right after %s, so a window is skipped, repeated or out of order", place, c.place(before))
		}
		waiting = waiting || w.State == pending
		if w.State != applied {
			continue
		}
		c.judge(Order, !waiting, "%s: applied while an earlier window is pending", place)
		c.judge(Order, w.AppliedAt.Unix() >= start+c.want.length-clockSlack, "%s: applied at %v, before it ended", place, w.AppliedAt)
		c.judge(Order, latest == nil || !w.AppliedAt.Before(latest.AppliedAt), "%s: applied at %v, before the window that precedes it", place, w.AppliedAt)
		latest = w
	}
}

// checkState reports whether a window's contents can be compared with the records.
func (c *checker) checkState(start int64) bool {
	w, place := c.find(start), c.place(start)
	switch {
	case w == nil && len(c.listed) > 0 && start < c.listed[0].Start.Unix():
		// Late spans can belong to windows before the region's first.
		return c.listed[0].State != expired
	case w == nil:
		return c.judge(Order, false, "%s: not listed, after a wait of %v", place, c.Wait)
	case w.State == expired:
		c.note("%s has expired, and was not checked", place)
		return false
	case !c.judge(Order, w.State == applied, "%s: %s, after a wait of up to %v", place, w.State, c.Wait):
		return false
	}
	if w.SumsOnly {
		c.note("%s has only its sums left, so its profiles and regenerated traces were not checked", place)
	}
	if len(w.Incomplete) > 0 {
		c.note("%s is marked incomplete: %s", place, strings.Join(w.Incomplete, "; "))
	}
	if w.Coarsened && c.judge(Percentiles, len(w.Flagged) > 0, "%s is coarsened, but does not say for which services", place) {
		c.Coarsened++
		what := fmt.Sprintf("%s is coarsened for %d services, such as %s", place, len(w.Flagged), w.Flagged[0].Service)
		if c.judge(Percentiles, !c.DenyCoarsened, "%s", what) {
			c.note("%s", what)
		}
	}
	c.checkOutage(w)
	return true
}

// checkOutage requires a window to be marked if the senders saw the whole region refuse or fail during it.
func (c *checker) checkOutage(w *window) {
	seconds, acked := 0, c.want.acknowledgedIn
	for s := w.Start.Unix(); s < w.Start.Unix()+c.want.length; s++ {
		if c.want.shutOuts[s] && !acked[s-1] && !acked[s] && !acked[s+1] {
			seconds++
		}
	}
	if seconds >= minOutage {
		c.judge(Refusals, len(w.Incomplete) > 0, "%s: no node took anything for %d s, but it is not marked incomplete", c.place(w.Start.Unix()), seconds)
	}
}

func (c *checker) checkRequests() {
	c.Spans += c.want.acknowledged
	c.Unacknowledged += c.want.uncertain
	c.judge(Refusals, c.want.rejected == 0, "%s: %d of %d requests got a final error, so their senders dropped them", c.region, c.want.rejected, c.want.requests)
	c.judge(Counts, c.want.taken > 0, "%s: none of the %d requests was acknowledged", c.region, c.want.requests)
}

// checkAge measures from a span's acknowledgement, or its end if later, to the applying of the model that holds it.
func (c *checker) checkAge() {
	for _, start := range slices.Sorted(maps.Keys(c.want.due)) {
		w := c.find(start)
		if w == nil && len(c.listed) > 0 && start < c.listed[0].Start.Unix() {
			w = &c.listed[0]
		}
		if w != nil && w.State == applied {
			age := w.AppliedAt.Sub(c.want.due[start])
			c.WorstAge = max(c.WorstAge, age)
			c.judge(Age, age <= c.MaxAge, "%s: its oldest span showed after %v; the limit is %v", c.place(start), age.Round(time.Second), c.MaxAge)
		}
	}
}

// These losses touch no count or percentile, and invent no call. So they excuse a service from no such check.
const (
	lostShared = "values shared within a trace"
	lostTraces = "whole traces"
)

// coarsened returns the services that a window flags, with the error that it declares for each.
func (c *checker) coarsened(start int64) map[string]float64 {
	services := map[string]float64{}
	if w := c.find(start); w != nil && w.Coarsened {
		for _, f := range w.Flagged {
			if len(f.GaveUp) == 0 || slices.ContainsFunc(f.GaveUp, func(what string) bool { return what != lostShared && what != lostTraces }) {
				services[f.Service] = max(services[f.Service], f.Error)
			}
		}
	}
	return services
}

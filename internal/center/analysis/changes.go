package analysis

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"time"
	"unique"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query"
)

// maxChanges is how many are listed. Working one out as its service's page does takes reads of its own. So after
// the first maxSettled, the overview does that only for those whose start or cause it could otherwise have wrong.
const maxChanges, maxSettled = 100, 24

// change is a time in which a service, or one of its operations, was not as usual.
type change struct {
	Service   string    `json:"service"`
	Operation string    `json:"operation,omitempty"` // if it shows only there
	Served    bool      `json:"served"`              // it is about requests served, as there are some
	Start     time.Time `json:"start"`
	Cause     cause     `json:"cause,omitzero"` // the value that explains it, if one does; a shift in errors is then of that value's spans
	// New means that its subject has failed since its first requests, so that Base has no spans of it.
	New bool `json:"new,omitempty"`
	// Roughly means that windows before Start were not read, or not delivered. It began after Base.
	Roughly bool      `json:"roughly,omitempty"`
	End     time.Time `json:"end,omitzero"` // if it is over
	// Base is a usual time before it. Trouble seldom begins on the dot, so it ends a window early.
	Base    interval `json:"base"`
	Regions []string `json:"regions"` // in which it shows; none if it takes all together
	// Unknown is the regions that may have it now, or had it, for all that they delivered.
	Unknown []string `json:"unknown"`
	Region  string   `json:"region,omitempty"` // in which it is worst; else it takes several together
	Shifts  []shift  `json:"shifts"`
	// Regional is the measures of Shifts whose figures are of Region alone. The others are those of the page's tables.
	Regional []string `json:"regional"`
	// Without is the regions that the other figures leave out, as in pairing.
	Without []string `json:"without,omitempty"`
	// Latest means that its traffic is that of its last windows, which is far from its mean.
	Latest bool `json:"latest,omitempty"`
	// Follows is the service whose change probably caused this one. Only the overview says.
	Follows string `json:"follows,omitempty"`

	harm      float64 // about the share of requests that it hurts
	rate      float64 // the requests a second that harm is a share of
	window    time.Duration
	seen      time.Time // the end of its last window
	open      bool      // it lasted until its region fell silent, if it did, so it may last still
	roughEnd  bool      // windows just before End were not read
	tentative bool      // see tentativeT
	clear     bool      // it is about no one value, or see clearT
	deployed  bool      // a new version ran when it began, which may be its cause
	byTiming  bool      // its cause is a version that only blameDeploy named
	present   []string  // the regions that have its subject
	apart     []string  // the other regions that have such trouble at that time, but from or to another
	focus     interval  // see comparison
	narrowed  []string
}

// compareChanges puts those that last first, and then the worst.
func compareChanges(a, b *change) int {
	if a.End.IsZero() != b.End.IsZero() {
		return a.End.Compare(b.End)
	}
	return cmp.Or(cmp.Compare(b.harm, a.harm), cmp.Compare(a.Service, b.Service), cmp.Compare(a.Operation, b.Operation), a.Start.Compare(b.Start))
}

// verdict is a service's changes that touch a range or, for the overview, each service's foremost incident.
type verdict struct {
	Changes []*change `json:"changes"`
	Judged  bool      `json:"judged"`  // there were windows enough to find any
	Unknown []string  `json:"unknown"` // the regions that delivered too little of the range
}

func (s *Server) sharedVerdict(ctx context.Context, q selection) (*verdict, error) {
	version, err := s.historyVersion(ctx, q)
	if err != nil {
		return nil, err
	}
	regions, err := s.allRegions(ctx)
	if err != nil {
		return nil, err
	}
	for _, r := range regions { // which depends on those that are not selected too
		version += strconv.FormatBool(overtaken(r, regions, q.To) || cutOff(r, s.engine.Now(), q.To))
	}
	return shared(ctx, s.engine, s.turnsFor(q.Filter), "verdict "+version, func() (*verdict, error) { return s.verdict(ctx, q) })
}

// verdict judges the overview and a service's pages alike, so they agree.
func (s *Server) verdict(ctx context.Context, q selection) (*verdict, error) {
	all, err := s.reached(ctx, q.Filter)
	if err != nil {
		return nil, err
	}
	found, windows, err := s.judge(ctx, all, q, q.To)
	if err == nil {
		found, err = s.finish(ctx, all, q, found)
	}
	if err == nil && q.Service != "" && q.operation == "" && (len(found) == 0 || !found[0].End.IsZero()) {
		var within []*change
		if within, err = s.judgeOperations(ctx, all, q); err == nil {
			within, err = s.finish(ctx, all, q, within)
		}
		found = append(found, slices.DeleteFunc(within, func(c *change) bool { return len(found) > 0 && !c.End.IsZero() })...)
		slices.SortFunc(found, compareChanges)
	}
	if err == nil && q.Service == "" {
		err = s.rankCulpritsFirst(ctx, found)
		found = distinct(found, (*change).standsFor)
		listed := first(repeatsLast(found), maxChanges)
		found = slices.DeleteFunc(found, func(c *change) bool { return !slices.Contains(listed, c) })
	}
	// The history before a range says nothing of a region that delivered none of the range itself.
	v, asked := &verdict{Changes: first(found, maxChanges), Unknown: []string{}}, rangeOf(q.Filter)
	late, absent := behind(all, q.To), unrated(all, asked)
	for _, d := range all {
		if slices.Contains(late, d.Name) || slices.Contains(absent, d.Name) {
			v.Unknown = append(v.Unknown, d.Name)
		}
		v.Judged = v.Judged || !slices.Contains(absent, d.Name) && len(d.sampled(asked)) > leastBefore
	}
	v.Judged = v.Judged && (q.Service == "" || windows > leastBefore) // its name may be misspelt, or it may have just started
	return v, err
}

// finish keeps the changes that touch q's range, and gives each its start, the ranges to compare, and their figures.
func (s *Server) finish(ctx context.Context, all []delivery, q selection, found []*change) ([]*change, error) {
	found = slices.DeleteFunc(found, func(c *change) bool { return !c.seen.After(q.From) && !c.open })
	for _, c := range found {
		if !c.End.Before(q.To) { // as far as this range goes, it lasts
			c.End = time.Time{}
		}
	}
	slices.SortFunc(found, compareChanges)
	if q.Service == "" { // only one of a service's incidents is listed: its foremost, unless that is due to another service
		var err error
		if found, err = s.keepCulprits(ctx, repeatsLast(found)); err != nil {
			return nil, err
		}
		found = distinct(found, func(a, b *change) bool {
			return a.standsFor(b) && a.clear && a.Start.Before(q.To) && (b.Cause == cause{} || !b.End.IsZero())
		})
	}
	found = first(found, maxChanges)
	var rough []*change
	if q.Service == "" && len(found) > maxSettled {
		rest := slices.DeleteFunc(slices.Clone(found[maxSettled:]), func(c *change) bool { return c.tentative || !c.Start.Before(q.To) })
		found = found[:maxSettled]
		for _, c := range rest {
			// Its service's page may date it quite otherwise, find that it was chance, or name a version.
			if c.Roughly || c.roughEnd || !c.clear || c.deployed {
				found = append(found, c)
			} else {
				rough = append(rough, c)
			}
		}
	}
	for _, c := range rough {
		c.Unknown = c.unknown(all, q.To)
	}
	settled, err := inFew(ctx, found, func(ctx context.Context, c *change) ([]*change, error) {
		each, err := s.settleEach(ctx, q, c)
		for i := 0; i < len(each) && err == nil; i++ {
			err = s.blameDeploy(ctx, q, each[i])
		}
		return each, err
	})
	if err != nil {
		return nil, err
	}
	found = joined(slices.DeleteFunc(slices.Concat(settled...), func(c *change) bool { return !c.Start.Before(q.To) || !c.seen.After(q.From) && !c.open }))
	found, err = inFew(ctx, found, func(ctx context.Context, c *change) (_ *change, err error) {
		if err = s.frame(ctx, q, all, c); err == nil {
			err = s.restate(ctx, q, c)
		}
		c.Unknown = c.unknown(all, q.To)
		return c, err
	})
	if err != nil {
		return nil, err
	}
	return append(found, rough...), nil
}

// joined makes one change of those that chance had split, and that the windows around their starts date alike.
func joined(all []*change) []*change {
	return distinct(all, func(a, b *change) bool {
		same := a.Service == b.Service && a.Operation == b.Operation && a.Start.Equal(b.Start) && a.Cause == b.Cause &&
			(a.isLike(b) || len(b.Shifts) == 1 && b.isLike(a) && a.covers(b)) && (a.End.Equal(b.End) || a.covers(b))
		if same && len(a.Regions) > 0 {
			a.Regions = union(a.Regions, b.Regions)
		}
		return same
	})
}

// repeatsLast puts each service's first change before any service's second, so that a list which is cut has as many services as it can.
func repeatsLast(all []*change) []*change {
	nth, counts := map[*change]int{}, map[string]int{}
	for _, c := range all {
		counts[c.Service]++
		nth[c] = counts[c.Service]
	}
	return slices.SortedStableFunc(slices.Values(all), func(a, b *change) int { return nth[a] - nth[b] })
}

// covers reports whether a change names every region that another does.
func (c *change) covers(o *change) bool { return len(except(o.Regions, c.Regions)) == 0 }

// standsFor reports whether the overview, which lists this change, can do without a lesser one.
// It cannot if that has another region in trouble at the same time, or the start of the same trouble.
func (c *change) standsFor(o *change) bool {
	meanwhile := c.End.IsZero() == o.End.IsZero() && (c.End.IsZero() || c.overlaps(o))
	adds := meanwhile && (!c.covers(o) || c.mayBe(o) && o.Start.Before(c.Start))
	return c.Service == o.Service && !adds
}

// distinct drops each change that repeats an earlier one. It stops at twice as many as can be listed.
func distinct(all []*change, repeats func(earlier, later *change) bool) (kept []*change) {
	for _, c := range all {
		if len(kept) < 2*maxChanges && !slices.ContainsFunc(kept, func(earlier *change) bool { return repeats(earlier, c) }) {
			kept = append(kept, c)
		}
	}
	return kept
}

// judge returns the changes in the history of q's range, the foremost first. What is over only at until or later is grouped as if it lasted.
// It also returns in how many windows it found any of q's spans, in the region that has most.
func (s *Server) judge(ctx context.Context, all []delivery, q selection, until time.Time) (found []*change, windows int, _ error) {
	histories, err := inEach(ctx, all, func(ctx context.Context, d delivery) (*history, error) { return s.history(ctx, d, q) })
	if err != nil {
		return nil, 0, err
	}
	for _, h := range histories {
		windows = max(windows, len(slices.DeleteFunc(slices.Clone(h.windows), func(window *entries) bool { return len(window.subjects) == 0 })))
	}
	subjects, err := s.requests(ctx, histories, q.Filter)
	if err != nil {
		return nil, 0, err
	}
	ofValues, err := s.blameValues(ctx, q, subjects)
	if err != nil {
		return nil, 0, err
	}
	bySubject, err := forSubjects(ctx, s.engine, subjects, func(who subject, tracks []*track) []*change { return changesOf(who, tracks, ofValues[who], until) })
	found = slices.Concat(slices.Collect(maps.Values(bySubject))...)
	// What a service's other spans do when it stops serving is a part of that change.
	ofRequests := map[string][]*change{}
	for _, c := range found {
		if c.Served && (c.open || c.seen.After(q.From)) {
			ofRequests[c.Service] = append(ofRequests[c.Service], c)
		}
	}
	found = slices.DeleteFunc(found, func(c *change) bool {
		return !c.Served && slices.ContainsFunc(ofRequests[c.Service], func(o *change) bool { return c.Start.Sub(o.Start).Abs() <= leastBefore*c.window })
	})
	slices.SortFunc(found, compareChanges)
	return found, windows, err
}

// forSubjects returns what fn gives for each subject. It works in short turns, side by side, so fn must read nothing.
func forSubjects[In, Out any](ctx context.Context, e *query.Engine, subjects map[subject]In, fn func(subject, In) Out) (map[subject]Out, error) {
	const perTask = 128
	order, results := slices.Collect(maps.Keys(subjects)), make([]Out, len(subjects))
	err := e.WorkOnEach(ctx, (len(order)+perTask-1)/perTask, func(task int) error {
		for i := task * perTask; i < min((task+1)*perTask, len(order)); i++ {
			results[i] = fn(order[i], subjects[order[i]])
		}
		return nil
	})
	all := make(map[subject]Out, len(order))
	for i, who := range order {
		all[who] = results[i]
	}
	return all, err
}

// requests returns each subject's tracks, with their findings. As on its pages, a service's other spans matter if it serves none in q's range.
func (s *Server) requests(ctx context.Context, histories []*history, q query.Filter) (map[subject][]*track, error) {
	serving, serves := map[unique.Handle[subject]]bool{}, map[string]bool{}
	for _, h := range histories {
		for i, window := range h.windows {
			for j := 0; j < len(window.subjects) && h.starts[i].Add(h.Window).After(q.From) && h.starts[i].Before(q.To); j++ {
				if who := window.subjects[j]; who.Value().served && !serving[who] {
					serving[who], serves[who.Value().service] = true, true
				}
			}
		}
	}
	regions, err := inFew(ctx, histories, func(ctx context.Context, h *history) (tracks map[subject]*track, _ error) {
		if err := s.engine.Work(ctx, func() error { tracks = h.tracks(serves); return nil }); err != nil {
			return nil, err
		}
		found, err := s.findings(ctx, h, tracks)
		if err != nil {
			return nil, err
		}
		for who, t := range tracks {
			known, ok := found[who]
			if !ok { // it served requests in the range that those were found for
				known = t.findings()
			}
			for _, f := range known {
				f.track = t
				t.found = append(t.found, f)
			}
		}
		return tracks, nil
	})
	all := map[subject][]*track{}
	for _, tracks := range regions {
		for who, t := range tracks {
			all[who] = append(all[who], t)
		}
	}
	return all, err
}

// findings returns those of a history's tracks, without the tracks. The fleet's are kept, as a delivery changes only one region's.
func (s *Server) findings(ctx context.Context, h *history, tracks map[subject]*track) (map[subject][]finding, error) {
	find := func() (found map[subject][]finding, bytes int64, err error) {
		found, err = forSubjects(ctx, s.engine, tracks, func(_ subject, t *track) []finding {
			own := t.findings()
			for i := range own {
				own[i].track = nil
			}
			return own
		})
		for who, own := range found {
			bytes += 2*who.bytes() + sizeOf(own)
		}
		return found, bytes, err
	}
	if h.version == "" {
		found, _, err := find()
		return found, err
	}
	return query.Remember(ctx, s.engine, "findings "+h.version, find)
}

// unknown returns the service's regions that have not delivered enough to say.
func (c *change) unknown(all []delivery, to time.Time) []string {
	if !c.End.IsZero() {
		to = clock.Earlier(to, c.End.Add(c.window))
	}
	names := slices.Concat(c.Without, behind(all, to), unrated(all, interval{c.Start, to}))
	return list(slices.DeleteFunc(slices.Clone(c.present), func(region string) bool { return !slices.Contains(names, region) }))
}

// behind names the regions that have none of the last two windows whole, of those before a time that any region has or should have.
func behind(all []delivery, to time.Time) []string {
	var end time.Time
	var window time.Duration
	for _, d := range all {
		end, window = clock.Later(end, clock.Earlier(d.filled, to)), max(window, d.Window)
	}
	names := unrated(all, interval{end.Add(-2 * window), end})
	for _, d := range all {
		if overtaken(d.Region, d.peers, to) || cutOff(d.Region, d.now, to) {
			names = append(names, d.Name)
		}
	}
	return names
}

// overtaken reports whether any region, selected or not, has two more windows before a time than this one.
func overtaken(r query.Region, all []query.Region, to time.Time) bool {
	return r.Epoch > 0 && slices.ContainsFunc(all, func(o query.Region) bool {
		return clock.Earlier(o.Next, to).Sub(r.Next) >= 2*max(r.Window, o.Window)
	})
}

const (
	// patience is how long a region may go without a heartbeat before its link counts as silent.
	patience = 20 * time.Second
	// deliveryTime is how long a window may take to arrive once it has ended: the grace, the seal and the link.
	deliveryTime = 75 * time.Second
)

// cutOff reports whether a region lacks windows before a time that are not about to come. It goes by the
// center's clock, since regions that are all cut off at once are not behind one another.
func cutOff(r query.Region, now, to time.Time) bool {
	silent := r.Heartbeat != nil && now.Sub(r.Heartbeat.At) > patience
	overdue := now.Sub(r.Next) > r.Window+deliveryTime && to.Sub(r.Next) >= 2*r.Window
	return r.Epoch > 0 && to.After(r.Next) && (silent || overdue)
}

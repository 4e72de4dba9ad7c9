package alerts

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/ledger"
)

// These count windows.
const (
	// persistence is for how many more a change must stay listed to fire, if nothing confirms it sooner. See confirm.go.
	persistence = 10
	// afterEnd is for how many an incident goes on firing once its change has an end, and afterLoss
	// once the change is merely no longer listed. One that sits at a threshold would otherwise page again and again.
	afterEnd, afterLoss = 3, 10
	// nearby is how far apart two starts may be, and still be of one trouble. Trouble of the same
	// kind in another region may start up to spreading later, as when a bad version is rolled out.
	nearby, spreading = 5, 30
)

const (
	// maxIncidents is twice as many changes as a verdict lists.
	maxIncidents = 200
	// maxVictims is how many other services all incidents together stand for. Their list must fit one transaction.
	maxVictims = 1000
	// forgotten is how long an incident fires while its regions do not say whether it is over.
	forgotten = 24 * time.Hour
)

type state string

const (
	pending  state = "pending"
	firing   state = "firing"
	resolved state = "resolved" // until every Alertmanager has been told
)

// incident is one trouble of one service, through all the verdicts that list it.
type incident struct {
	State  state
	Change change // as it was last listed
	// Measures and Regions are all that it has had. Without Regions it takes all together.
	Measures []measure
	Regions  []string
	// First and Last are how far its regions had delivered when it was first and last listed, and Listed is the time of the latter.
	First, Last, Listed time.Time
	Resolved            time.Time `json:",omitzero"`

	// Labels and Start are fixed when it fires.
	Labels map[string]string `json:",omitempty"`
	Start  time.Time         `json:",omitzero"`

	// Victims has the services whose changes are probably due to this one.
	Victims map[string]victim `json:",omitempty"`
	explanation
}

// victim is a change that is probably due to another.
type victim struct {
	Start    time.Time
	Measures []measure
	Blamed   time.Time // the culprit's Last when the overview last said so
}

// list is what the sender remembers.
type list struct {
	Incidents []*incident
	Dropped   string // the keys that the regions dropped when the incidents were explained
}

// obey forgets every attribute value once the regions drop other keys, and reports whether it has.
// The next verdict finds those that may still be shown.
func (l *list) obey(regions []*ledger.Region) bool {
	var dropped string
	for _, r := range regions {
		if keys := r.Dropped().Keys(); len(keys) > 0 {
			dropped += fmt.Sprintf("%q%q", r.Name, keys)
		}
	}
	if dropped == l.Dropped {
		return false
	}
	l.Dropped = dropped
	for _, in := range l.Incidents {
		if in.explanation = (explanation{}); in.Change.Cause.Key != "" {
			in.Change.Cause.Value = "(withheld)" // its figures are still of one value's spans
		}
	}
	return true
}

// is reports whether a change is this incident's trouble.
func (in *incident) is(c *change, window time.Duration) bool {
	measures := c.measures()
	if in.State == resolved || c.Service != in.Change.Service || len(measures) == 0 {
		return false
	}
	if in.State == firing && measures[0].critical() && !measure(in.Labels[labelMeasure]).critical() {
		return false // a warning must not hide it
	}
	alike := slices.ContainsFunc(measures, func(m measure) bool { return slices.Contains(in.Measures, m) })
	samePlace := len(in.Regions) == 0 || len(c.Regions) == 0 || slices.ContainsFunc(c.Regions, func(r string) bool { return slices.Contains(in.Regions, r) })
	apart := c.Start.Sub(in.Change.Start).Abs()
	return alike && (samePlace || apart <= spreading*window) || apart <= nearby*window
}

// listed notes that a verdict has the incident's change, and that it lasts.
func (in *incident) listed(c *change, p progress, now time.Time) {
	in.Change, in.Measures, in.Regions = *c, union(in.Measures, c.measures()), union(in.Regions, c.Regions)
	in.Last, in.Listed = p.in(in.Regions), now
}

func union[T cmp.Ordered](a, b []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// judge brings the list up to date with what the regions have delivered.
func (t *term) judge(ctx context.Context, p progress) error {
	overview, err := t.changes(ctx, p, "")
	if err != nil {
		return err
	}
	now := t.Engine.Now()
	listed := t.list.take(overview, p, now)
	t.confirmAll(ctx, listed, p.window)
	var failure error
	for _, in := range t.list.Incidents {
		if in.State != firing || listed[in] {
			continue
		}
		// The overview has only each service's foremost change, and only so many.
		if own, err := t.changes(ctx, p, in.Change.Service); err != nil {
			failure = err
		} else {
			in.review(own, p, now)
		}
	}
	t.explainAll(ctx, p)
	return failure
}

// take matches the lasting changes of the overview with incidents, opens new ones, and fires those that are due.
// It returns the incidents that the overview lists.
func (l *list) take(v *verdict, p progress, now time.Time) (listed map[*incident]bool) {
	listed = map[*incident]bool{}
	lasting := slices.DeleteFunc(slices.Clone(v.Changes), func(c *change) bool { return !c.End.IsZero() || len(c.measures()) == 0 })
	slices.SortStableFunc(lasting, func(a, b *change) int { return cmp.Compare(min(len(a.Follows), 1), min(len(b.Follows), 1)) }) // culprits first
	for _, c := range lasting {
		in := l.find(func(in *incident) bool { return in.State == firing && in.is(c, p.window) })
		if in == nil && l.blame(c, listed, p.window) {
			continue
		}
		if in = cmp.Or(in, l.find(func(in *incident) bool { return in.is(c, p.window) })); in == nil {
			if !l.makeRoom() {
				continue
			}
			in = &incident{State: pending, First: p.in(c.Regions)}
			l.Incidents = append(l.Incidents, in)
		}
		if listed[in] { // the foremost change describes it
			in.Regions = union(in.Regions, c.Regions)
			continue
		}
		in.listed(c, p, now)
		if listed[in] = true; in.State == pending && (c.stark() || in.Last.Sub(in.First) >= persistence*p.window) {
			l.fire(in)
		}
	}
	l.Incidents = slices.DeleteFunc(l.Incidents, func(in *incident) bool {
		// While only some regions have delivered a window, a change may be missing for a moment.
		return in.State == pending && !listed[in] && (p.in(nil).Sub(in.Last) > p.window || now.Sub(in.Listed) > nearby*p.window)
	})
	return listed
}

func (l *list) find(test func(*incident) bool) *incident {
	if i := slices.IndexFunc(l.Incidents, test); i >= 0 {
		return l.Incidents[i]
	}
	return nil
}

// makeRoom reports whether there is room for another incident. One that is resolved gives way, and then lapses at the Alertmanagers.
func (l *list) makeRoom() bool {
	if i := slices.IndexFunc(l.Incidents, func(in *incident) bool { return in.State == resolved }); i >= 0 && len(l.Incidents) >= maxIncidents {
		l.Incidents = slices.Delete(l.Incidents, i, i+1)
	}
	return len(l.Incidents) < maxIncidents
}

// blame reports whether a change is probably due to another incident, and lists it there.
// A stark change waits for no culprit to be confirmed: it fires that.
func (l *list) blame(c *change, listed map[*incident]bool, window time.Duration) bool {
	victims := 0
	for _, in := range l.Incidents {
		victims += len(in.Victims)
	}
	culprit := l.find(func(in *incident) bool {
		_, known := in.Victims[c.Service]
		_, through := in.Victims[c.Follows]
		return listed[in] && (in.Change.Service == c.Follows || through) && (known || victims < maxVictims) &&
			(in.critical() || !c.measures()[0].critical())
	})
	if culprit == nil {
		return l.find(func(in *incident) bool { return in.stillExplains(c, window) }) != nil
	}
	if culprit.Victims == nil {
		culprit.Victims = map[string]victim{}
	}
	if culprit.Victims[c.Service] = (victim{c.Start, c.measures(), culprit.Last}); culprit.State == pending && c.stark() {
		l.fire(culprit)
	}
	return true
}

// stillExplains reports whether a change counts as a victim, although the overview no longer says so. That wavers,
// and a culprit may recover a window before its callers do. But a victim may turn out to have trouble of its own.
func (in *incident) stillExplains(c *change, window time.Duration) bool {
	v, known := in.Victims[c.Service]
	return known && in.State == firing && c.Start.Sub(v.Start).Abs() <= nearby*window && in.Last.Sub(v.Blamed) <= nearby*window &&
		len(union(v.Measures, c.measures())) == len(v.Measures)
}

func (in *incident) critical() bool {
	return cmp.Or(measure(in.Labels[labelMeasure]), in.Change.measures()[0]).critical()
}

// fire fixes an incident's labels. One that had the same, and is resolved, need no longer be posted.
func (l *list) fire(in *incident) {
	labels := map[string]string{
		labelService: in.Change.Service, labelMeasure: string(in.Change.measures()[0]), labelRegion: cmp.Or(strings.Join(in.Regions, ","), allRegions),
	}
	l.Incidents = slices.DeleteFunc(l.Incidents, func(other *incident) bool { return maps.Equal(other.Labels, labels) })
	for _, other := range l.Incidents {
		delete(other.Victims, in.Change.Service)
	}
	in.State, in.Labels, in.Start = firing, labels, in.Change.Start
}

// review holds a firing incident against its service's own verdict, and resolves it once it has been over for a while.
func (in *incident) review(v *verdict, p progress, now time.Time) {
	wait := afterLoss * p.window
	for _, c := range v.Changes {
		switch {
		case !in.is(c, p.window):
		case c.End.IsZero():
			c.Follows = in.Change.Follows // only the overview says
			in.listed(c, p, now)
			return
		case c.End.After(in.Start):
			wait = afterEnd * p.window
		}
	}
	// A region that has not delivered says nothing. The trouble may well go on there.
	over := p.in(in.Regions).Sub(in.Last) >= wait
	for _, region := range v.Unknown {
		// Trouble that showed only in the sum is of every region that delivered then.
		over = over && !slices.Contains(in.Regions, region) && (len(in.Regions) > 0 || !p.next[region].After(in.Start))
	}
	if over && v.Judged || now.Sub(in.Listed) > forgotten {
		in.State, in.Resolved = resolved, now
	}
}

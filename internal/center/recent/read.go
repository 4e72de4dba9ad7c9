package recent

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tracefold/internal/link/live"
	"tracefold/internal/span"
)

// News is how late a request may be and still count by delivery. Later ones are a backlog, of which the exact counts tell as soon.
const News = 2 * time.Minute

// View is one region's reports at some moment. It holds no lock, so a slow query delays no report.
type View struct {
	// Due is the latest tick whose report has come, or should have. It is 0 if the region has not reported.
	Due int64

	region  *region
	reports []report
	now     int64 // the region's time
	dropped int64 // as in region
}

// View returns a region's counts.
func (s *Store) View(name string) View {
	r := s.region(name)
	if r == nil {
		return View{region: new(region)}
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	v := View{region: r, reports: slices.Clone(r.reports), now: r.now(), dropped: r.dropped}
	if n := len(v.reports); n > 0 {
		v.Due = max(v.reports[n-1].Tick, live.TickOf(v.now-int64(overdueAfter))-1)
	}
	return v
}

// First returns the first tick that has a report, or 0.
func (v View) First() int64 {
	if len(v.reports) == 0 {
		return 0
	}
	return v.reports[0].Tick
}

// Heading returns that of a tick's report, or nil if there is none.
func (v View) Heading(tick int64) *live.Heading {
	if i, has := find(v.reports, tick); has {
		return &v.reports[i].Heading
	}
	return nil
}

// Query chooses counts, and says how to add them up.
type Query struct {
	// From and To are the first tick and the last.
	From, To int64
	// ByDelivery counts a request in the tick in which it was acknowledged, unless that was later than News. Otherwise it counts where it ended.
	ByDelivery bool
	// Earlier has the first point hold all that came before From too, even from reports that are no longer kept. It also ignores News.
	Earlier bool
	// Together has one point hold the whole range.
	Together bool
	// Without lists ticks whose requests are left out.
	Without []int64
	// Idle adds the series that have no requests in the range, but lately had some.
	Idle bool

	Service             func(string) bool // nil takes all
	Status              [live.Statuses]bool
	ByService, ByStatus bool
	Durations           bool

	// Take is told of the memory that the answer needs, and may end the query.
	Take func(bytes int64) error
}

// Key names a series. What the query adds up is left zero.
type Key struct {
	Service string
	Status  span.Status
}

// Point is a series in one tick.
type Point struct {
	Count uint64
	live.Durations
}

// reading is a query under way.
type reading struct {
	Query
	series   map[Key][]Point
	services map[string]*readService
	head     readService // before the first
	bytes    int         // not yet taken

	numbering *numbering     // of the last brief
	numbered  []*readService // by its numbers
}

type readService struct {
	name   string
	wanted bool
	next   *readService // in the last report that had this one, which mostly spares a look-up
	points [live.Statuses][]Point
}

// Series returns a point for each tick of the range, for each series.
func (v View) Series(ctx context.Context, q Query) (map[Key][]Point, error) {
	r := &reading{Query: q}
	dropped, err := r.begin(v.region)
	if err != nil {
		return nil, err
	}
	for _, report := range v.reports {
		from := q.From
		if q.Earlier {
			from = 0
		}
		if q.Earlier && report.Tick <= dropped || q.ByDelivery && (report.Tick < from || report.Tick > q.To) || !q.ByDelivery && !report.MayHave(from, q.To) {
			continue
		}
		if err := cmp.Or(r.add(report), context.Cause(ctx)); err != nil {
			return nil, err
		}
	}
	return r.series, nil
}

// begin adds what is in no report: the idle series, and the totals of the reports up to the tick that it returns.
func (r *reading) begin(region *region) (dropped int64, _ error) {
	region.mu.RLock()
	r.series, r.services = map[Key][]Point{}, make(map[string]*readService, len(region.known))
	if r.ByService && r.Service == nil {
		r.series = make(map[Key][]Point, len(region.known))
	}
	if dropped = region.dropped; r.Earlier {
		r.addGone(&region.gone)
	}
	var idle []Key
	for name, last := range region.known {
		for status := 0; r.Idle && status < len(last); status++ {
			if last[status] > 0 && r.Status[status] {
				idle = append(idle, Key{name, span.Status(status)})
			}
		}
	}
	region.mu.RUnlock()
	for _, key := range idle {
		if s := r.service(key.Service); s.wanted {
			r.points(s, key.Status)
		}
		if err := r.take(); err != nil {
			return 0, err
		}
	}
	return dropped, r.take()
}

func (r *reading) add(report report) error {
	if report.brief != nil && !r.Durations {
		return r.addBrief(report.brief, report.Tick)
	}
	last := &r.head
	for name, cells := range report.Services {
		s := last.next
		if s == nil || s.name != string(name) {
			s = r.service(string(name))
		}
		if last.next, last = s, s; !s.wanted {
			continue
		}
		for c := range cells.All {
			tick, counts := r.tickOf(c.Status, c.Tick, report.Tick)
			if !counts {
				continue
			}
			p := r.point(s, c.Status, tick)
			if p.Count += c.Count; r.Durations {
				for bucket, n := range c.Buckets {
					r.bytes += p.Add(bucket, n)
				}
			}
		}
		if err := r.take(); err != nil {
			return err
		}
	}
	return nil
}

// tickOf returns the tick in which some requests count, if they do.
func (r *reading) tickOf(status span.Status, ended, delivered int64) (tick int64, counts bool) {
	if tick = ended; r.ByDelivery {
		tick = delivered
	}
	backlog := r.ByDelivery && ended < delivered-live.Ticks(News)
	return tick, r.Status[status] && tick <= r.To && (r.Earlier || tick >= r.From && !backlog) && !slices.Contains(r.Without, tick)
}

func (r *reading) addGone(gone *live.Totals) {
	for name, total := range gone.Services {
		for status := range total.ByStatus {
			d := &total.ByStatus[status]
			if s := r.service(name); s.wanted && r.Status[status] && d.Counts != nil {
				p := &r.points(s, span.Status(status))[0]
				for bucket, n := range d.All {
					if p.Count += n; r.Durations {
						r.bytes += p.Add(bucket, n)
					}
				}
			}
		}
	}
}

func (r *reading) service(name string) *readService {
	const serviceBytes = 160
	s := r.services[name]
	if s == nil {
		s = &readService{name: name}
		s.wanted = r.Service == nil || r.Service(s.name)
		r.services[s.name], r.bytes = s, r.bytes+serviceBytes+len(name)
	}
	return s
}

func (r *reading) point(s *readService, status span.Status, tick int64) *Point {
	points := s.points[status]
	if points == nil {
		points = r.points(s, status)
	}
	return &points[min(max(int(tick-r.From), 0), len(points)-1)]
}

func (r *reading) points(s *readService, status span.Status) []Point {
	const pointBytes = 40
	if s.points[status] == nil {
		var key Key
		if r.ByService {
			key.Service = s.name
		}
		if r.ByStatus {
			key.Status = status
		}
		if r.series[key] == nil {
			n := r.To - r.From + 1
			if r.Together {
				n = 1
			}
			r.series[key] = make([]Point, n)
			r.bytes += pointBytes * len(r.series[key])
		}
		s.points[status] = r.series[key]
	}
	return s.points[status]
}

// take charges the memory so far, once that is worth a call.
func (r *reading) take() error {
	if r.bytes < 64<<10 || r.Take == nil {
		return nil
	}
	bytes := r.bytes
	r.bytes = 0
	return r.Take(int64(bytes))
}

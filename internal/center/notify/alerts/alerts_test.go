package alerts

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/center/analysis"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/notify"
	"tracefold/internal/center/notify/notifytest"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

var (
	draws           = flag.Int("draws", 1, "how many hours of steady traffic to judge, each of another topology, and how many draws of the demo")
	steadyRate      = flag.Float64("steady-rate", 150, "spans a second in each of the two steady regions")
	steadyServices  = flag.Int("steady-services", workload.SmallServices, "how many services they have")
	incidentMinutes = flag.Int("incident-minutes", 12, "how many windows of the demo's incident to judge")
)

// site is a center whose clock follows its windows, and a sender that takes its rounds when the test says.
type site struct {
	*querytest.Center
	t        *testing.T
	start    time.Time
	now      atomic.Int64
	cfg      config.Alertmanager
	etcd     *coord.Cluster
	term     *term
	searches chan archive.Query
}

// newSite returns one whose minute `present` is now. A real Alertmanager goes by the true time.
func newSite(t *testing.T, present int, cfg config.Alertmanager) *site {
	s := &site{t: t, cfg: cfg, start: time.Now().UTC().Truncate(time.Minute).Add(-time.Duration(present) * time.Minute), searches: make(chan archive.Query, 1000)}
	s.cfg.CenterURL = "https://center.example/"
	s.now.Store(s.start.UnixNano())
	s.Center = querytest.New(t, ledger.Config{Now: func() time.Time { return time.Unix(0, s.now.Load()).UTC() }})
	s.etcd = coord.NewMem(1).Join(t.Context(), coord.Member{Name: "c1"})
	s.takeOver()
	return s
}

func (s *site) at(minute int) time.Time { return s.start.Add(time.Duration(minute) * time.Minute) }

// takeOver starts a new sender, which knows only what is in etcd. The fence of the last one fails from then on.
func (s *site) takeOver() {
	routes := http.NewServeMux()
	analysis.New(s.Engine).Mount(routes)
	sender, err := New(s.cfg, Sources{s.Engine, routes, func(_ context.Context, q archive.Query) (*archive.Results, error) {
		s.searches <- q
		return &archive.Results{Traces: []*archive.Trace{{Summary: archive.Summary{ID: "4bf92f3577b34da6a3ce929d0e0e4736"}}}}, nil
	}}, s.etcd)
	if err == nil {
		_, err = s.etcd.Txn(s.t.Context(), nil, coord.Put("role", nil))
	}
	role, _ := s.etcd.Get(s.t.Context(), "role")
	if err != nil {
		s.t.Fatal(err)
	}
	s.term = sender.newTerm(coord.Unchanged("role", role.Rev))
}

// judge takes a round at the time when a minute's window has come.
func (s *site) judge(minute int) {
	s.t.Helper()
	s.now.Store(s.at(minute + 1).Add(30 * time.Second).UnixNano())
	if err := errors.Join(s.term.round(s.t.Context()), s.term.failure); err != nil {
		s.t.Fatal(err)
	}
}

// play delivers the minutes [from, to) in some regions, and takes a round after each delivery.
func (s *site) play(from, to int, script querytest.Script, regions ...string) {
	s.t.Helper()
	for minute := from; minute < to; minute++ {
		for _, region := range regions {
			s.Play(region, s.start, minute, minute+1, script)
			s.judge(minute)
		}
	}
}

func (s *site) firing() (all []alert) {
	alerts, _ := s.term.render(s.Now())
	return slices.DeleteFunc(alerts, func(a alert) bool { return !a.EndsAt.After(s.Now()) })
}

// accepting returns the settings for an Alertmanager that takes anything.
func accepting(t *testing.T) config.Alertmanager {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(server.Close)
	return config.Alertmanager{URLs: []string{server.URL}}
}

// shop has two services. In some minutes, most requests of one of pay's tenants fail.
func shop(fails func(minute float64) bool) querytest.Script {
	return func(minute float64) (flows []querytest.Flow) {
		for _, tenant := range []string{"ash", "birch", "cedar", "<elm>"} {
			pay := querytest.Flow{Service: "pay", Operation: "charge", Takes: 20 * time.Millisecond, Failing: 0.01, PerSecond: 3, Attrs: map[string]string{"tenant.id": tenant}}
			if tenant == "<elm>" && fails(minute) {
				pay.Failing = 0.8
			}
			flows = append(flows, pay)
		}
		return append(flows, querytest.Flow{Service: "stock", Operation: "count", Takes: time.Millisecond, Failing: 0.01, PerSecond: 5})
	}
}

func between(from, to float64) func(float64) bool {
	return func(minute float64) bool { return minute >= from && minute < to }
}

func TestAnIncidentPagesOnceThroughTakeoversAndIsResolved(t *testing.T) {
	t.Parallel()
	manager := notifytest.StartAlertmanager(t)
	s := newSite(t, 40, config.Alertmanager{URLs: []string{manager.URL}, Receiver: config.Receiver{ExternalLabels: map[string]string{"team": "ops"}}})
	script, steady := shop(between(10, 20)), shop(between(0, 0))
	for minute := range 20 { // it begins in r1, and spreads to r2
		s.play(minute, minute+1, script, "r1")
		if minute < 16 {
			s.play(minute, minute+1, steady, "r2")
		} else {
			s.play(minute, minute+1, script, "r2")
		}
		if minute == 9 && len(manager.Firing(t)) > 0 {
			t.Fatalf("before the incident: %v", manager.Firing(t))
		}
		s.takeOver()
	}
	paged := func(status string) func() error {
		return func() error {
			if len(manager.Pages(status)) == 0 {
				return fmt.Errorf("no page is %s", status)
			}
			return nil
		}
	}
	notifytest.Await(t, paged("firing"))
	page := manager.Pages("firing")[0]
	if got := fmt.Sprint(page.Labels); got != "map[alertname:ServiceChanged measure:errors region:r1 service:pay severity:critical team:ops]" {
		t.Errorf("the labels are %s", got)
	}
	if a := page.Annotations; !page.StartsAt.Equal(s.at(10)) || a["cause"] != "tenant.id=<elm>" || a["summary"] != "pay fails more often in r1" ||
		a["trace"] != "https://center.example/trace?id=4bf92f3577b34da6a3ce929d0e0e4736" || !strings.HasPrefix(page.GeneratorURL, "https://center.example/service?") {
		t.Errorf("the page is %+v", page)
	}
	if q := <-s.searches; q.Service != "pay" || !q.Errors || q.Dimensions["tenant.id"] != "<elm>" || !q.From.Equal(s.at(10)) {
		t.Errorf("the trace was sought by %+v", q)
	}
	if now := manager.Firing(t); len(now) != 1 || now[0].Annotations["regions"] != "r1, r2" {
		t.Errorf("once it has spread: %+v", now)
	}

	s.play(20, 32, script, "r1", "r2")
	notifytest.Await(t, paged("resolved"))
	if fired, left := manager.Pages("firing"), manager.Firing(t); len(fired) != 1 || len(left)+len(s.term.list.Incidents) > 0 {
		t.Errorf("the pages were %+v, and %+v still fire", fired, left)
	}
}

func TestACutLinkResolvesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0, accepting(t))
	script, steady := shop(between(8, 14)), shop(between(0, 0))
	for minute := range 40 {
		if minute < 14 {
			s.play(minute, minute+1, script, "r1")
		}
		s.play(minute, minute+1, steady, "r2")
	}
	if firing := s.firing(); len(firing) != 1 || firing[0].Labels["region"] != "r1" {
		t.Fatalf("with r1 cut off: %+v", firing)
	}
	s.Play("r1", s.start, 14, 40, script)
	if s.judge(39); len(s.firing()) > 0 {
		t.Errorf("once r1 has shown that it ended: %+v", s.firing())
	}
}

// X530: r1 was cut off during trouble that showed only in the sum of the regions.
func TestACutLinkDoesNotResolveAnAlertOfAllRegions(t *testing.T) {
	start := time.Unix(1e9, 0)
	now := start.Add(time.Hour)
	p := progress{window: time.Minute, next: map[string]time.Time{"r1": start.Add(5 * time.Minute), "r2": now, "retired": start.Add(-time.Hour)}}
	for silent, want := range map[string]state{"r1": firing, "retired": resolved, "planned": resolved} {
		in := &incident{State: firing, Start: start, Last: p.next["r1"], Listed: p.next["r1"]}
		if in.review(&verdict{Judged: true, Unknown: []string{silent}}, p, now); in.State != want {
			t.Errorf("with %s silent it is %s", silent, in.State)
		}
	}
}

func TestAnOutagePagesAtItsFirstWindowAndForItsCulprit(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0, accepting(t))
	script := func(minute float64) []querytest.Flow {
		db := querytest.Flow{Service: "db", Operation: "get", Takes: time.Millisecond}
		front := querytest.Flow{Service: "front", Operation: "GET", Takes: time.Millisecond, PerSecond: 10}
		if minute >= 8 {
			db.Failing, front.Failing = 1, 1
		}
		front.Calls = []querytest.Flow{db}
		return []querytest.Flow{front}
	}
	for s.play(0, 8, script, "r1"); s.Now().Before(s.at(14)); {
		minute := int(s.Now().Sub(s.start) / time.Minute)
		s.play(minute, minute+1, script, "r1")
		if firing := s.firing(); len(firing) != 1 || firing[0].Labels["service"] != "db" || firing[0].Annotations["affected"] != "front" {
			t.Fatalf("after minute %d: %+v", minute, firing)
		}
	}
}

func TestASlightChangePagesOnlyIfALaterWindowBearsItOut(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		trouble func(*querytest.Flow)
		cause   string
	}{
		"latency": {func(f *querytest.Flow) { f.Takes *= 3 }, ""},
		"a tenant": {func(f *querytest.Flow) {
			if f.Attrs["tenant.id"] == "ash" {
				f.Failing = 0.3
			}
		}, "tenant.id=ash"},
	} {
		for _, lasts := range []bool{true, false} {
			s, over := newSite(t, 0, accepting(t)), false
			script := func(minute float64) []querytest.Flow {
				flows := shop(between(0, 0))(minute)[:4]
				for i := 0; i < len(flows) && minute >= 8 && !over; i++ {
					c.trouble(&flows[i])
				}
				return flows
			}
			minute := 0
			for ; minute == 0 || len(s.term.list.Incidents) == 0 && minute < 14; minute++ {
				s.play(minute, minute+1, script, "r1")
			}
			if len(s.term.list.Incidents) != 1 || len(s.firing()) > 0 {
				t.Fatalf("%s: when it is first listed: %+v", name, s.term.list.Incidents)
			}
			over = !lasts
			s.play(minute, minute+1, script, "r1")
			if firing := s.firing(); lasts && (len(firing) != 1 || firing[0].Annotations["cause"] != c.cause) {
				t.Errorf("%s: a window later: %+v", name, firing)
			}
			for minute++; !lasts && minute < 24; minute++ {
				if s.play(minute, minute+1, script, "r1"); len(s.firing()) > 0 {
					t.Fatalf("%s: it was over when it was listed, and yet: %+v", name, s.firing())
				}
			}
		}
	}
}

func TestOtherTroubleOfTheSameServicePagesAgain(t *testing.T) {
	t.Parallel()
	const window = time.Minute
	start := time.Date(2026, 1, 5, 9, 0, 0, 0, time.UTC)
	trouble := func(minute time.Duration, region string, s shift) *change {
		return &change{Service: "pay", Start: start.Add(minute * window), Regions: []string{region}, Shifts: []shift{s}}
	}
	slow, slower, fails, busy := shift{"p50", 1, 2}, shift{"p99", 1, 9}, shift{"errors", 0.01, 0.05}, shift{"rate", 1, 3}
	for name, c := range map[string]struct {
		first, then *change
		pages       int
	}{
		"it gets worse":                {trouble(0, "r1", slow), trouble(90, "r1", slower), 1},
		"failures show beside it":      {trouble(0, "r1", slow), trouble(1, "r1", fails), 1},
		"it reaches another region":    {trouble(0, "r1", slow), trouble(20, "r2", slow), 1},
		"failures begin much later":    {trouble(0, "r1", slow), trouble(20, "r1", fails), 2},
		"another region, hours later":  {trouble(0, "r1", slow), trouble(200, "r2", slow), 2},
		"failures join a mere warning": {trouble(0, "r1", busy), trouble(0, "r1", fails), 2},
	} {
		var l list
		for i, listed := range slices.Concat(slices.Repeat([]*change{c.first}, 12), slices.Repeat([]*change{c.then}, 12)) {
			next := start.Add(time.Duration(300+i) * window)
			l.take(&verdict{Changes: []*change{listed}}, progress{map[string]time.Time{"r1": next, "r2": next}, window}, next)
			if i < persistence && l.Incidents[0].State != pending {
				t.Errorf("%s: it fired when it was listed %d times", name, i+1)
			}
		}
		if pages := slices.DeleteFunc(l.Incidents, func(in *incident) bool { return in.State != firing }); len(pages) != c.pages {
			t.Errorf("%s: %d pages, not %d", name, len(pages), c.pages)
		}
	}
}

func TestAVictimPagesOnlyForTroubleOfItsOwn(t *testing.T) {
	t.Parallel()
	start, fails := time.Date(2026, 1, 5, 9, 0, 0, 0, time.UTC), shift{"errors", 0, 0.5}
	db := &change{Service: "db", Start: start, Shifts: []shift{fails}}
	blamed := &change{Service: "front", Start: start, Shifts: []shift{fails}, Follows: "db"}
	unblamed := &change{Service: "front", Start: start, Shifts: []shift{fails}}
	alsoSlow := &change{Service: "front", Start: start, Shifts: []shift{fails, {"p50", 1, 9}}}
	for name, c := range map[string]struct {
		then  [][]*change
		pages int
	}{
		"the overview wavers":            {[][]*change{{db, unblamed}, {db, unblamed}, {db, blamed}}, 1},
		"the culprit recovers first":     {[][]*change{{unblamed}, {unblamed}}, 1},
		"the overview changes its mind":  {slices.Repeat([][]*change{{db, unblamed}}, nearby+1), 2},
		"it has another kind of trouble": {[][]*change{{db, alsoSlow}}, 2},
	} {
		var l list
		for i, listed := range append([][]*change{{blamed, db}}, c.then...) {
			next := start.Add(time.Duration(1+i) * time.Minute)
			l.take(&verdict{Changes: listed}, progress{map[string]time.Time{"r1": next}, time.Minute}, next)
		}
		if len(l.Incidents) != c.pages || l.Incidents[c.pages-1].State != firing || len(l.Incidents[0].Victims) != 2-c.pages {
			t.Errorf("%s: there are %d incidents, and the first is %+v", name, len(l.Incidents), l.Incidents[0])
		}
	}
}

func TestADroppedKeyLeavesTheAlerts(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0, accepting(t))
	s.play(0, 14, shop(between(8, 99)), "r1")
	if !strings.Contains(fmt.Sprint(s.firing()), "<elm>") {
		t.Fatalf("before: %+v", s.firing())
	}
	notifytest.DropKeys(t, s.Ledger, "r1", "tenant.id")
	s.judge(13)
	stored, _ := s.etcd.Get(t.Context(), IncidentsKey)
	if firing := s.firing(); len(firing) != 1 || strings.Contains(fmt.Sprint(firing, string(stored.Value)), "elm") {
		t.Errorf("after: %+v, and in etcd %s", firing, stored.Value)
	}
}

func TestAFormerSenderPostsNothing(t *testing.T) {
	t.Parallel()
	var posts atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { posts.Add(1) }))
	defer server.Close()
	s := newSite(t, 0, config.Alertmanager{URLs: []string{server.URL}})
	former := s.term
	s.takeOver()
	if err := former.round(t.Context()); !errors.Is(err, errDeposed) || posts.Load() > 0 {
		t.Errorf("it made %d posts: %v", posts.Load(), err)
	}
}

func TestABadAlertmanagerShowsAndKeepsNoPageFromTheOthers(t *testing.T) {
	t.Parallel()
	var strayed, mended atomic.Bool
	var lastPost atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch name := strings.TrimSuffix(r.URL.Path, "/api/v2/alerts"); {
		case name == "/good", mended.Load():
			lastPost.Store(string(body))
		case name == "/redirects":
			http.Redirect(w, r, "/elsewhere", http.StatusFound)
		case name == "/refuses":
			w.WriteHeader(http.StatusBadRequest)
			for _, err := io.WriteString(w, "no\x1b[2J\n"); err == nil; {
				_, err = io.WriteString(w, "and no end ")
			}
		case name == "/hangs-up":
			panic(http.ErrAbortHandler)
		default:
			strayed.Store(true)
		}
	}))
	defer server.Close()
	want := map[string]string{"/good": "", "/redirects": "302 Found", "/refuses": "400 Bad Request: no [2J and no end", "/hangs-up": "EOF"}
	var cfg config.Alertmanager
	for name := range want {
		cfg.URLs = append(cfg.URLs, server.URL+name+"?key=secret")
	}
	s := newSite(t, 0, cfg)
	go s.etcd.Lead(t.Context(), notify.Alertmanager, func(ctx context.Context, _ coord.Cond) { <-ctx.Done() })
	s.play(0, 14, shop(between(8, 14)), "r1")
	if !strings.Contains(lastPost.Load().(string), Name) || strayed.Load() {
		t.Errorf("the good one got %s; a redirect was followed: %t", lastPost.Load(), strayed.Load())
	}
	notifytest.Await(t, func() error {
		list, err := notify.Receivers(t.Context(), s.etcd, config.Node{Alertmanager: cfg})
		for _, h := range list {
			why := want[strings.TrimPrefix(h.URL, server.URL)]
			if h.Firing != 1 || !strings.Contains(h.Error, why) || (why == "") != (h.Error == "") || len(h.Error) > 500 || strings.Contains(fmt.Sprint(h), "secret") {
				return fmt.Errorf("%+v", h)
			}
		}
		return err
	})

	// One that was away at the end is still told of it.
	s.play(14, 26, shop(between(8, 14)), "r1")
	if len(s.firing()) > 0 || len(s.term.list.Incidents) != 1 {
		t.Errorf("before all were told: %+v", s.term.list.Incidents)
	}
	mended.Store(true)
	if s.judge(26); len(s.term.list.Incidents) > 0 || !strings.Contains(lastPost.Load().(string), Name) {
		t.Errorf("after all were told %s: %+v", lastPost.Load(), s.term.list.Incidents)
	}
}

// generate delivers an hour's first minutes of a workload in two regions, and takes a round after each delivery.
// It returns every incident that was ever listed. The hour decides the draw.
func (s *site) generate(cfg workload.Config, hour, minutes int) (all []*incident) {
	s.start = time.Date(2026, 1, 5, hour, 0, 0, 0, time.UTC)
	cfg.Regions, cfg.Onset = 2, s.at(12)
	g := workload.New(cfg)
	for minute := range minutes {
		for i, region := range []string{"r1", "r2"} {
			f := model.NewFitter(model.Config{MemoryBytes: 1 << 30})
			for trace := range g.Traces(i, s.at(minute), s.at(minute+1)) {
				f.AddTrace(trace.ID, trace.Spans)
			}
			file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
			if err != nil {
				s.t.Fatal(err)
			}
			s.now.Store(s.at(minute + 1).UnixNano())
			s.Deliver(region, spool.Window{Start: s.at(minute), Model: file})
			s.judge(minute)
			for _, in := range s.term.list.Incidents {
				if !slices.Contains(all, in) {
					all = append(all, in)
				}
			}
		}
	}
	for _, in := range all {
		s.t.Logf("%s: %s %v %v, listed from minute %v to %v, for %d others", in.State, in.Change.Service, in.Causes, in.Change.Shifts,
			in.First.Sub(s.start).Minutes(), in.Last.Sub(s.start).Minutes(), len(in.Victims))
	}
	return all
}

// eachDraw runs a test as often as the flag says. With -v, the two below also show what the overview listed.
func eachDraw(t *testing.T, test func(t *testing.T, draw int)) {
	testenv.Long(t)
	t.Parallel()
	for draw := range *draws {
		t.Run(fmt.Sprint(draw+1), func(t *testing.T) { t.Parallel(); test(t, draw) })
	}
}

func TestAnHourOfSteadyTrafficPagesNobody(t *testing.T) {
	eachDraw(t, func(t *testing.T, draw int) {
		s := newSite(t, 0, accepting(t))
		for _, in := range s.generate(workload.Config{Seed: uint64(draw + 1), SpansPerSecond: *steadyRate, Services: *steadyServices}, 9, 61) {
			if in.State != pending {
				t.Errorf("%v paged", in.Labels)
			}
		}
		if v, err := s.term.changes(t.Context(), s.term.judged, ""); err != nil || !v.Judged {
			t.Errorf("the hour was not judged: %+v, %v", v, err)
		}
	})
}

// Each minute here has as many spans as one of the demo's windows.
func TestEachCauseOfTheDemosIncidentPagesOnce(t *testing.T) {
	eachDraw(t, func(t *testing.T, draw int) {
		demo := workload.Config{Seed: 1, Variant: workload.Incident, SpansPerSecond: 5000.0 / 12, Services: workload.SmallServices, Regions: 2}
		pages := slices.DeleteFunc(newSite(t, 0, accepting(t)).generate(demo, draw, 12+*incidentMinutes), func(in *incident) bool { return in.State == pending })
		causes := workload.New(demo).Causes()
		for _, c := range causes {
			if !slices.ContainsFunc(pages, func(in *incident) bool {
				return in.State == firing && in.Change.Service == c.Service && slices.Contains(in.Causes, value{c.Key, c.Value})
			}) {
				t.Errorf("no page names %+v", c)
			}
		}
		if len(pages) != len(causes) {
			t.Errorf("there were %d pages for %d causes", len(pages), len(causes))
		}
	})
}

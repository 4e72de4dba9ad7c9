package sim

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/intake"
	"tracefold/internal/model"
	"tracefold/internal/span/record"
)

// sentSpan is the oracle's whole knowledge of a span.
type sentSpan struct {
	trace, id, parent uint64
	name              string
	start, end        time.Time
	failed            bool
	collector         string            // an attribute of its batch's resource, if set
	service           string            // that of its batch, in place of "shop"
	odd               func(ptrace.Span) // changes what must not change its count
	offered, acked    time.Time         // first; zero if never
	resent            time.Time         // when an edge last admitted it again
	turnedAway        time.Time         // when an attempt last failed, before any succeeded
}

// oracle sends spans as real senders do, remembers every one, and holds the
// center's answers against them.
type oracle struct {
	early earlyWindows

	w      *world
	client *http.Client

	finish, abort context.CancelFunc // stop new traces; stop everything
	senders       sync.WaitGroup
	// lossy is set by a scenario after which the system cannot know that it has all. Windows may then say so, and must still be exact.
	lossy bool
	// destroyed is when a scenario last destroyed every copy of some data. Only what was first offered before then may be missing.
	destroyed time.Time
	pace      atomic.Int64 // the most time between two traces
	began     time.Time    // of the first trace

	mu       sync.Mutex
	shown    map[time.Time]window
	spans    []*sentSpan
	profiles []*sentProfile
	attempts []attempt // in the order of their ends
}

func startOracle(w *world, seed uint64) *oracle {
	network := w.network.Host("operator")
	o := &oracle{w: w, client: &http.Client{Timeout: time.Minute, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, addr string) (net.Conn, error) { return network.Dial(ctx, addr) },
	}}}
	all, abort := context.WithCancel(context.Background())
	fresh, finish := context.WithCancel(all)
	o.abort, o.finish = abort, finish
	o.pace.Store(int64(time.Second))
	o.shown = map[time.Time]window{}
	go o.watchDeadlines(all)
	go func() {
		for clock.Sleep(all, 4*time.Second) {
			o.checkNow()
		}
	}()
	rng := rand.New(rand.NewPCG(seed, 1))
	profiles := rand.New(rand.NewPCG(seed, 2))
	o.senders.Go(func() {
		time.Sleep(w.cfg.Window + 5*time.Second) // so that no span is older than the region
		o.began = time.Now()
		for trace := uint64(1); clock.Sleep(fresh, time.Duration(rng.Int64N(o.pace.Load()))); trace++ {
			if o.sendTrace(all, rng, trace); trace%8 == 0 {
				o.sendProfile(all, profiles, trace)
			}
		}
	})
	return o
}

// sendTrace sends a trace in several batches. Some are late, some are never
// retried, and some spans come again later in other batches.
func (o *oracle) sendTrace(ctx context.Context, rng *rand.Rand, trace uint64) {
	upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
	var spans []*sentSpan
	var late time.Duration
	if rng.IntN(10) == 0 {
		late = upTo(min(time.Since(o.began)+1, 10*time.Minute))
	}
	for id := range 1 + rng.Uint64N(8) {
		s := &sentSpan{trace: trace, id: id + 1, parent: rng.Uint64N(id + 1), name: fmt.Sprint("op", rng.IntN(12)), failed: rng.IntN(9) == 0}
		s.end = time.Now().Add(upTo(3*time.Second) - time.Second - late)
		s.start = s.end.Add(-upTo(time.Second))
		spans = append(spans, s)
	}
	o.mu.Lock()
	o.spans = append(o.spans, spans...)
	o.mu.Unlock()
	send := func(batch []*sentSpan, after time.Duration, tries int) {
		o.retry(ctx, rng, after, tries, func(m *machine) bool { return o.offer(ctx, m, batch) })
	}
	for batch := range slices.Chunk(spans, 1+rng.IntN(3)) {
		switch after := upTo(2 * time.Second); rng.IntN(20) {
		case 0:
			send(batch, after, 1)
		case 1:
			send(batch, upTo(3*o.w.cfg.Window), 60)
		default:
			send(batch, after, 60)
		}
	}
	if rng.IntN(5) == 0 {
		send(spans[rng.IntN(len(spans)):], upTo(3*o.w.cfg.Window), 60)
	}
}

// retry goes from one edge to the next, in the background, until offer succeeds.
func (o *oracle) retry(ctx context.Context, rng *rand.Rand, after time.Duration, tries int, offer func(*machine) bool) {
	first := rng.IntN(len(o.w.edges))
	o.senders.Go(func() {
		// A duplicate is known for the horizon, which these retries stay inside.
		for try := 0; try < tries && clock.Sleep(ctx, after) && !offer(o.w.edges[(first+try)%len(o.w.edges)]); try++ {
			after = min(time.Duration(try)*200*time.Millisecond, 3*time.Second)
		}
	})
}

// offer reports whether a machine acknowledged the batch.
func (o *oracle) offer(ctx context.Context, m *machine, spans []*sentSpan) (acked bool) {
	defer func(start time.Time) {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.attempts = append(o.attempts, attempt{m, start, time.Now(), acked})
		for _, s := range spans {
			if !acked && s.acked.IsZero() {
				s.turnedAway = time.Now()
			}
		}
	}(time.Now())
	e, ticket := m.edge.Load(), new(intake.Ticket)
	if e == nil || e.Admit(ticket) != nil {
		return false
	}
	batch, err := record.NewParser(nil).Traces(marshal(spans))
	if err != nil {
		panic(err)
	}
	defer batch.Release()
	o.mu.Lock()
	for _, s := range spans {
		if s.offered.IsZero() {
			s.offered = time.Now()
		} else {
			s.resent = time.Now()
		}
	}
	o.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if e.Append(ctx, ticket, batch) != nil {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range spans {
		if s.acked.IsZero() {
			s.acked = time.Now()
		}
	}
	return true
}

func marshal(spans []*sentSpan) []byte {
	td := ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	rs.Resource().Attributes().PutStr("service.name", "shop")
	list := rs.ScopeSpans().AppendEmpty().Spans()
	for _, s := range spans {
		if s.service != "" {
			rs.Resource().Attributes().PutStr("service.name", s.service)
		}
		if s.collector != "" {
			rs.Resource().Attributes().PutStr("collector.name", s.collector)
		}
		out := list.AppendEmpty()
		out.SetTraceID([16]byte(binary.BigEndian.AppendUint64(make([]byte, 8), s.trace)))
		out.SetSpanID([8]byte(binary.BigEndian.AppendUint64(nil, s.id)))
		out.SetParentSpanID([8]byte(binary.BigEndian.AppendUint64(nil, s.parent)))
		out.SetName(s.name)
		out.Attributes().PutStr("tenant", fmt.Sprintf("%x", s.trace%90*0x9e3779b97f4a7c15))
		out.SetStartTimestamp(pcommon.NewTimestampFromTime(s.start))
		out.SetEndTimestamp(pcommon.NewTimestampFromTime(s.end))
		if s.failed {
			out.Status().SetCode(ptrace.StatusCodeError)
		}
		if s.odd != nil {
			s.odd(out)
		}
	}
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(td) // never fails
	return request
}

type window struct {
	Start      time.Time `json:"start"`
	State      string    `json:"state"`
	Incomplete []string  `json:"incomplete"`
	Coarsened  bool      `json:"coarsened"`
	Spans      int       `json:"spans"`
	AppliedAt  time.Time `json:"applied_at"`
	ModelBytes int64     `json:"model_bytes"`
	BadClocks  []string  `json:"bad_clocks"`

	CountedOnly int               `json:"counted_only"`
	Services    []model.Coarsened `json:"coarsened_services"`
}

// keptPercentiles reports whether all that the window gave up, if anything, has no bearing on its percentiles.
func (w window) keptPercentiles() bool {
	return !slices.ContainsFunc(w.Services, func(c model.Coarsened) bool {
		return slices.ContainsFunc(c.GaveUp, func(what string) bool { return what != model.GaveUpShared && what != model.GaveUpWholeTraces })
	})
}

func (w window) marked(reason string) bool {
	return slices.ContainsFunc(w.Incomplete, func(r string) bool { return strings.Contains(r, reason) })
}

// awaitsData reports whether the window has the one mark that goes when its data turns up.
func (w window) awaitsData() bool {
	return slices.Contains(w.Incomplete, "acknowledged data may be on nodes that were away at the seal")
}

func (o *oracle) fetch(path string) ([]byte, error) {
	resp, err := o.client.Get("http://" + o.w.center.cfg.HTTP + "/tracefold/v1/" + path)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, errors.New(resp.Status)
	}
	return io.ReadAll(resp.Body)
}

func (o *oracle) get(path string, answer any) error {
	body, err := o.fetch(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}

func (o *oracle) rangeOf(w window) string {
	return fmt.Sprintf("from=%d&to=%d", w.Start.Unix(), w.Start.Add(o.w.cfg.Window).Unix())
}

func (o *oracle) windows() ([]window, error) {
	var answer struct{ Windows []window }
	err := o.get("windows", &answer)
	for i, w := range answer.Windows[min(1, len(answer.Windows)):] {
		if before := answer.Windows[i]; !w.Start.Equal(before.Start.Add(o.w.cfg.Window)) || before.State == "pending" && w.State != "pending" {
			o.w.t.Errorf("out of order: %+v follows %+v", w, before)
		}
	}
	return answer.Windows, err
}

// tally counts the spans and errors of a window that pass keep, by operation.
func (o *oracle) tally(start time.Time, keep func(*sentSpan) bool) (byName map[string][2]int, total int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	byName = map[string][2]int{}
	for _, s := range o.spans {
		if !s.end.Before(start) && s.end.Before(start.Add(o.w.cfg.Window)) && keep(s) {
			n := byName[s.name]
			if n[0]++; s.failed {
				n[1]++
			}
			byName[s.name], total = n, total+1
		}
	}
	return byName, total
}

func anySpan(*sentSpan) bool { return true }

// checkNow holds what the center shows at this moment against what was
// acknowledged in time for the latest model, however late for its own window. The center may be down.
func (o *oracle) checkNow() {
	o.w.t.Helper()
	windows, _ := o.windows()
	var deadline time.Time
	for _, w := range windows {
		if o.appliedInTime(w) { // or wrong clocks set its deadline
			deadline = w.Start.Add(o.w.cfg.Window + o.w.cfg.Grace/2)
		}
	}
	due, sent := map[int64]int{}, map[int64]int{}
	o.mu.Lock()
	for _, s := range o.spans {
		start := s.end.UnixNano() - s.end.UnixNano()%int64(o.w.cfg.Window)
		if sent[start]++; !s.acked.IsZero() && s.acked.Before(deadline) {
			due[start]++
		}
	}
	o.mu.Unlock()
	for _, w := range windows {
		if o.changed(w) {
			o.w.t.Errorf("%+v was shown with more before", w)
		}
		least, most := due[w.Start.UnixNano()], sent[w.Start.UnixNano()]
		if w.Spans > most && !o.mayCountTwice(w) {
			o.w.t.Errorf("%+v: only %d spans were sent", w, most)
		}
		if w.State == "applied" && len(w.Incomplete) == 0 && w.Spans < least {
			o.w.t.Errorf("%+v: %d spans were acknowledged in time", w, least)
		}
	}
}

// changed reports whether a window has lost spans, or its being applied, since it was last seen.
func (o *oracle) changed(w window) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	before := o.shown[w.Start]
	o.shown[w.Start] = w
	return before.State == "applied" && (w.State != "applied" || w.Spans < before.Spans)
}

// mayCountTwice holds only where more was destroyed than the copies cover.
func (o *oracle) mayCountTwice(w window) bool { return o.lossy && w.marked("twice") }

// settle mends every fault, lets the senders finish, and checks the final
// answers. It returns the windows.
func (w *world) settle() []window {
	w.t.Helper()
	o := w.oracle
	o.checkNow()
	for _, m := range append(w.edges, w.center) {
		m.heal()
		m.start()
	}
	o.finish()
	o.senders.Wait()
	end := time.Now()
	time.Sleep(min(4*(w.cfg.Window+w.cfg.Grace)+40*time.Second, recovery))
	windows, err := o.windows()
	w.must(err)
	o.checkOutages(windows)
	o.checkRecovered(windows)
	windows = slices.DeleteFunc(windows, func(win window) bool { return win.Start.After(end.Add(2 * time.Second)) })
	acked := 0
	for _, win := range windows {
		acked += o.checkFinal(win)
	}
	if !slices.ContainsFunc(windows, func(win window) bool { return win.Start.After(end.Add(-w.cfg.Window)) }) || acked == 0 {
		w.t.Errorf("%d spans were acknowledged, and the windows end too soon: %v", acked, windows)
	}
	for _, s := range o.spans {
		if !s.acked.IsZero() {
			acked--
		}
	}
	if acked != 0 {
		w.t.Errorf("%d acknowledged spans lie in no window that is listed", -acked)
	}
	return windows
}

// checkFinal returns how many of the window's spans were acknowledged.
func (o *oracle) checkFinal(w window) int {
	t := o.w.t
	t.Helper()
	least, acked := o.tally(w.Start, func(s *sentSpan) bool { return !s.acked.IsZero() })
	most, _ := o.tally(w.Start, anySpan)
	admits := w.State == "lost" || w.marked("lost")
	if w.State == "pending" || w.awaitsData() || admits && !o.lossy {
		t.Errorf("%+v: the faults are over, and the copies covered them", w)
	}
	if admits = admits && !o.destroyed.IsZero(); admits {
		least, _ = o.tally(w.Start, func(s *sentSpan) bool { return !s.acked.IsZero() && s.offered.After(o.destroyed) })
	}
	var answer struct {
		Operations []struct {
			Operation     string
			Count, Errors int
			P50           float64 `json:"p50_ns"`
			P99           float64 `json:"p99_ns"`
		}
	}
	o.w.must(o.get("operations?"+o.rangeOf(w), &answer))
	o.checkSamples(w, admits)
	got := map[string][2]int{}
	for _, op := range answer.Operations {
		got[op.Operation] = [2]int{op.Count, op.Errors}
		if _, sent := most[op.Operation]; !sent {
			t.Errorf("%+v: %s was never sent", w, op.Operation)
		}
		if !admits && w.keptPercentiles() && !o.mayCountTwice(w) {
			o.checkPercentiles(w, op.Operation, op.Count, map[float64]float64{0.5: op.P50, 0.99: op.P99})
		}
	}
	for name := range most {
		for i, what := range []string{"spans", "errors"} {
			if n := got[name][i]; n < least[name][i] || n > most[name][i] && !o.mayCountTwice(w) {
				t.Errorf("%+v: %s has %d %s; %d were acknowledged, and %d sent", w, name, n, what, least[name][i], most[name][i])
			}
		}
	}
	return acked
}

// checkPercentiles judges an operation whose count shows which spans are in: all that
// were sent, or just those acknowledged.
func (o *oracle) checkPercentiles(w window, name string, count int, got map[float64]float64) {
	var sent, acked []float64
	o.tally(w.Start, func(s *sentSpan) bool {
		if d := float64(max(s.end.Sub(s.start), 0)); s.name == name {
			if sent = append(sent, d); !s.acked.IsZero() {
				acked = append(acked, d)
			}
		}
		return false
	})
	for _, durations := range [][]float64{sent, acked} {
		slices.Sort(durations)
		for q, value := range got {
			if len(durations) != count || count == 0 {
				continue
			}
			if want := durations[int(math.Ceil(q*float64(count)))-1]; math.Abs(value-want) > 0.011*want {
				o.w.t.Errorf("%+v: quantile %v of %s is %v, not %v", w, q, name, value, want)
			}
		}
	}
}

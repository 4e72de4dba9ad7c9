package audit

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Edge is where one edge node takes data.
type Edge struct {
	Region, GRPC, HTTP string // the addresses are host:port
	Token              string
}

// Config says what to audit.
type Config struct {
	Terms
	Edges      []Edge
	Centers    []string // host:port of every center node
	QueryToken string
	// Collector, if set, is an OTLP/HTTP host:port in front of the only region. All spans go through it.
	Collector string
	// TLS, if set, is how to trust the edges and the centers. Without it they must be on loopback.
	TLS *tls.Config
}

// Audit is a running audit.
type Audit struct {
	cfg     Config
	began   time.Time
	regions []string
	web     web

	stopMaking, stopRetrying, stopPolling context.CancelFunc
	sending, polling                      sync.WaitGroup
	clients                               []*client

	mu     sync.Mutex
	record Record
}

// Start begins to send to every region and to poll every center. The regions must be up.
func Start(cfg Config) (*Audit, error) {
	a := &Audit{cfg: cfg, began: now(), web: newWeb(cfg.TLS), record: Record{Terms: cfg.Terms}}
	byRegion := map[string][]*client{}
	for _, edge := range cfg.Edges {
		c, err := dial(edge, a.web, cfg.TLS)
		if err != nil {
			return nil, err
		}
		if byRegion[edge.Region] == nil {
			a.regions = append(a.regions, edge.Region)
		}
		byRegion[edge.Region] = append(byRegion[edge.Region], c)
		a.clients = append(a.clients, c)
	}
	var making, retrying, polling context.Context
	making, a.stopMaking = context.WithCancel(context.Background())
	retrying, a.stopRetrying = context.WithCancel(context.Background())
	polling, a.stopPolling = context.WithCancel(context.Background())
	for region, clients := range byRegion {
		s := &sender{Audit: a, region: region, clients: clients}
		a.sending.Go(func() { s.run(making, retrying) })
	}
	for _, center := range cfg.Centers {
		a.polling.Go(func() { a.watch(polling, center) })
		if cfg.Collector == "" { // whose acknowledgement does not say that an edge has the span
			a.polling.Go(func() { a.recall(polling, center) })
		}
	}
	return a, nil
}

// CenterRestored notes that the whole center is stopped now, and will return with older data or none.
func (a *Audit) CenterRestored() {
	a.update(func(r *Record) { r.Restores = append(r.Restores, now()) })
}

// Destroyed notes that every copy may be gone of what the edges have taken since a time.
func (a *Audit) Destroyed(since time.Time) {
	a.update(func(r *Record) { r.Destroyed = append(r.Destroyed, Period{since, now()}) })
}

// FaultsEnded notes that the last fault is over. The audit must then go on for more than 180 s, to check the rule Recovers.
func (a *Audit) FaultsEnded() {
	a.update(func(r *Record) { r.LastFault = now() })
}

// PushedBack reports whether an edge has refused a request so far.
func (a *Audit) PushedBack() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(a.record.Attempts, func(try Attempt) bool { return try.Outcome == Refused })
}

// Finish stops making data, retries what is unanswered, waits until the centers have decided every
// window concerned, and asks each of them everything once more. Whatever ctx cuts short is a problem in the record.
func (a *Audit) Finish(ctx context.Context) *Record {
	a.stopMaking()
	defer context.AfterFunc(ctx, a.stopRetrying)()
	a.sending.Wait()
	for _, c := range a.clients {
		c.conn.Close()
	}
	// The last early span ends a window from now, and the mark of an absent node may take one more to be lifted.
	last := a.cfg.windowOf(now()).Add(a.cfg.Window)
	for _, center := range a.cfg.Centers {
		for ctx.Err() == nil && !a.decided(ctx, center, last) {
			sleep(ctx, time.Second)
		}
	}
	a.stopPolling()
	a.polling.Wait()
	for _, center := range a.cfg.Centers {
		for _, region := range a.regions {
			a.polling.Go(func() { a.finalPoll(ctx, center, region, last.Add(a.cfg.Window)) })
		}
	}
	a.polling.Wait()
	slices.SortFunc(a.record.Polls, func(x, y Poll) int { return x.Asked.Compare(y.Asked) })
	return &a.record
}

func (a *Audit) update(change func(*Record)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change(&a.record)
}

func (a *Audit) problem(format string, args ...any) {
	a.update(func(r *Record) { r.Problems = append(r.Problems, clock(now())+" "+fmt.Sprintf(format, args...)) })
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func clock(t time.Time) string { return t.UTC().Format(time.TimeOnly) }

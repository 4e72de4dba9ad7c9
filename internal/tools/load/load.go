// Package load sends a workload, or replays files, the way real senders do, and
// records what was sent and answered.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"runtime"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/tools/load/sent"
	"tracefold/internal/tools/workload"
)

// Protocol is a way of sending spans. Profiles always go over HTTP.
type Protocol string

// The protocols.
const (
	GRPC Protocol = "grpc"
	HTTP Protocol = "http"
	JSON Protocol = "json"
)

// Node is the addresses of one edge, as host:port.
type Node struct{ GRPC, HTTP string }

// Region is where one region's traffic goes.
type Region struct {
	Name string
	// Number is its place in the workload, from 1. If it is 0, it is its place in Config.Regions.
	Number int
	Nodes  []Node
}

// Config describes a run. Only Regions is required.
type Config struct {
	Regions []Region
	// Workload has at least as many regions as the highest Region.Number. Those
	// that Regions omits are left to other processes, or to nobody.
	Workload workload.Config
	// Replay names OTLP/JSON files and pprof files to send to every region instead of the workload.
	Replay []string
	// Duration is how long new traces start, or the most that a replay takes. With
	// 0, a workload runs until the context ends, and a replay takes at most 10 s.
	Duration   time.Duration
	NoProfiles bool

	Protocol Protocol
	// Compression of spans is gzip, zstd, snappy or none. The default is gzip, or none for the Direct variant.
	Compression string
	Security    Security
	RetryFor    time.Duration // before a request is given up; by default 5 minutes, as in a Collector
	InFlight    int           // requests of spans in each region, and as many of profiles, past which the load falls behind; by default 2,048

	Record   io.Writer    // receives the record, if not nil
	OnSecond func(Second) // is called about once a second, if not nil
}

const (
	// drain is how long after Duration the spans of unfinished traces are still sent.
	drain = 8 * time.Second
	// lastAnswers is how long requests may still finish after the context has ended.
	lastAnswers = 3 * time.Second
)

// job is a request that is not encoded yet.
type job struct {
	due    time.Time
	resend bool // once more after it is acknowledged
	encode func(*encoder) (*request, error)
}

// Run sends the load, and waits until every request is answered or given up. The
// end of ctx stops it early, and is no error: the record is still whole.
func Run(ctx context.Context, cfg Config) (Report, error) {
	if err := cfg.prepare(); err != nil {
		return Report{}, err
	}
	sources, err := cfg.sources()
	if err != nil {
		return Report{}, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	sending, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSending()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lastAnswers, stopSending) })()

	senders := make([]*sender, len(cfg.Regions))
	for i, region := range cfg.Regions {
		if senders[i], err = newSender(&cfg, region); err != nil {
			return Report{}, err
		}
		defer senders[i].close()
	}
	r := &run{Config: &cfg, sending: sending, meter: startMeter(cfg.OnSecond), encoders: make(chan *encoder, runtime.GOMAXPROCS(0)), fail: fail}
	for range cap(r.encoders) {
		r.encoders <- newEncoder(&cfg)
	}
	if cfg.Record != nil {
		r.record = sent.NewWriter(cfg.Record)
	}
	start := time.Now()
	for i, region := range cfg.Regions {
		for _, jobs := range sources(region, start) {
			r.tasks.Go(func() { r.pace(ctx, senders[i], jobs, start) })
		}
	}
	r.tasks.Wait()
	if r.record != nil {
		err = r.record.Close()
	}
	if cause := context.Cause(ctx); errors.Is(cause, errEncoding) {
		err = cause
	}
	return r.meter.stop(), err
}

var errEncoding = errors.New("cannot encode a request")

// prepare fills in the defaults, and refuses what cannot work.
func (c *Config) prepare() error {
	c.Protocol = cmp.Or(c.Protocol, GRPC)
	c.RetryFor = cmp.Or(c.RetryFor, 5*time.Minute)
	c.InFlight = cmp.Or(c.InFlight, 2048)
	if c.Compression == "" && c.direct() {
		c.Compression = uncompressed
	}
	c.Compression = cmp.Or(c.Compression, "gzip")
	if len(c.Replay) > 0 {
		c.Duration = cmp.Or(c.Duration, 10*time.Second)
	}
	switch {
	case compressors[c.Compression] == nil:
		return fmt.Errorf("unknown compression %q; use gzip, zstd, snappy or none", c.Compression)
	case !slices.Contains([]Protocol{GRPC, HTTP, JSON}, c.Protocol):
		return fmt.Errorf("unknown protocol %q; use grpc, http or json", c.Protocol)
	case len(c.Regions) == 0:
		return errors.New("there is no edge to send to")
	case c.Duration < 0 || c.RetryFor < 0 || c.InFlight < 0:
		return errors.New("the duration, the time to retry and the requests in flight cannot be negative")
	}
	c.Regions = slices.Clone(c.Regions)
	for i := range c.Regions {
		region := &c.Regions[i]
		region.Number = cmp.Or(region.Number, i+1)
		c.Workload.Regions = max(c.Workload.Regions, region.Number)
		if len(region.Nodes) == 0 || region.Number < 0 {
			return fmt.Errorf("region %s needs a node and a number from 1", region.Name)
		}
		for _, n := range region.Nodes {
			if c.Protocol == GRPC && n.GRPC == "" {
				return fmt.Errorf("a node of region %s has no gRPC address", region.Name)
			}
			if n.HTTP == "" && (c.Protocol != GRPC || !c.NoProfiles) {
				return fmt.Errorf("a node of region %s has no HTTP address, which profiles and the HTTP protocols need", region.Name)
			}
		}
	}
	return c.Workload.Validate()
}

// direct reports whether each instance has its own connection, and sends as an SDK does by default.
func (c *Config) direct() bool { return c.Workload.Variant == workload.Direct }

// sources returns what gives a region's streams of jobs, each in the order in which they are due.
func (c *Config) sources() (func(Region, time.Time) []iter.Seq[job], error) {
	if len(c.Replay) > 0 {
		files, err := readReplay(c.Replay)
		return func(_ Region, start time.Time) []iter.Seq[job] { return files.jobs(start, c.Duration, c.NoProfiles) }, err
	}
	g := workload.New(c.Workload)
	return func(region Region, start time.Time) []iter.Seq[job] {
		end := start.Add(cmp.Or(c.Duration, 100*365*24*time.Hour))
		streams := []iter.Seq[job]{batchJobs(g.Batches(region.Number-1, start, end), c.otherRegions(region))}
		if !c.NoProfiles {
			streams = append(streams, profileJobs(g.Profiles(region.Number-1, start, end)))
		}
		return streams
	}, nil
}

// otherRegions names the workload's regions, but for own. One that this process does not send to is r1, r2...
func (c *Config) otherRegions(own Region) []string {
	names := make([]string, c.Workload.Regions)
	for i := range names {
		names[i] = fmt.Sprint("r", i+1)
	}
	for _, r := range c.Regions {
		names[r.Number-1] = r.Name
	}
	names[own.Number-1] = ""
	return names
}

// run is the state that all regions share.
type run struct {
	*Config
	sending  context.Context
	fail     func(error)
	meter    *meter
	record   *sent.Writer
	encoders chan *encoder
	tasks    sync.WaitGroup
}

// pace starts each job when it is due, without waiting for earlier answers. Spans and profiles have different senders in a real
// region, so each stream has its own requests in flight. Otherwise refused profiles would keep spans from being offered.
func (r *run) pace(ctx context.Context, s *sender, jobs iter.Seq[job], start time.Time) {
	if r.Duration > 0 && len(r.Replay) == 0 { // a replay sends everything, however late
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, start.Add(r.Duration+drain))
		defer cancel()
	}
	slots := make(chan struct{}, r.InFlight)
	for j := range jobs {
		if !clock.Sleep(ctx, time.Until(j.due)) {
			return
		}
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		r.tasks.Go(func() {
			defer func() { <-slots }()
			r.do(s, j)
		})
	}
}

func (r *run) do(s *sender, j job) {
	enc := <-r.encoders
	req, err := j.encode(enc)
	r.encoders <- enc
	if err != nil {
		r.fail(fmt.Errorf("%w: %w", errEncoding, err))
		return
	}
	r.meter.started(time.Since(j.due))
	s.deliver(r.sending, req, r.meter)
	req.Behind = req.Sent.Sub(j.due)
	r.meter.ended(&req.Request)
	if r.record != nil {
		r.record.Add(&req.Request)
	}
	if j.resend && req.Outcome == sent.Acknowledged && clock.Sleep(r.sending, time.Second) {
		s.deliver(r.sending, req, r.meter) // the copy adds nothing to what must be counted
	}
}

// Package check holds the records of load generators against what a center's
// public routes return, promise by promise.
//
// It shares no counting, histogram or windowing code with the product, so that a
// fault there cannot hide itself.
package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"
)

// Config says what to check. Records and Center are required.
type Config struct {
	Records []string // files; they must hold everything sent to their regions during their windows
	Center  string   // a URL
	Client  *http.Client
	Token   string
	Regions []string // if not empty, other regions are left out
	// OtherSenders means that services which the records never mention are somebody else's.
	OtherSenders bool
	// ViaCollectors names those Records whose load was sent to Collectors. A Collector answers from its own queue,
	// so only the other records tell when a region took nothing.
	ViaCollectors []string

	Window time.Duration // by default, what the center's list of windows shows
	Grace  time.Duration // 20 s by default
	Wait   time.Duration // for pending windows; 5 minutes by default

	MaxError      float64       // of p50 and p99; 0.05 by default
	MaxAge        time.Duration // 110 s by default
	DenyCoarsened bool          // a coarsened window fails

	Export Exporter // if nil, regenerated traces are not checked
	// ExportSpans is the largest window that is exported whole; a million by default.
	// Of a region with a larger one, ExportSamples services of one window each are; 3 by default.
	ExportSpans, ExportSamples int

	Progress func(string) // may be nil
}

// Run checks the records. An error means that it could not tell; what failed is in the Result.
func Run(ctx context.Context, cfg Config) (*Result, error) {
	cfg.Grace = cmp.Or(cfg.Grace, 20*time.Second)
	cfg.Wait = cmp.Or(cfg.Wait, 5*time.Minute)
	cfg.MaxError = cmp.Or(cfg.MaxError, 0.05)
	cfg.MaxAge = cmp.Or(cfg.MaxAge, 110*time.Second)
	cfg.ExportSpans = cmp.Or(cfg.ExportSpans, 1_000_000)
	cfg.ExportSamples = cmp.Or(max(cfg.ExportSamples, 0), 3)
	if cfg.Window < 0 || cfg.Window%time.Second != 0 {
		return nil, fmt.Errorf("the window must be whole seconds, not %v", cfg.Window)
	}
	if cfg.Progress == nil {
		cfg.Progress = func(string) {}
	}
	records, err := recordedRegions(cfg.Records)
	if err != nil {
		return nil, err
	}
	regions := slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(records))...))))
	for _, name := range cfg.Regions {
		if !slices.Contains(regions, name) {
			return nil, fmt.Errorf("the records hold nothing for region %q, only for %q", name, regions)
		}
	}
	if len(cfg.Regions) > 0 {
		regions = cfg.Regions
	}
	if len(regions) == 0 {
		return nil, errors.New("the records hold no request")
	}
	result := newResult()
	for _, name := range regions { // one at a time, to bound memory
		c := &checker{Config: &cfg, Result: result, region: name}
		if err := c.run(ctx, records); err != nil {
			return nil, fmt.Errorf("region %s: %w", name, err)
		}
	}
	if result.conclude(); result.Passed && result.unchecked != "" {
		return nil, fmt.Errorf("region %s: every window of the records has expired at the center, so nothing can be compared", result.unchecked)
	}
	return result, nil
}

// checker checks one region. Windows are named by their start, in Unix seconds.
type checker struct {
	*Config
	*Result
	region   string
	deadline time.Time
	want     *expected
	listed   []window // as the center last gave them

	countedOnly map[senderAt]int64 // the spans that have yet to excuse a call; see excuse
}

func (c *checker) run(ctx context.Context, records map[string][]string) error {
	c.deadline = time.Now().Add(c.Wait)
	length, err := c.windowLength(ctx)
	if err != nil {
		return err
	}
	c.Progress("reading the records of " + c.region)
	if c.want, err = expect(records, c.ViaCollectors, c.region, length, int64(c.Grace/time.Second)); err != nil {
		return err
	}
	if err := c.await(ctx); err != nil {
		return err
	}
	c.checkRequests()
	c.checkOrder()
	c.checkAge()
	var shown []int64
	for _, start := range c.want.starts() {
		if !c.checkState(start) {
			continue
		}
		shown = append(shown, start)
		c.Progress("checking " + c.place(start))
		for _, step := range []func(context.Context, int64) error{c.checkOperations, c.checkRows, c.checkProfiles} {
			if err := step(ctx, start); err != nil {
				return err
			}
		}
	}
	if len(shown) == 0 {
		c.unchecked = c.region
	}
	if len(shown) == len(c.want.windows) {
		c.checkDrifting()
	}
	if err := c.checkEdges(ctx, shown); err != nil {
		return err
	}
	return c.checkExport(ctx, slices.DeleteFunc(shown, c.sumsOnly))
}

// place names a window in a message.
func (c *checker) place(start int64) string {
	return c.region + " " + time.Unix(start, 0).UTC().Format(time.RFC3339)
}

// Package workload simulates a large microservice system, and gives its traffic
// as whole traces, as the OTLP batches that its services would send, and as CPU
// profiles.
//
// Traffic is a pure function of the Config and of absolute time. So any date can
// be generated as fast as the CPU goes, ranges of time can be generated in
// parallel, and processes on different machines agree on the traces that cross
// between their regions without talking.
package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// Variant names a workload.
type Variant string

// The workloads. Each differs from Reference only as its comment says.
const (
	Reference    Variant = "reference"
	Fat          Variant = "fat"           // 4 KB spans
	SmallBatches Variant = "small-batches" // at most 50 spans a batch
	ManyProfiles Variant = "many-profiles" // 10 profiled instances a service
	Incident     Variant = "incident"      // three planted causes; see Generator.Causes
	Cardinality  Variant = "cardinality"   // Names, Values, Keys and Shapes at once
	Messy        Variant = "messy"         // skewed and bad clocks, late, lost and resent spans, long traces
	Fleet        Variant = "fleet"         // outside peers, staging, namespaces, rollouts, 4xx, old names, sampling and links
	Direct       Variant = "direct"        // small spans and traces, sent by each instance for itself
	Names        Variant = "names"         // one service gives each span a new name: 1 in 29 of all spans
	Values       Variant = "values"        // one service has a unique value in every attribute
	Keys         Variant = "keys"          // one service uses 5,000 attribute keys
	Shapes       Variant = "shapes"        // every trace of one service has a new shape
	Giant        Variant = "giant"         // one more trace each minute, of 500,001 spans
	Hot          Variant = "hot"           // one operation has 90% of the spans
)

// Variants lists every workload.
var Variants = []Variant{Reference, Fat, SmallBatches, ManyProfiles, Incident, Cardinality, Messy, Fleet, Direct, Names, Values, Keys, Shapes, Giant, Hot}

// Sizes of the reference workload.
const (
	ReferenceRate     = 500_000
	ReferenceServices = 2100
	// SmallServices is a topology that suits the demo and tests.
	SmallServices = 24

	minServices = 2 * tiers
	maxServices = 20_000
	maxRegions  = 255
	maxProfiled = 1000
)

// Config selects a workload. The zero value is one region of the reference workload.
type Config struct {
	Seed           uint64 // decides the topology as well as the traffic
	Variant        Variant
	SpansPerSecond float64 // in each region
	// Regions is how many regions the system has. They are numbered from 0. With
	// more than one, 5% of the traces cross a border.
	Regions  int
	Services int
	// Profiled is how many instances of each service send profiles. Zero leaves that to the variant.
	Profiled int
	// Part and Parts keep only one share of the traces and profiles. Parts 0 to
	// Parts-1 add up to the whole workload.
	Part, Parts int
	// Onset is when the causes of Incident begin. Zero means always.
	Onset time.Time
}

func (c Config) withDefaults() Config {
	c.Variant = cmp.Or(c.Variant, Reference)
	c.SpansPerSecond = cmp.Or(c.SpansPerSecond, ReferenceRate)
	c.Regions = cmp.Or(c.Regions, 1)
	c.Services = cmp.Or(c.Services, ReferenceServices)
	c.Parts = cmp.Or(c.Parts, 1)
	return c
}

// Validate says what is wrong with c, if anything.
func (c Config) Validate() error {
	switch c = c.withDefaults(); {
	case !slices.Contains(Variants, c.Variant):
		return fmt.Errorf("unknown variant %q; the variants are %v", c.Variant, Variants)
	case !(c.SpansPerSecond > 0 && c.SpansPerSecond <= 1e8):
		return fmt.Errorf("the rate must be above 0 and at most 100 million spans/s, not %v", c.SpansPerSecond)
	case c.Regions < 1 || c.Regions > maxRegions:
		return fmt.Errorf("regions must be from 1 to %d, not %d", maxRegions, c.Regions)
	case c.Services < minServices || c.Services > maxServices:
		return fmt.Errorf("services must be from %d to %d, not %d", minServices, maxServices, c.Services)
	case c.Profiled < 0 || c.Profiled > maxProfiled:
		return fmt.Errorf("the profiled instances must be from 1 to %d, not %d", maxProfiled, c.Profiled)
	case c.Part < 0 || c.Part >= c.Parts:
		return fmt.Errorf("there is no part %d of %d; parts are numbered from 0", c.Part, c.Parts)
	}
	return nil
}

// Generator makes one workload. It is safe for concurrent use.
type Generator struct {
	cfg       Config
	salt      uint64 // keeps the trace ids of different workloads apart
	services  []*service
	ops       []*op
	flows     []*flow // the first is the ordinary traffic
	failScale float64 // brings errors to their share
	causes    []Cause
	offenders []string
	corpus    string // of Fat's payloads
}

// New builds the system that cfg describes. It panics if cfg is not valid.
func New(cfg Config) *Generator {
	if err := cfg.Validate(); err != nil {
		panic("workload: " + err.Error())
	}
	cfg = cfg.withDefaults()
	g := &Generator{cfg: cfg, failScale: 1}
	g.salt = hash(cfg.Seed, xxh3.HashString(string(cfg.Variant)), math.Float64bits(cfg.SpansPerSecond), uint64(cfg.Services))
	b := newBuilder(g)
	g.flows = []*flow{{entries: b.build()}}
	g.calibrate()
	b.applyVariant()
	return g
}

// Config returns the configuration, with its defaults filled in.
func (g *Generator) Config() Config { return g.cfg }

// Cause is a planted fault: the spans of Service whose attribute Key, on the span
// or on its resource, has Value fail or are slow.
type Cause struct {
	Service, Key, Value string
	FailRate            float64 // added to each server span's chance of failing
	Slowdown            float64 // factor on the service's own time; 1 if not slow
	HotFunction         string  // if set, it appears in the service's profiles and adds about 30% to its CPU
}

// Causes returns what Incident plants, in three busy services: a canary version
// with 1% of the traffic that fails, a zone that is slow, and a tenant that is both.
func (g *Generator) Causes() []Cause { return g.causes }

// Offenders names the services that blow up in this variant.
func (g *Generator) Offenders() []string { return g.offenders }

// hash mixes its arguments into 64 random-looking bits.
func hash(words ...uint64) uint64 {
	h := uint64(0x243f6a8885a308d3)
	for _, w := range words {
		h = (h ^ w) + 0x9e3779b97f4a7c15
		h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
		h = (h ^ h>>27) * 0x94d049bb133111eb
		h ^= h >> 31
	}
	return h
}

// unit maps a hash to [0, 1).
func unit(h uint64) float64 { return float64(h>>11) / (1 << 53) }

// zipf maps u in [0, 1) to a rank below n, whose chance falls as about 1/(rank+1).
func zipf(u float64, n int) int { return min(int(math.Exp(u*math.Log(float64(n+1))))-1, n-1) }

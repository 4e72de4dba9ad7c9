package workload

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/google/pprof/profile"
	"github.com/zeebo/xxh3"
)

const (
	profilePeriod = 10 * time.Second
	samplePeriod  = int64(10 * time.Millisecond)

	stacksPerService = 6000 // that can ever be sampled
	ownFunctions     = 1500 // of a service
	libraryFunctions = 5000 // of a language, shared by its services
	maxDepth         = 64
)

// Profile is one instance's CPU profile of the 10 s before End.
type Profile struct {
	Service    string
	Labels     map[string]string // service_name, version and instance
	Start, End time.Time

	service *service
	code    uint64 // seeds the service's functions and stacks
	seed    uint64 // seeds the samples
	hot     bool   // the service's cause has begun, and shows in profiles
}

// Profiles yields, in order, a region's profiles that end in [from, to). They cost
// little until they are built.
func (g *Generator) Profiles(region int, from, to time.Time) iter.Seq[*Profile] {
	type source struct {
		service  *service
		instance int
		phase    time.Duration
	}
	instances := 1
	if g.cfg.Variant == ManyProfiles {
		instances = 10
	}
	var sources []source
	for i := g.cfg.Part; i < len(g.services)*instances; i += g.cfg.Parts {
		phase := time.Duration(hash(g.cfg.Seed, uint64(region), uint64(i)) % uint64(profilePeriod))
		sources = append(sources, source{g.services[i/instances], i % instances, phase})
	}
	slices.SortStableFunc(sources, func(a, b source) int { return cmp.Compare(a.phase, b.phase) })
	return func(yield func(*Profile) bool) {
		for round := from.Truncate(profilePeriod); round.Before(to); round = round.Add(profilePeriod) {
			for _, s := range sources {
				if end := round.Add(s.phase); !end.Before(from) && end.Before(to) && !yield(g.newProfile(s.service, region, s.instance, end)) {
					return
				}
			}
		}
	}
}

func (g *Generator) newProfile(s *service, region, instance int, end time.Time) *Profile {
	return &Profile{Service: s.name, Start: end.Add(-profilePeriod), End: end, service: s,
		Labels: map[string]string{"service_name": s.name, "version": g.version(s, instance%s.instances), "instance": s.name + "-" + string(rune('0'+instance))},
		hot:    s.cause != nil && s.cause.HotFunction != "" && end.After(g.cfg.Onset),
		code:   hash(g.cfg.Seed, uint64(s.index), 7),
		seed:   hash(g.salt, uint64(s.index), uint64(region), uint64(instance), uint64(end.UnixNano()))}
}

// Build samples the profile. It has 300 to 600 stacks, and the sample types
// samples/count and cpu/nanoseconds. Busy services use more CPU.
func (p *Profile) Build() *profile.Profile {
	r := rand.New(rand.NewPCG(p.seed, 5))
	b := profileBuilder{Profile: p, language: xxh3.HashString(p.service.language), functions: map[frame]*profile.Function{},
		locations: map[frame]*profile.Location{}, stacks: map[int][]frame{}}
	cpu := &profile.ValueType{Type: "cpu", Unit: "nanoseconds"}
	b.out = &profile.Profile{SampleType: []*profile.ValueType{{Type: "samples", Unit: "count"}, cpu}, PeriodType: cpu, Period: samplePeriod,
		TimeNanos: p.Start.UnixNano(), DurationNanos: int64(profilePeriod),
		Mapping: []*profile.Mapping{{ID: 1, Start: 0x400000, Limit: 1 << 32, File: "/app/" + p.Service, HasFunctions: true}}}
	samples, cores := map[int]*profile.Sample{}, 1+p.service.share*1500
	for want := 330 + int(p.code%241) + r.IntN(61) - 30; len(samples) < want; {
		// The head is a little flatter than a Zipf law, as in real profiles.
		rank := zipf(math.Pow(r.Float64(), 0.85), stacksPerService)
		if samples[rank] == nil {
			samples[rank] = b.sample(rank)
		}
		n := int64(cores + r.Float64())
		samples[rank].Value[0] += n
		samples[rank].Value[1] += n * samplePeriod
	}
	if p.hot {
		b.addHotStack()
	}
	return b.out
}

// addHotStack has the service's most popular stack call the planted function.
func (b *profileBuilder) addHotStack() {
	var total int64
	for _, s := range b.out.Sample {
		total += s.Value[0]
	}
	hot := frame{function: 2 * (ownFunctions + libraryFunctions)} // no call site leads to it
	fn := b.function(hot.function)
	fn.Name, fn.SystemName = b.service.cause.HotFunction, b.service.cause.HotFunction
	s, n := b.sample(0), total*3/10
	s.Location, s.Value = slices.Insert(s.Location, 0, b.location(hot)), []int64{n, n * samplePeriod}
}

// frame is a place in a function.
type frame struct {
	function int32 // from ownFunctions up, one of the library
	line     int32
}

type profileBuilder struct {
	*Profile
	language  uint64
	out       *profile.Profile
	functions map[frame]*profile.Function
	locations map[frame]*profile.Location
	stacks    map[int][]frame
}

// stack returns the service's stack of a rank, root first. Each branches off a more
// popular one and goes on along the call graph, so together they form a tree.
func (b *profileBuilder) stack(rank int) []frame {
	if s, ok := b.stacks[rank]; ok {
		return s
	}
	h := hash(b.code, uint64(rank))
	s, more := []frame{{function: ownFunctions}}, 14
	if rank > 0 {
		trunk := b.stack(zipf(math.Sqrt(unit(h)), rank))
		keep := min(max(len(trunk)-zipf(unit(hash(h, 1)), len(trunk)), 3), maxDepth-8)
		s, more = slices.Clone(trunk[:keep]), 1+int(h>>3%6)
	}
	for i := range more {
		last, site := &s[len(s)-1], int32(zipf(unit(hash(h, 2, uint64(i))), 3))
		if i == 0 && rank > 0 {
			site = int32(h >> 20 % 12)
		}
		last.line = 1 + site
		s = append(s, frame{function: b.callee(*last, len(s))})
	}
	b.stacks[rank] = s
	return s
}

// callee is the function that a call site calls. A stack starts in a framework,
// runs through the service's own code, and ends in libraries.
func (b *profileBuilder) callee(site frame, depth int) int32 {
	h := hash(b.language, uint64(site.function), uint64(site.line))
	if site.function < ownFunctions || depth == 4 {
		if h = hash(h, b.code); h%4 > 0 || depth == 4 {
			return int32(unit(h) * unit(hash(h)) * ownFunctions)
		}
	}
	return ownFunctions + 1 + int32(zipf(math.Sqrt(unit(h)), libraryFunctions))
}

func (b *profileBuilder) sample(rank int) *profile.Sample {
	frames := b.stack(rank)
	s := &profile.Sample{Value: make([]int64, 2), Location: make([]*profile.Location, 0, len(frames))}
	for _, f := range slices.Backward(frames) {
		s.Location = append(s.Location, b.location(f))
	}
	b.out.Sample = append(b.out.Sample, s)
	return s
}

func (b *profileBuilder) location(f frame) *profile.Location {
	l := b.locations[f]
	if l == nil {
		fn := b.function(f.function)
		l = &profile.Location{ID: uint64(len(b.out.Location) + 1), Mapping: b.out.Mapping[0], Address: 0x400000 + uint64(f.function)<<10 + uint64(f.line)*52,
			Line: []profile.Line{{Function: fn, Line: fn.StartLine + 3*int64(f.line)}}}
		b.locations[f], b.out.Location = l, append(b.out.Location, l)
	}
	return l
}

func (b *profileBuilder) function(id int32) *profile.Function {
	fn := b.functions[frame{function: id}]
	if fn != nil {
		return fn
	}
	// Neighbouring functions share a type and a file, and neighbouring types a package.
	seed, module := b.code, "kestrelway/"+b.Service
	if id >= ownFunctions {
		seed = b.language
		module = "oss/" + pickWord(roles, hash(seed, uint64(id/200))) + "kit"
	}
	h, file := hash(seed, uint64(id), 1), hash(seed, uint64(id/6), 2)
	pkg := module + "/" + pickWord(nouns, hash(seed, uint64(id/40), 3))
	typ := title(pickWord(nouns, file)) + title(pickWord(roles, file>>16))
	method := pickWord(verbs, h) + title(pickWord(nouns, h>>16)) + pickWord(facets, h>>32)
	fn = &profile.Function{ID: uint64(len(b.out.Function) + 1), StartLine: int64(10 + h>>40%600)}
	switch b.service.language {
	case "go":
		fn.Name, fn.Filename = pkg+".(*"+typ+")."+method, pkg+"/"+strings.ToLower(typ)+".go"
	case "java":
		fn.Name, fn.Filename = "com/"+pkg+"/"+typ+"."+method, typ+".java"
	case "python":
		fn.Name, fn.Filename = typ+"."+strings.ToLower(method), pkg+"/"+strings.ToLower(typ)+".py"
	default:
		fn.Name, fn.Filename = typ+"."+method, pkg+"/"+typ+".js"
	}
	fn.SystemName = fn.Name
	b.functions[frame{function: id}], b.out.Function = fn, append(b.out.Function, fn)
	return fn
}

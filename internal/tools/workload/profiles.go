package workload

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/google/pprof/profile"
)

const (
	profilePeriod = 10 * time.Second
	samplePeriod  = int64(10 * time.Millisecond)

	stacksPerService = 6000                                  // that can ever be sampled
	ownFunctions     = 1500                                  // of a service
	libraryFunctions = 5000                                  // of a language, shared by its services
	hotFunction      = 2 * (ownFunctions + libraryFunctions) // no call site leads to it
	callSites        = 12                                    // of a function
	maxDepth         = 64
)

// Profile is one instance's CPU profile of the 10 s before End.
type Profile struct {
	Service    string
	Labels     map[string]string // service_name, version and instance
	Start, End time.Time

	// Ignored is how many uploads of other types, such as the heap's, its SDK sends with it.
	Ignored int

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
	instances = cmp.Or(g.cfg.Profiled, instances)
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
	ignored := 0
	if g.cfg.Variant == Direct {
		ignored = 3
	}
	return &Profile{Ignored: ignored, Service: s.name, Start: end.Add(-profilePeriod), End: end, service: s,
		Labels: map[string]string{"service_name": s.name, "version": g.version(s, instance%s.instances), "instance": s.name + "-" + strconv.Itoa(instance)},
		hot:    s.cause != nil && s.cause.HotFunction != "" && end.After(g.cfg.Onset),
		code:   hash(g.cfg.Seed, uint64(s.index), 7),
		seed:   hash(g.salt, uint64(s.index), uint64(region), uint64(instance), uint64(end.UnixNano()))}
}

// Build returns the profile as an object. Append is several times quicker.
func (p *Profile) Build() *profile.Profile {
	pprof, _, _ := p.Append(nil)
	built, err := profile.ParseUncompressed(pprof)
	if err != nil {
		panic("BUG: a generated profile is not valid: " + err.Error())
	}
	return built
}

// Append samples the profile, and appends it as an uncompressed pprof. It has 300
// to 600 stacks, and the sample types samples/count and cpu/nanoseconds, whose
// totals it returns. Busy services use more CPU.
func (p *Profile) Append(dst []byte) (pprof []byte, samples, nanos int64) {
	r := rand.New(rand.NewPCG(p.seed, 5))
	b := newProfileBuilder(p)
	defer profileBuilders.Put(b)
	cores := 1 + p.service.share*1500
	for want := 330 + int(p.code%241) + r.IntN(61) - 30; len(b.ranks) < want; {
		// The head is a little flatter than a Zipf law, as in real profiles.
		rank := zipf(math.Pow(r.Float64(), 0.85), stacksPerService)
		if b.counts[rank] == 0 {
			b.ranks = append(b.ranks, rank)
		}
		n := int64(cores + r.Float64())
		b.counts[rank] += n
		samples += n
	}
	for _, rank := range b.ranks {
		b.sample(b.stack(rank), b.counts[rank])
	}
	if p.hot { // the service's most popular stack calls the planted function
		n := samples * 3 / 10
		b.sample(append(slices.Clip(b.stack(0)), frame{function: hotFunction}), n)
		samples += n
	}
	return b.finish(dst), samples, samples * samplePeriod
}

// frame is a place in a function.
type frame struct {
	function int32 // from ownFunctions up, one of the library
	line     int32
}

// stack returns the service's stack of a rank, root first. Each branches off a more
// popular one and goes on along the call graph, so together they form a tree.
func (b *profileBuilder) stack(rank int) []frame {
	if at := b.stacks[rank]; at.to > 0 {
		return b.frames[at.from:at.to]
	}
	h := hash(b.code, uint64(rank))
	start, more := []frame{{function: ownFunctions}}, 14
	if rank > 0 {
		trunk := b.stack(zipf(math.Sqrt(unit(h)), rank))
		keep := min(max(len(trunk)-zipf(unit(hash(h, 1)), len(trunk)), 3), maxDepth-8)
		start, more = trunk[:keep], 1+int(h>>3%6)
	}
	from, s := len(b.frames), b.frames
	s = append(s, start...)
	for i := range more {
		last, site := &s[len(s)-1], int32(zipf(unit(hash(h, 2, uint64(i))), 3))
		if i == 0 && rank > 0 {
			site = int32(h >> 20 % callSites)
		}
		last.line = 1 + site
		s = append(s, frame{function: b.callee(*last, len(s)-from)})
	}
	b.frames, b.stacks[rank] = s, frameRange{int32(from), int32(len(s))}
	return s[from:]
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

// describe returns a function's name, file and first line. The text is valid until the next call.
func (b *profileBuilder) describe(id int32) (name, file []byte, line uint64) {
	// Neighbouring functions share a type and a file, and neighbouring types a package.
	seed, pkg := b.code, appendAll(b.pkg[:0], "kestrelway/", b.Service)
	if id >= ownFunctions {
		seed = b.language
		pkg = appendAll(pkg[:0], "oss/", pickWord(roles, hash(seed, uint64(id/200))), "kit")
	}
	h, inFile := hash(seed, uint64(id), 1), hash(seed, uint64(id/6), 2)
	pkg = appendAll(pkg, "/", pickWord(nouns, hash(seed, uint64(id/40), 3)))
	noun, role := pickWord(nouns, inFile), pickWord(roles, inFile>>16)
	typ := appendTitle(appendTitle(b.typ[:0], noun), role)
	method := appendAll(appendTitle(appendAll(b.method[:0], pickWord(verbs, h)), pickWord(nouns, h>>16)), pickWord(facets, h>>32))
	p, t, m := string(pkg), string(typ), string(method)
	name, file = b.name[:0], b.file[:0]
	switch b.service.language {
	case "go":
		name, file = appendAll(name, p, ".(*", t, ").", m), appendAll(file, p, "/", noun, role, ".go")
	case "java":
		name, file = appendAll(name, "com/", p, "/", t, ".", m), appendAll(file, t, ".java")
	case "python":
		name, file = appendAll(name, t, ".", strings.ToLower(m)), appendAll(file, p, "/", noun, role, ".py")
	default:
		name, file = appendAll(name, t, ".", m), appendAll(file, p, "/", t, ".js")
	}
	if id == hotFunction {
		name = append(name[:0], b.service.cause.HotFunction...)
	}
	return name, file, 10 + h>>40%600
}

func appendAll(dst []byte, words ...string) []byte {
	for _, word := range words {
		dst = append(dst, word...)
	}
	return dst
}

func appendTitle(dst []byte, word string) []byte {
	return append(append(dst, byte(unicode.ToUpper(rune(word[0])))), word[1:]...)
}

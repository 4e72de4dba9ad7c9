package stacks

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/google/pprof/profile"
	"google.golang.org/protobuf/encoding/protowire"
)

func cpuSample() *profile.Profile {
	return oneSample(10, []int64{3, 30}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds")
}

// sizedField encodes a protobuf field that holds some bytes.
func sizedField(number protowire.Number, content string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), content))
}

func allocatedBy(fn func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	fn()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestDroppingAgreesWithGooglesReader(t *testing.T) {
	names := []string{"main", "work", "", "malloc", ".malloc", "malloc(int)", "tc_new", "tc_kept", "a::operator()(int)", "a::operator(x)",
		"(anonymous namespace)::f(int)", "(anonymous namespace)::g", "free_list", "xfree"}
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 3))
		p := cpuSample()
		p.DropFrames, p.KeepFrames = `malloc|tc_.*|a::operator\(\)|\(anonymous namespace\)::f|free`, []string{"", "tc_k.{3}"}[seed%2]
		for range 30 {
			l := addLocation(p, names[r.IntN(len(names))])
			for l.Address = r.Uint64N(99); r.IntN(2) == 0; {
				l.Line = append(l.Line, profile.Line{Function: p.Function[r.IntN(len(p.Function))]})
			}
		}
		for range 30 {
			s := &profile.Sample{Value: []int64{1, 10}}
			for range r.IntN(8) {
				s.Location = append(s.Location, p.Location[r.IntN(len(p.Location))])
			}
			p.Sample = append(p.Sample, s)
		}
		got := stacksOf(seriesOf(t, must(Compact(marshal(p), Meta{})))...)
		must(0, p.RemoveUninteresting())
		p.DropFrames = ""
		if want := stacksOf(seriesOf(t, must(Compact(marshal(p), Meta{})))...); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("seed %d:\n got %v\nwant %v", seed, got, want)
		}
	}
}

func TestSharedTextIsNotCopiedForEachUse(t *testing.T) {
	long := strings.Repeat("A\xff", 1<<19)
	for name, change := range map[string]func(*profile.Profile, *Meta) (more string){
		"a label": func(_ *profile.Profile, m *Meta) string {
			m.Labels = map[string]string{"service_name": strings.Repeat(long, 32)}
			return ""
		},
		"a mapped file": func(p *profile.Profile, _ *Meta) string {
			p.Mapping[0].File = long
			for range 100 {
				addLocation(p, "").Line = nil
			}
			return ""
		},
		"a sample type": func(p *profile.Profile, _ *Meta) string {
			for range 100 {
				p.SampleType, p.Sample[0].Value = append(p.SampleType, &profile.ValueType{Type: long}), append(p.Sample[0].Value, 0)
			}
			return ""
		},
		"labels beside drop_frames": func(p *profile.Profile, _ *Meta) string {
			p.DropFrames = "malloc"
			return sizedField(fieldSample, "\x10\x00\x10\x00"+strings.Repeat(sizedField(3, ""), 500_000))
		},
		"a location in samples that have no time": func(p *profile.Profile, _ *Meta) string {
			l := addLocation(p, "g")
			l.Line = slices.Repeat(l.Line, 2000)
			p.Sample = append(p.Sample, &profile.Sample{Value: []int64{0, 0}, Location: slices.Repeat([]*profile.Location{l}, 2000)})
			return ""
		},
	} {
		p, meta := cpuSample(), Meta{}
		more := change(p, &meta)
		pprof := append(marshal(p), more...)
		var c Compacted
		if n := allocatedBy(func() { c = must(Compact(pprof, meta)) }); n > 8<<20 || must(SamplesOf(c.Body)) != 3 {
			t.Errorf("%s: %d MiB were allocated for %d samples", name, n>>20, must(SamplesOf(c.Body)))
		}
	}
}

func TestCostlyProfilesAreRefused(t *testing.T) {
	dropping := func(pattern, name string) func(*profile.Profile) {
		return func(p *profile.Profile) { p.DropFrames, p.Function[0].Name = pattern, name }
	}
	for name, change := range map[string]func(*profile.Profile){
		"counted repeats":         dropping(strings.Repeat("(?:a?){1000}", 300), "f"),
		"a long match":            dropping("a*|"+strings.Repeat("b{1000}", 10), strings.Repeat("a", 40_000)),
		"ranges that ignore case": dropping("(?i)"+strings.Repeat("[B-\U0001e942]", 600), "f"),
		"namesakes with long paths": func(p *profile.Profile) {
			for i := range 3000 {
				addLocation(p, source{name: strings.Repeat("n", 1000), file: fmt.Sprint(i%2, strings.Repeat("/d", 70))}.symbol())
			}
		},
	} {
		p := cpuSample()
		change(p)
		if _, err := Compact(marshal(p), Meta{}); !errors.Is(err, ErrTooLarge) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A full request of real profiles stays within the limits, also with a pattern that reads the whole of every name.
func TestRealProfilesAreFarFromARequestsLimits(t *testing.T) {
	raw, _ := realProfiles(t, "*")
	for i, pprof := range raw {
		p := must(profile.ParseData(pprof))
		p.DropFrames = `calloc|malloc|free|(__)?posix_memalign|tcmalloc::.*|runtime\..*|operator new(\[\])?|.*Unwind.*`
		var spent Spent
		pprof = marshal(p)
		first := must(Compact(pprof, Meta{Spent: &spent}))
		once, copies := spent, 64<<20/len(pprof)
		if once.frames*copies > maxRequestFrames/2 || once.nodes*copies > maxRequestNodes/2 || once.text*copies > maxRequestText/2 || once.steps > maxDropSteps/16 {
			t.Errorf("profile %d, of %d bytes: %d frames, %d nodes, %d of text, %d steps", i, len(pprof), once.frames, once.nodes, once.text, once.steps)
		}
		if again := must(Compact(pprof, Meta{Spent: &spent})); spent.steps != once.steps || !bytes.Equal(first.Body, again.Body) {
			t.Errorf("profile %d was matched again, or came out otherwise", i)
		}
	}
}

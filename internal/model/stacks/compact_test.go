package stacks

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/pprof/profile"
	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/span"
)

// seriesOf returns what a model holds after one profile.
func seriesOf(t testing.TB, c Compacted) []*Series {
	b := tableOf(t, 1<<30, c.Body).Encode("s", 0, heavy)
	return must(Decode(b.Symbols, b.Data, nil))
}

func stacksOf(all ...*Series) map[string]uint64 {
	m, out := NewMerger(), map[string]uint64{}
	for _, s := range all {
		m.Add("s", s)
	}
	m.Stacks(func(s Stack) { out[strings.Join(s.Frames, ";")] += s.Samples })
	return out
}

// oneSample is a profile whose types, the last being the period's, are written as "type/unit".
func oneSample(period int64, values []int64, types ...string) *profile.Profile {
	p := &profile.Profile{Period: period, Mapping: []*profile.Mapping{{ID: 1}}}
	for _, t := range types {
		name, unit, _ := strings.Cut(t, "/")
		p.SampleType = append(p.SampleType, &profile.ValueType{Type: name, Unit: unit})
	}
	p.SampleType, p.PeriodType = p.SampleType[:len(values)], p.SampleType[len(values)]
	p.Sample = []*profile.Sample{{Location: []*profile.Location{addLocation(p, "f")}, Value: values}}
	return p
}

func preferring(typ string, p *profile.Profile) *profile.Profile {
	p.DefaultSampleType = typ
	return p
}

func TestSampleTypes(t *testing.T) {
	type total struct {
		typ            string
		samples, nanos uint64
	}
	for name, c := range map[string]struct {
		p    *profile.Profile
		want []total
	}{
		"Go": {oneSample(10, []int64{3, 30}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds"), []total{{CPU, 3, 30}}},
		"a count for each type": {oneSample(10, []int64{1, 10, 9, 90}, "cpu-samples/count", "cpu-time/nanoseconds", "wall-samples/count", "wall-time/nanoseconds", "cpu/nanoseconds"),
			[]total{{CPU, 1, 10}, {Wall, 9, 90}}},
		"only a count for each type": {oneSample(10, []int64{1, 9}, "cpu-samples/count", "wall-samples/count", "cpu/nanoseconds"), []total{{CPU, 1, 10}, {Wall, 9, 90}}},
		"Node, wall and CPU": {oneSample(10, []int64{3, 31, 7}, "samples/count", "wall/nanoseconds", "cpu/nanoseconds", "wall/nanoseconds"),
			[]total{{CPU, 3, 7}, {Wall, 3, 31}}},
		"microseconds":                 {oneSample(10, []int64{3, 30}, "sample/count", "wall/microseconds", "wall/microseconds"), []total{{Wall, 3, 30_000}}},
		"counts and a period":          {oneSample(5, []int64{3}, "samples/count", "wall/milliseconds"), []total{{Wall, 3, 15e6}}},
		"counts alone":                 {oneSample(0, []int64{3}, "samples/count", "/"), []total{{CPU, 3, 3e6}}},
		"time alone":                   {oneSample(10, []int64{30}, "cpu/nanoseconds", "cpu/nanoseconds"), []total{{CPU, 3, 30}}},
		"allocations first":            {oneSample(10, []int64{99, 30, 3}, "alloc-samples/count", "cpu-time/nanoseconds", "cpu-samples/count", "cpu-time/nanoseconds"), []total{{CPU, 3, 30}}},
		"samples that took 0 s":        {oneSample(10, []int64{3, 0}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds"), []total{{CPU, 3, 0}}},
		"short units":                  {oneSample(10, []int64{30}, "cpu/ms", "cpu/ms"), []total{{CPU, 3, 30e6}}},
		"the default of two":           {preferring("cpu", oneSample(10, []int64{3, 20, 30}, "samples/count", "cpu_user/ns", "cpu/ns", "cpu/ns")), []total{{CPU, 3, 30}}},
		"a period of 1 ns":             {oneSample(1, []int64{3e9}, "cpu/nanoseconds", "cpu/nanoseconds"), []total{{CPU, 0, 3e9}}},
		"fgprof":                       {oneSample(0, []int64{6, 60}, "samples/count", "time/nanoseconds", "/"), []total{{Wall, 6, 60}}},
		"time of the period's type":    {oneSample(10, []int64{6, 61}, "samples/count", "time/nanoseconds", "cpu/nanoseconds"), []total{{CPU, 6, 61}}},
		"samples in a unit of time":    {oneSample(10, []int64{30}, "samples/ms", "cpu/ms"), []total{{CPU, 3, 30e6}}},
		"Julia":                        {preferring("events", oneSample(10, []int64{3, 7}, "events/count", "stack_depth/count", "cpu/ns")), []total{{CPU, 3, 30}}},
		"Julia, with no default":       {oneSample(10, []int64{3, 7}, "events/count", "stack_depth/count", "cpu/ns"), []total{{CPU, 3, 30}}},
		"the default of two counts":    {preferring("hits", oneSample(10, []int64{7, 3}, "lines/count", "hits/count", "wall/ns")), []total{{Wall, 3, 30}}},
		"counts beside allocations":    {oneSample(10, []int64{3, 7}, "hits/count", "alloc_space/bytes", "cpu/ns"), []total{{CPU, 3, 30}}},
		"perf's cycles":                {oneSample(0, []int64{3, 7e9}, "cycles:u_sample/count", "cycles:u_event/count", "/"), []total{{CPU, 3, 3e6}}},
		"simpleperf":                   {oneSample(0, []int64{3, 70}, "task-clock_samples/samples", "task-clock/nanoseconds", "/"), []total{{CPU, 3, 70}}},
		"async-profiler's perf_events": {oneSample(10, []int64{3}, "perf_events/count", "perf_events/ns"), []total{{CPU, 3, 30}}},
		"its perf_events in all":       {oneSample(10, []int64{30}, "perf_events/ns", "perf_events/ns"), []total{{CPU, 3, 30}}},
		"its j9_wall":                  {oneSample(10, []int64{3}, "j9_wall/count", "j9_wall/ns"), []total{{Wall, 3, 30}}},
		"its j9_wall in all":           {oneSample(10, []int64{30}, "j9_wall/ns", "j9_wall/ns"), []total{{Wall, 3, 30}}},
		"its ctimer's counts":          {oneSample(10, []int64{3}, "ctimer/count", "ctimer/ns"), []total{{CPU, 3, 30}}},
		"its itimer":                   {oneSample(10, []int64{3}, "itimer/count", "itimer/ns"), []total{{CPU, 3, 30}}},
		"its wall":                     {oneSample(10, []int64{3}, "wall/count", "wall/ns"), []total{{Wall, 3, 30}}},
		"async-profiler's ctimer":      {oneSample(0, []int64{3e6}, "ctimer/nanoseconds", "/"), []total{{CPU, 3, 3e6}}},
		"off the CPU":                  {oneSample(0, []int64{3}, "off_cpu/nanoseconds", "/"), nil},
		"a Go program's own":           {oneSample(1, []int64{3}, "open_files/count", "open_files/count"), nil},
		"samples beside bytes":         {oneSample(0, []int64{1, 8}, "samples/count", "space/bytes", "/"), nil},
		"heap":                         {oneSample(1, []int64{1, 8}, "alloc_objects/count", "alloc_space/bytes", "space/bytes"), nil},
		"mutex":                        {oneSample(1, []int64{1, 8}, "contentions/count", "delay/nanoseconds", "contentions/count"), nil},
		"samples of the heap":          {oneSample(1, []int64{1}, "samples/count", "space/bytes"), nil},
	} {
		compact, err := Compact(marshal(c.p), Meta{Period: time.Millisecond})
		if errors.Is(err, ErrNotCPU) != (c.want == nil) || err != nil && c.want != nil {
			t.Errorf("%s: %v", name, err)
		}
		if err != nil {
			continue
		}
		var got []total
		for _, s := range seriesOf(t, compact) {
			var samples uint64
			for _, n := range stacksOf(s) {
				samples += n
			}
			if s.Part == SamplesOnly {
				got[len(got)-1].samples += samples
			} else {
				got = append(got, total{s.Type, samples, s.Nanos})
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAProfileThatMayBeOfTimeIsNotPassedOver(t *testing.T) {
	for _, p := range []*profile.Profile{
		oneSample(0, []int64{3}, "hits/count", "/"),
		oneSample(10, []int64{3, 7}, "hits/count", "lines/count", "cpu/ns"),
		oneSample(0, []int64{3, 30}, "samples/count", "elapsed/nanoseconds", "/"),
		oneSample(10, []int64{3}, "samples/count", "realtime/ms"),
		oneSample(0, []int64{3}, "cpu/jiffies", "/"),
		oneSample(1000, []int64{3}, "perf_events/count", "perf_events/total"), // cycles, or cache misses
	} {
		if _, err := Compact(marshal(p), Meta{}); !errors.Is(err, ErrUnknownTypes) || !strings.Contains(err.Error(), p.SampleType[0].Type) {
			t.Errorf("%v: got %v", p.SampleType[0], err)
		}
	}
}

func TestAnonymousFunctionsStayApart(t *testing.T) {
	p := oneSample(10, []int64{4, 40}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds")
	for i, file := range []string{"a.js", "b.js", "b.js"} {
		l := addLocation(p, "(anonymous)")
		l.Line[0].Function.Filename, l.Line[0].Function.StartLine = file, int64(i)
		p.Sample = append(p.Sample, &profile.Sample{Location: []*profile.Location{l}, Value: []int64{2, 20}})
	}
	want := map[string]uint64{"f": 4, "(anonymous) a.js": 2, "(anonymous) b.js:1": 2, "(anonymous) b.js:2": 2}
	if got := stacksOf(seriesOf(t, must(Compact(marshal(p), Meta{})))...); !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestFunctionsWithoutIDsAsDotNETWritesThem(t *testing.T) {
	sized := func(number protowire.Number, parts ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), bytes.Join(parts, nil))
	}
	const first, second, third = 1 << 3, 2 << 3, 3 << 3 // tags of numbers
	pprof := slices.Concat(sized(fieldSampleType, []byte{first, 1, second, 2}), sized(fieldSample, []byte{first, 2, first, 1, second, 5}))
	for id := byte(1); id <= 2; id++ {
		pprof = slices.Concat(pprof, sized(fieldLocation, []byte{first, id, third, 0}, sized(4, []byte{first, id})), sized(fieldFunction, []byte{second, 2 + id}))
	}
	for _, text := range []string{"", "samples", "count", "Main", "Work"} {
		pprof = append(pprof, sized(fieldString, []byte(text))...)
	}
	if got := stacksOf(seriesOf(t, must(Compact(pprof, Meta{})))...); !maps.Equal(got, map[string]uint64{"Main;Work": 5}) {
		t.Errorf("got %v", got)
	}
}

func TestLabelsAndEnd(t *testing.T) {
	p := oneSample(10, []int64{3, 30}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds")
	p.TimeNanos, p.DurationNanos = 100, 10
	c := must(Compact(marshal(p), Meta{Labels: map[string]string{"service.name": "a\xffb", "version": "1.2"}}))
	if c.Service != "a\uFFFDb" || must(ServiceOf(c.Body)) != c.Service || c.End != 110 || seriesOf(t, c)[0].Version != "1.2" {
		t.Errorf("got service %q, end %d, %+v", c.Service, c.End, seriesOf(t, c)[0].Key)
	}
}

func TestALongServiceAndVersionAreNamedAsInSpans(t *testing.T) {
	long := strings.Repeat("x", 300)
	p := oneSample(10, []int64{3, 30}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds")
	c := must(Compact(marshal(p), Meta{Labels: map[string]string{"service.name": long, "version": long}}))
	if want := span.Shorten(long, span.MaxKeyBytes); c.Service != want || seriesOf(t, c)[0].Version != want {
		t.Errorf("got %+v", seriesOf(t, c)[0].Key)
	}
}

func TestAddressesDoNotDependOnWhereAFileIsMapped(t *testing.T) {
	var all []*Series
	for _, start := range []uint64{0x7f0000000000, 0x7e1230000000} {
		p := oneSample(10, []int64{1, 10}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds")
		*p.Mapping[0] = profile.Mapping{ID: 7, Start: start, Offset: 0x1000, File: "/usr/lib/libc.so.6"}
		*p.Location[0] = profile.Location{ID: 1 << 40, Mapping: p.Mapping[0], Address: start + 0x42}
		all = append(all, seriesOf(t, must(Compact(marshal(p), Meta{})))...)
	}
	if got, want := stacksOf(all...), (map[string]uint64{"libc.so.6+0x1042": 2}); !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestDropFrames(t *testing.T) {
	p := oneSample(10, []int64{3, 30}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds")
	p.DropFrames, p.KeepFrames = "sig.*", "signed"
	for _, name := range []string{"sighandler", "design", "signed", "main"} {
		p.Sample[0].Location = append(p.Sample[0].Location, addLocation(p, name))
	}
	if got := stacksOf(seriesOf(t, must(Compact(marshal(p), Meta{})))...); !maps.Equal(got, map[string]uint64{"main;signed;design": 3}) {
		t.Errorf("got %v", got)
	}
}

// Ids of any size and order, inlined calls, functions that share a name, and stacks too deep for a node's head.
func TestOddProfilesAgreeWithGooglesReader(t *testing.T) {
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 9))
		p := oneSample(10, []int64{1, 10}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds")
		for range r.IntN(600) {
			l := addLocation(p, fmt.Sprint("f", r.IntN(400)))
			l.Address = r.Uint64() >> r.IntN(64)
			for range r.IntN(3) {
				l.Line = append(l.Line, profile.Line{Function: p.Function[r.IntN(len(p.Function))]})
			}
			l.Line = l.Line[r.IntN(2):]
		}
		for i := range p.Location {
			p.Location[i].ID, p.Function[i].ID = uint64(i+1)<<(seed%54), uint64(i+1)<<(seed%3*25)
		}
		for range 100 {
			n := r.Int64N(3)
			s := &profile.Sample{Value: []int64{n, 10 * n}, Label: map[string][]string{"thread": {"t"}}}
			for range r.IntN(1 + r.IntN(100)) {
				s.Location = append(s.Location, p.Location[r.IntN(1+r.IntN(len(p.Location)))])
			}
			p.Sample = append(p.Sample, s)
		}
		want, raw := newTally(), marshal(p)
		want.addPprof(p)
		checkBlock(t, want, tableOf(t, 1<<30, must(Compact(raw, Meta{})).Body).Encode("s", 0, heavy), true)
	}
}

func TestBadProfilesAreRefused(t *testing.T) {
	change := func(fn func(p *profile.Profile)) []byte {
		p := oneSample(10, []int64{3, 30}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds")
		fn(p)
		return marshal(p)
	}
	good := change(func(*profile.Profile) {})
	for want, pprof := range map[string][]byte{
		"no sample type":                  {},
		"not a valid pprof":               good[:len(good)/2],
		"negative":                        change(func(p *profile.Profile) { p.Sample[0].Value[1] = -1 }),
		"more than 208 days":              change(func(p *profile.Profile) { p.Sample[0].Value[1] = 1 << 60 }),
		"one value for each":              change(func(p *profile.Profile) { p.Sample[0].Value = []int64{1} }),
		"location that is missing":        change(func(p *profile.Profile) { p.Location = nil }),
		"function that is missing":        change(func(p *profile.Profile) { p.Function = nil }),
		"the same id":                     change(func(p *profile.Profile) { p.Function = append(p.Function, &profile.Function{ID: 1, Name: "g"}) }),
		"first string":                    append([]byte("\x32\x01a"), good...),
		"failed to compile":               change(func(p *profile.Profile) { p.DropFrames = "(" }),
		"drop_frames and keep_frames may": change(func(p *profile.Profile) { p.DropFrames = strings.Repeat("a", 40_000) }),
		"call tree has more":              change(func(p *profile.Profile) { p.Sample[0].Location = slices.Repeat(p.Location, MaxStacks) }),
		"frames in all": change(func(p *profile.Profile) {
			p.Location[0].Line = slices.Repeat(p.Location[0].Line, 3000)
			p.Sample[0].Location = slices.Repeat(p.Location, 3000)
		}),
	} {
		if _, err := Compact(pprof, Meta{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestFoldedTextAsUsersSaveIt(t *testing.T) {
	want := map[string]uint64{"main;do work (a.py:1)": 5, "main": 1}
	for _, text := range []string{
		"main;do work (a.py:1) 2\nmain 1\nmain;do work (a.py:1) 3",
		"\uFEFFmain;do work (a.py:1)\t5 \r\n\r\nmain;  1\r\nidle 0\r\n",
	} {
		if got := stacksOf(seriesOf(t, must(ParseFolded([]byte(text), Meta{})))...); !maps.Equal(got, want) {
			t.Errorf("%q gives %v", text, got)
		}
	}
	for text, want := range map[string]string{"a 1\n\na;b\n": "line 3", "a -1": "line 1", "\xff\xfea\x00": "UTF-16", "a 99999999999999": "208 days"} {
		if _, err := ParseFolded([]byte(text), Meta{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestNormalize(t *testing.T) {
	for name, want := range map[string]string{
		"a/B$$Lambda$123/0x0000000801578c00.apply":            "a/B$$Lambda_.apply",
		"a/B$$Lambda$7.1834188994.run":                        "a/B$$Lambda_.run",
		"a/B$$Lambda/0x00007f1c.run":                          "a/B$$Lambda_.run",
		"a/B$$Lambda$41.accept":                               "a/B$$Lambda_.accept",
		"java/lang/invoke/LambdaForm$MH.0x000000080157a000.f": "java/lang/invoke/LambdaForm$MH_.f",
		"jdk/internal/reflect/GeneratedMethodAccessor9.go":    "jdk/internal/reflect/GeneratedMethodAccessor_.go",
		"com/sun/proxy/$Proxy88.get":                          "com/sun/proxy/$Proxy_.get",
		"a/B$$EnhancerBySpringCGLIB$$9f3ac1.save":             "a/B$$EnhancerBySpringCGLIB$$_.save",
		"/tmp/libzstd-jni-1.5.1-16931311898282279136.so":      "/tmp/libzstd-jni-1.5.1-_.so",
		"kafka/log/Log.$anonfun$append$2":                     "",
		"a/B.lambda$run$0":                                    "",
		"main.handler.func1":                                  "",
		"libc-2.31.so.read":                                   "",
		strings.Repeat("x", maxName-2) + "é":                  "",
	} {
		if want == "" {
			want = name
		}
		if got := Normalize(name); got != want || Normalize(got) != got {
			t.Errorf("%.60q becomes %.60q, want %.60q", name, got, want)
		}
	}
}

func TestNamesSortAsStrings(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var names []string
		var order []keyed
		for i := range uint32(r.IntN(300)) {
			name := bytes.Repeat([]byte{'a'}, r.IntN(16))
			for range r.IntN(10) {
				name = append(name, "\x00a\xff"[r.IntN(3)])
			}
			names, order = append(names, string(name)), append(order, keyed{item: i})
		}
		sortByName(order, names, 0)
		if !slices.IsSortedFunc(order, func(a, b keyed) int { return strings.Compare(names[a.item], names[b.item]) }) {
			t.Fatalf("not sorted: %q", names)
		}
	}
}

func FuzzCompact(f *testing.F) {
	f.Add(marshal(oneSample(10, []int64{3, 30}, "samples/count", "cpu/nanoseconds", "cpu/nanoseconds")))
	f.Add([]byte("a;b 1\na 2\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, parse := range []func([]byte, Meta) (Compacted, error){Compact, ParseFolded} {
			if c, err := parse(input, Meta{}); err == nil && len(seriesOf(t, c)) == 0 {
				t.Error("an accepted profile left no series")
			}
		}
	})
}

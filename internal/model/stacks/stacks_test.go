package stacks

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/google/pprof/profile"

	"tracefold/internal/testenv"
)

// tally counts stacks the slow, plain way.
type tally struct {
	samples, nanos      int64
	self, total, stacks map[string]int64
}

func newTally() *tally {
	return &tally{self: map[string]int64{}, total: map[string]int64{}, stacks: map[string]int64{}}
}

func (t *tally) add(frames []string, samples, nanos int64) {
	t.samples, t.nanos = t.samples+samples, t.nanos+nanos
	t.stacks[strings.Join(frames, "\n")] += nanos
	if len(frames) > 0 {
		t.self[frames[len(frames)-1]] += nanos
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(frames))) {
		t.total[name] += nanos
	}
}

func (t *tally) addPprof(p *profile.Profile) {
	count, time, scale := -1, -1, int64(1)
	for i, st := range p.SampleType {
		if st.Unit == "nanoseconds" {
			time = i
		} else if count < 0 {
			count = i
		}
	}
	if time < 0 {
		if time, scale = count, p.Period; scale == 0 {
			scale = 10e6
		}
	}
	for _, s := range p.Sample {
		var frames []string
		for _, l := range s.Location {
			l.Line = slices.DeleteFunc(l.Line, func(line profile.Line) bool { return line.Function.Name == "" })
			for _, line := range l.Line {
				frames = append(frames, CountedAs(PlacedName(line.Function.Name, line.Function.Filename, line.Function.StartLine)))
			}
			if m := l.Mapping; len(l.Line) == 0 && m != nil {
				frames = append(frames, AddressName(l.Address, m.File, m.Start, m.Offset))
			} else if len(l.Line) == 0 {
				frames = append(frames, AddressName(l.Address, "", 0, 0))
			}
		}
		slices.Reverse(frames)
		t.add(frames, s.Value[count], s.Value[time]*scale)
	}
}

// compare returns the worst error of any function's share, and the overlap of whole stacks.
func (t *tally) compare(got *tally) (worst, overlap float64) {
	for name := range t.total {
		worst = max(worst, math.Abs(float64(t.total[name]-got.total[name])), math.Abs(float64(t.self[name]-got.self[name])))
	}
	for stack, nanos := range t.stacks {
		overlap += float64(min(nanos, got.stacks[stack]))
	}
	return worst / float64(t.nanos), overlap / float64(t.nanos)
}

// realProfiles returns the uncompressed public profiles whose names match a pattern.
func realProfiles(t testing.TB, pattern string) (raw [][]byte, want *tally) {
	files := testenv.Captures(t, "profiles/"+pattern+".pb.gz")
	want = newTally()
	for _, file := range files {
		p := must(profile.ParseData(must(os.ReadFile(file))))
		want.addPprof(p)
		raw = append(raw, marshal(p))
	}
	return raw, want
}

var runtimes = []string{"go-profefe-*", "go-webapp", "java-kafka-*", "ebpf-parca", "ebpf-unsymbolized", "native-anonymized", "node-wall"}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func marshal(p *profile.Profile) []byte {
	var b bytes.Buffer
	if err := p.WriteUncompressed(&b); err != nil {
		panic(err)
	}
	return b.Bytes()
}

// Regions in which any service is light, or heavy.
var light, heavy = Weight{map[Key]uint64{{Type: CPU}: 1 << 62, {Type: Wall}: 1 << 62}, 1 << 40}, Weight{}

func tableOf(t testing.TB, memory int64, bodies ...[]byte) *Table {
	table := NewTable(memory)
	for _, body := range bodies {
		if err := table.Add("s", 0, body); err != nil {
			t.Fatal(err)
		}
	}
	return table
}

func compactAll(raw [][]byte) (bodies [][]byte) {
	for _, b := range raw {
		bodies = append(bodies, must(Compact(b, Meta{})).Body)
	}
	return bodies
}

// served counts the pprof that the center would serve for some blocks.
func served(blocks ...Block) *tally {
	var all []*Series
	for _, b := range blocks {
		all = append(all, must(Decode(b.Symbols, b.Data, nil))...)
	}
	return tallyOf(all...)
}

func tallyOf(all ...*Series) *tally {
	m := NewMerger()
	for _, s := range all {
		m.Add("s", s)
	}
	got := newTally()
	got.addPprof(must(profile.ParseData(marshal(must(m.Pprof())))))
	return got
}

// checkBlock holds a block to its own report.
func checkBlock(t *testing.T, want *tally, b Block, isHeavy bool) {
	t.Helper()
	got := served(b)
	if got.samples != want.samples || got.nanos != want.nanos {
		t.Fatalf("totals are %d samples and %d ns, want %d and %d", got.samples, got.nanos, want.samples, want.nanos)
	}
	worst, overlap := want.compare(got)
	if worst > b.Report.Error+1e-12 || math.Abs(1-overlap-b.Report.Trimmed) > 1e-9 {
		t.Errorf("a function is off by %g and the overlap is %g, but the report says %+v", worst, overlap, b.Report)
	}
	if !b.Report.Coarsened && (worst > 0.001 || isHeavy && overlap < 0.95) {
		t.Errorf("unflagged, yet a function is off by %g and the overlap is %g", worst, overlap)
	}
}

func TestRealProfilesMeetTheGatesOrAreFlagged(t *testing.T) {
	for _, runtime := range runtimes {
		raw, want := realProfiles(t, runtime)
		table := tableOf(t, 1<<30, compactAll(raw)...)
		cost := table.Cost("s")
		for level := range Levels {
			for isHeavy, region := range map[bool]Weight{false: light, true: heavy} {
				t.Run(fmt.Sprintf("%s/rung%d/heavy=%v", runtime, level, isHeavy), func(t *testing.T) {
					b := table.Encode("s", level, region)
					checkBlock(t, want, b, isHeavy)
					if level < FirstFlagged && b.Report.Coarsened {
						t.Errorf("flagged: %+v", b.Report)
					}
					size, estimate := len(b.Symbols)+len(b.Data), cost.Bytes(level, region)
					t.Logf("%d bytes of symbols, %d of data; estimate %d; %+v", len(b.Symbols), len(b.Data), estimate, b.Report)
					if size > estimate*13/10+100 || estimate > size*18/10+100 {
						t.Errorf("%d bytes, estimated as %d", size, estimate)
					}
					if n := cost.Symbols(level, region); len(b.Symbols) > n*14/10+100 || n > len(b.Symbols)*18/10+100 {
						t.Errorf("%d bytes of symbols, estimated as %d", len(b.Symbols), n)
					}
				})
			}
		}
	}
}

// randomFolded makes stacks over few functions, so that they recur in every way.
func randomFolded(r *rand.Rand, functions, stacks int, want *tally) []byte {
	var b bytes.Buffer
	for range stacks {
		frames := make([]string, r.IntN(8))
		for i := range frames {
			frames[i] = fmt.Sprint("f", r.IntN(1+r.IntN(functions)))
		}
		count := 1 + r.Int64N(1+r.Int64N(20))
		want.add(frames, count, count*10e6)
		fmt.Fprintln(&b, strings.Join(frames, ";"), count)
	}
	return must(ParseFolded(b.Bytes(), Meta{})).Body
}

func TestPruningKeepsFunctionTimesUnderRecursion(t *testing.T) {
	for seed := range uint64(300) {
		r, want := rand.New(rand.NewPCG(seed, 1)), newTally()
		var bodies [][]byte
		functions := 2 + r.IntN(30)
		for range 1 + r.IntN(8) {
			bodies = append(bodies, randomFolded(r, functions, 1+r.IntN(200), want))
		}
		memory := []int64{1 << 30, 3000}[seed%2]
		checkBlock(t, want, tableOf(t, memory, bodies...).Encode("s", r.IntN(Levels), light), false)
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
}

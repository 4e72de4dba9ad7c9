package stacks

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"tracefold/internal/base/codec"
)

func add(t *testing.T, table *Table, service string, window int64, folded, version string) {
	t.Helper()
	c := must(ParseFolded([]byte(folded), Meta{Labels: map[string]string{"version": version}}))
	if err := table.Add(service, window, c.Body); err != nil {
		t.Fatal(err)
	}
}

func TestShardsAndOrderDoNotChangeTheModel(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var bodies [][]byte
	for range 40 {
		bodies = append(bodies, randomFolded(r, 50, 100, newTally()))
	}
	want := tableOf(t, 1<<30, bodies...).Encode("s", 0, light)
	for _, shards := range []int{1, 3, 40} {
		r.Shuffle(len(bodies), func(i, j int) { bodies[i], bodies[j] = bodies[j], bodies[i] })
		merged := NewTable(1 << 30)
		for i := range shards {
			shard := tableOf(t, 1<<30, bodies[i*len(bodies)/shards:(i+1)*len(bodies)/shards]...)
			if err := merged.Merge("s", shard.AppendPartial(nil, "s")); err != nil {
				t.Fatal(err)
			}
			merged.Cost("s") // must not leave a stale block behind
		}
		if got := merged.Encode("s", 0, light); !bytes.Equal(got.Data, want.Data) || !bytes.Equal(got.Symbols, want.Symbols) {
			t.Errorf("%d shards give another model", shards)
		}
	}
}

// Pruning must not hide a hot leaf, and per-process names must not split it.
func TestHotFunctionUnderThinStacks(t *testing.T) {
	table := NewTable(1 << 30)
	for pod := range 50 {
		folded := "main;idle 400\n"
		for i := range 100 {
			folded += fmt.Sprintf("main;caller%d;App$$Lambda$%d/0x%x.run;hot 1\n", pod*100+i, pod, pod*4096)
		}
		add(t, table, "s", 0, folded, "")
	}
	b := table.Encode("s", 0, light)
	got := served(b)
	if got.self["hot"]*5 != got.nanos || got.total["App$$Lambda_.run"]*5 != got.nanos || b.Report.Coarsened {
		t.Errorf("of %d ns, hot has %d and the lambda %d; %+v", got.nanos, got.self["hot"], got.total["App$$Lambda_.run"], b.Report)
	}
	if size := len(b.Symbols) + len(b.Data); size > 100 {
		t.Errorf("%d bytes", size)
	}
	m := NewMerger()
	m.Add("s", must(Decode(b.Symbols, b.Data, nil))[0])
	if top := m.Functions()[1]; top != (Function{"hot", 50e9, 50e9}) {
		t.Errorf("the second function is %v", top)
	}
}

func TestWindowsAndVersionsStayApart(t *testing.T) {
	table := NewTable(1 << 30)
	add(t, table, "s", 2, "late 1", "v1")
	add(t, table, "s", -1, "old 2", "v1")
	add(t, table, "s", -1, "new 3", "v2")
	b := table.Encode("s", 0, light)
	var got, totals string
	for i, s := range must(Decode(b.Symbols, b.Data, nil)) {
		got += fmt.Sprint(s.Key, stacksOf(s))
		totals += fmt.Sprint(stacksOf(must(Totals(b.Data))[i]))
	}
	if got != "{-1 cpu v1 0} map[old:2]{-1 cpu v2 0} map[new:3]{2 cpu v1 0} map[late:1]" || totals != "map[[pruned]:2]map[[pruned]:3]map[[pruned]:1]" {
		t.Error(got, totals)
	}
}

// A service's share of a whole model says nothing of its share of one window.
func TestTheOverlapGateGoesByWindow(t *testing.T) {
	r, table := rand.New(rand.NewPCG(1, 7)), NewTable(1<<30)
	want := [2]*tally{newTally(), newTally()}
	add(t, table, "busy", 0, "spin 10000000", "")
	for window, tally := range want {
		must(0, table.Add("s", int64(window), randomFolded(r, 30, 1000, tally)))
	}
	region := Weight{bytes: 1 << 40}
	for _, service := range table.Services() {
		region.Add(ReadCost(codec.NewReader(table.Cost(service).Append(nil))).Weight)
	}
	for level := range Levels {
		b := table.Encode("s", level, region)
		var overlap [2]float64
		for window, s := range must(Decode(b.Symbols, b.Data, nil)) {
			_, overlap[window] = want[window].compare(tallyOf(s))
		}
		if b.Report.Coarsened != (level >= FirstFlagged) || overlap[1] < 0.95 && !b.Report.Coarsened {
			t.Errorf("rung %d: the overlap is %.2f where the service is alone; %+v", level, overlap[1], b.Report)
		}
		if overlap[0] > 0.9 {
			t.Errorf("rung %d: the overlap is %.2f in the window where the service is light", level, overlap[0])
		}
	}
}

func TestSeriesComeBackAsTheyWere(t *testing.T) {
	want := newTally()
	b := tableOf(t, 1<<30, randomFolded(rand.New(rand.NewPCG(1, 8)), 30, 1000, want)).Encode("s", 1, light)
	s := must(Decode(b.Symbols, b.Data, nil))[0]
	s.Key = Key{-3, Wall, "v1", Both}
	stored := AppendSeries(nil, s)
	if got := ReadSeries(codec.NewReader(stored)); got.Key != s.Key || !maps.Equal(stacksOf(got), stacksOf(s)) {
		t.Errorf("got %+v", got.Key)
	}
	if r := codec.NewReader(stored[:len(stored)-1]); ReadSeries(r) != nil || r.Err() == nil {
		t.Error("a series that is cut short was read")
	}
}

func TestTooManyVersionsAreMergedAndFlagged(t *testing.T) {
	table := NewTable(1 << 30)
	for i := range 1000 {
		add(t, table, "s", 0, "f 1", fmt.Sprint(i))
	}
	b := table.Encode("s", 0, light)
	if n := len(must(Totals(b.Data))); n != MaxVersions+1 || served(b).samples != 1000 || !b.Report.Coarsened {
		t.Errorf("%d series, %d samples, %+v", n, served(b).samples, b.Report)
	}
}

func TestOneServiceCannotExhaustMemoryOrBlurAnother(t *testing.T) {
	const limit = 200 << 10
	r, table, want := rand.New(rand.NewPCG(1, 3)), NewTable(limit), newTally()
	for range 200 {
		var folded bytes.Buffer
		for range 500 {
			fmt.Fprintf(&folded, "main;%x;%x 1\n", r.Uint64(), r.Uint64())
		}
		add(t, table, "offender", 0, folded.String(), "")
		if err := table.Add("quiet", 0, randomFolded(r, 10, 20, want)); err != nil || table.Bytes() > limit {
			t.Fatalf("%d bytes, %v", table.Bytes(), err)
		}
	}
	quiet := table.Encode("quiet", 0, heavy)
	checkBlock(t, want, quiet, true)
	offender := table.Encode("offender", 0, heavy)
	if got := served(offender); quiet.Report != (Report{}) || !offender.Report.Coarsened || got.samples != 100_000 || got.total["main"] != got.nanos {
		t.Errorf("quiet: %+v; offender: %+v with %d samples", quiet.Report, offender.Report, got.samples)
	}
}

func TestLightServicesGiveWayToHeavyOnes(t *testing.T) {
	r, want := rand.New(rand.NewPCG(1, 6)), newTally()
	small := [][]byte{randomFolded(r, 30, 1000, newTally()), randomFolded(r, 30, 1000, newTally())}
	whole := tableOf(t, 1<<30, small...).AppendPartial(nil, "s")
	table := NewTable(int64(40 * len(whole)))
	add(t, table, "hot", 0, "spin 10000000", "")
	want.add([]string{"spin"}, 1e7, 1e14)
	for range 4 { // more stacks than any other service has
		if err := table.Add("hot", 0, randomFolded(r, 30, 1000, want)); err != nil {
			t.Fatal(err)
		}
	}
	for i := range 100 {
		if err := table.Add(fmt.Sprint(i/2), 0, small[i%2]); err != nil {
			t.Fatal(err)
		}
	}
	hot := table.Encode("hot", 0, heavy)
	if checkBlock(t, want, hot, true); hot.Report != (Report{}) || table.Bytes() > int64(40*len(whole)) {
		t.Errorf("%+v, in %d bytes", hot.Report, table.Bytes())
	}
}

func TestDamageIsNoticed(t *testing.T) {
	body := must(ParseFolded([]byte("a;b 1"), Meta{})).Body
	partial := tableOf(t, 1<<20, body).AppendPartial(nil, "s")
	body[len(body)/2]++
	partial[len(partial)/2]++
	for _, err := range []error{NewTable(1<<20).Add("s", 0, body), NewTable(1<<20).Merge("s", partial)} {
		if !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("got %v", err)
		}
	}
}

// exercise runs a series that came from any bytes through all that reads one.
func exercise(t *testing.T, s *Series) {
	m := NewMerger()
	m.Add("s", s)
	m.Add("s", s)
	m.Functions()
	var nanos, samples uint64
	m.Stacks(func(s Stack) { nanos, samples = nanos+s.Nanos, samples+s.Samples })
	if nanos != 2*s.Time() || samples != 2*s.Samples {
		t.Errorf("stacks add up to %d ns of %d, and %d samples of %d", nanos, 2*s.Time(), samples, 2*s.Samples)
	}
}

func FuzzDecode(f *testing.F) {
	b := tableOf(f, 1<<20, randomFolded(rand.New(rand.NewPCG(1, 4)), 6, 40, newTally())).Encode("s", 3, light)
	f.Add(b.Symbols, b.Data)
	f.Fuzz(func(t *testing.T, symbols, data []byte) {
		all, _ := Decode(symbols, data, nil)
		for _, s := range all {
			exercise(t, s)
		}
	})
}

func FuzzUnpack(f *testing.F) {
	all := tableOf(f, 1<<20, randomFolded(rand.New(rand.NewPCG(1, 5)), 6, 40, newTally())).services["s"].weighed()
	f.Add(new(packer).pack(all[0].fit(20, 5)))
	draft, _ := appendDraftOf(nil, all[0].fit(20, 5))
	f.Add(draft)
	f.Fuzz(func(t *testing.T, part []byte) {
		if s, err := unpack(Key{}, part); err == nil {
			exercise(t, s)
		}
		if b := newBuilder(); b.addDraft(part) == nil {
			exercise(t, b.series(new(Series)))
		}
	})
}

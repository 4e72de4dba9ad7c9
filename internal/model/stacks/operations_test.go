package stacks

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/pprof/profile"

	spans "tracefold/internal/span/record"
)

// labelledProfile has 2,000 samples of CPU and wall time, in operations of very different weight. A tenth have none.
// byOperation has each one's CPU time by stack, from the root.
func labelledProfile(t testing.TB, label string, operations int) (pprof []byte, byOperation map[string]map[string]uint64) {
	p := &profile.Profile{SampleType: []*profile.ValueType{{Type: CPU, Unit: "nanoseconds"}, {Type: Wall, Unit: "nanoseconds"}}}
	for i := range uint64(60) {
		p.Function = append(p.Function, &profile.Function{ID: i + 1, Name: fmt.Sprint("example.com/shop.f", i)})
		p.Location = append(p.Location, &profile.Location{ID: i + 1, Line: []profile.Line{{Function: p.Function[i]}}})
	}
	random, byOperation := rand.New(rand.NewPCG(1, 2)), map[string]map[string]uint64{}
	for i := range 2000 {
		s := &profile.Sample{Value: []int64{1e7, 1e7}, Label: map[string][]string{"span_id": {fmt.Sprint(i)}}}
		operation := fmt.Sprint("GET /page/", int(random.Float64()*random.Float64()*float64(operations)))
		if s.Label[label] = []string{operation}; i%10 == 0 {
			operation, s.Label = "", nil
		}
		var frames []string
		for depth := range 1 + random.IntN(6) {
			l := p.Location[10*depth+int(random.ExpFloat64()/2)%10]
			s.Location, frames = slices.Insert(s.Location, 0, l), append(frames, l.Line[0].Function.Name)
		}
		if p.Sample = append(p.Sample, s); byOperation[operation] == nil {
			byOperation[operation] = map[string]uint64{}
		}
		byOperation[operation][strings.Join(frames, ";")] += 1e7
	}
	var b bytes.Buffer
	if err := p.WriteUncompressed(&b); err != nil {
		t.Fatal(err)
	}
	return b.Bytes(), byOperation
}

// shipped returns a profile's record, and its block and series of CPU time at a level. Only level -1 prunes nothing.
func shipped(t testing.TB, pprof []byte, meta Meta, level int) ([]byte, Block, *Series) {
	c, err := Compact(pprof, meta)
	if err != nil {
		t.Fatal(err)
	}
	table, region := NewTable(1<<30), Weight{}
	if err := table.Add("shop", 0, c.Body); err != nil {
		t.Fatal(err)
	}
	if level >= 0 {
		region = Weight{nanos: map[Key]uint64{{Type: CPU}: MaxTime, {Type: Wall}: MaxTime}, bytes: smallRegion + 1}
	}
	block := table.Encode("shop", max(level, 0), region)
	all, err := Decode(block.Symbols, block.Data, nil)
	if err != nil {
		t.Fatal(err)
	}
	return c.Body, block, all[0]
}

func shown(s *Series) (byStack map[string]uint64, functions []Function) {
	m, byStack := NewMerger(), map[string]uint64{}
	m.Add("shop", s)
	m.Stacks(func(s Stack) { byStack[strings.Join(s.Frames, ";")] += s.Nanos })
	return byStack, m.Functions()
}

func TestAnOperationHasItsOwnStacksAndTheServiceIsAsBefore(t *testing.T) {
	plain, _ := labelledProfile(t, "thread", 20)
	plainRecord, _, plainSeries := shipped(t, plain, Meta{}, -1)
	wantStacks, wantFunctions := shown(plainSeries)
	for _, label := range []string{OperationLabel, "span.name", "trace endpoint"} {
		pprof, want := labelledProfile(t, label, 20)
		record, _, s := shipped(t, pprof, Meta{}, -1)
		if stacks, functions := shown(s); !maps.Equal(stacks, wantStacks) || !slices.Equal(functions, wantFunctions) {
			t.Errorf("%s changes the profile of the whole service", label)
		}
		delete(want, "")
		if got := s.Operations(); !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
			t.Errorf("%s gives the operations %q", label, got)
		}
		for operation, stacks := range want {
			part := s.OfOperation(operation)
			if got, _ := shown(part); !maps.Equal(got, stacks) || part.Samples != part.Nanos/1e7 {
				t.Errorf("%s has %d samples in %v, want %v", operation, part.Samples, got, stacks)
			}
		}
		if all := s.OfOperation("GET /page/{id}"); all.Samples != 1800 || s.OfOperation("GET /page") != nil {
			t.Errorf("the template has %d samples, or a prefix has some", all.Samples)
		}
		// A resend may reach an edge that drops the label, or follow an upgrade.
		dropped, _, _ := shipped(t, pprof, Meta{}.Without([]string{"span_name"}), -1)
		if !bytes.Equal(dropped, plainRecord) {
			t.Errorf("%s leaves a trace when it is dropped", label)
		}
		if Fingerprint(1, 2, record) != Fingerprint(1, 2, dropped) {
			t.Errorf("%s changes the fingerprint", label)
		}
	}
}

func TestPruningOwnsUpToWhatAnOperationLoses(t *testing.T) {
	for _, operations := range []int{1, 20, 200, 100_000} {
		pprof, want := labelledProfile(t, "span_name", operations)
		plain, _ := labelledProfile(t, "thread", operations)
		_, _, whole := shipped(t, pprof, Meta{}, -1)
		_, trueFunctions := shown(whole)
		delete(want, "")
		for level := -1; level < Levels; level++ {
			_, block, s := shipped(t, pprof, Meta{}, level)
			_, plainBlock, _ := shipped(t, plain, Meta{}, level)
			t.Logf("%d operations, rung %d: %d bytes, and %d without labels", len(want), level, len(block.Data)+len(block.Symbols), len(plainBlock.Data)+len(plainBlock.Symbols))
			for _, operation := range slices.Sorted(maps.Keys(want))[:min(len(want), 50)] {
				var got, truth uint64
				for _, nanos := range want[operation] {
					truth += nanos
				}
				if part := s.OfOperation(operation); part != nil {
					got = part.Nanos
				}
				if mustBeExact := level < FirstFlagged && truth >= s.Nanos/1000; got > truth || got+s.Unattributed() < truth || mustBeExact && got != truth {
					t.Fatalf("rung %d: %s has %d ns and perhaps %d more, want %d", level, operation, got, s.Unattributed(), truth)
				}
			}
			stacks, functions := shown(s)
			if text := fmt.Sprint(stacks, functions); strings.Contains(text, "GET") {
				t.Fatalf("rung %d shows an operation as a function", level)
			}
			for _, f := range trueFunctions {
				if level < FirstFlagged && f.Total >= s.Nanos/1000 && !slices.Contains(functions, f) {
					t.Errorf("rung %d loses %+v", level, f)
				}
			}
		}
	}
}

func TestAnOperationLosesItsCredentials(t *testing.T) {
	pprof, _ := labelledProfile(t, "span_name", 1)
	_, _, s := shipped(t, bytes.ReplaceAll(pprof, []byte("GET /page/0"), []byte("/?token=abc")), Meta{}, -1)
	if got := s.Operations(); !slices.Equal(got, []string{"/?token=REDACTED"}) {
		t.Errorf("the operations are %q", got)
	}
}

func TestALongOperationIsFoundByTheNameThatItsSpansHave(t *testing.T) {
	sent := strings.Repeat("SELECT a, ", 200)
	if operationSymbol(sent) != operationSymbol(spans.OperationName(sent)) || operationSymbol(sent) == operationSymbol(sent+"b") {
		t.Error("the shortened name has another symbol, or two names have one")
	}
}

package stacks

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func sameBlock(a, b Block) bool {
	return bytes.Equal(a.Data, b.Data) && bytes.Equal(a.Symbols, b.Symbols) && a.Report.Coarsened == b.Report.Coarsened
}

// lightShard is a table in which any service is light.
func lightShard(t *testing.T, bodies ...[]byte) *Table {
	table := tableOf(t, 1<<30, bodies...)
	table.all.Add(light)
	return table
}

func TestAProfileThatComesAfterPrepareCounts(t *testing.T) {
	r, want := rand.New(rand.NewPCG(3, 1)), newTally()
	first, late := randomFolded(r, 900, 2000, want), randomFolded(r, 900, 2000, want)
	for name, newShard := range map[string]func(...[]byte) *Table{
		"light": func(bodies ...[]byte) *Table { return lightShard(t, bodies...) },
		"heavy": func(bodies ...[]byte) *Table { return tableOf(t, 1<<30, bodies...) },
	} {
		prepared, direct, owner := newShard(first), NewTable(1<<30), NewTable(1<<30)
		prepared.Prepare("s")
		must(0, prepared.Add("s", 0, late))
		must(0, owner.Merge("s", prepared.AppendPartial(nil, "s")))
		must(0, direct.Merge("s", newShard(first, late).AppendPartial(nil, "s")))
		got := owner.Encode("s", 0, light)
		if checkBlock(t, want, got, false); !sameBlock(got, direct.Encode("s", 0, light)) {
			t.Errorf("%s: Prepare changed the model", name)
		}
	}
}

// The shard's table can change after Prepare, so that a service is no longer light in it.
func TestAServiceThatBecomesHeavyAfterPrepareStaysWhole(t *testing.T) {
	want, owner := newTally(), NewTable(1<<30)
	shard := lightShard(t, randomFolded(rand.New(rand.NewPCG(3, 2)), 900, 2000, want))
	shard.Prepare("s")
	shard.all = Weight{}
	must(0, owner.Merge("s", shard.AppendPartial(nil, "s")))
	got := owner.Encode("s", 0, heavy)
	if checkBlock(t, want, got, true); got.Report != (Report{}) {
		t.Errorf("%+v", got.Report)
	}
}

// Every shard has a part of the service that gathers those past the limit.
func TestFinishedBlocksAddUp(t *testing.T) {
	for _, owner := range []*Table{NewTable(1 << 30), NewTable(3000), {TotalsOnly: true, services: map[string]*service{}, limit: 1 << 30}} {
		r, want := rand.New(rand.NewPCG(3, 3)), newTally()
		for shards := 1; shards <= 3; shards++ {
			must(0, owner.Merge("s", lightShard(t, randomFolded(r, 900, 2000, want)).AppendPartial(nil, "s")))
			if owner.Bytes() > owner.limit {
				t.Errorf("%d bytes in a table of %d", owner.Bytes(), owner.limit)
			}
			if got := owner.Cost("s").Weight.nanos[Key{Type: CPU}]; got != uint64(want.nanos) {
				t.Errorf("%d shards weigh %d ns of %d", shards, got, want.nanos)
			}
			for level := range Levels {
				checkBlock(t, want, owner.Encode("s", level, light), false)
			}
		}
	}
}

// Intake leaves names as they were sent, so pruning there must normalize them first.
func TestAProfilePastTheLimitsIsNormalizedBeforeItIsPruned(t *testing.T) {
	b := newBuilder()
	defer b.release()
	b.raw = true
	for i := range maxNames + 10 {
		frames := []uint32{b.name(fmt.Sprintf("$Proxy%d", i))}
		must(0, b.addStack(frames, 1, 1e7))
	}
	var rec record
	rec.begin(Meta{}, 0)
	rec.add(CPU, Both, b)
	block := tableOf(t, 1<<30, rec.finish().Body).Encode("s", 0, heavy)
	if got := served(block); got.self["$Proxy_"] != (maxNames+10)*1e7 || block.Report != (Report{}) {
		t.Errorf("the proxies have %d of %d ns; %+v", got.self["$Proxy_"], got.nanos, block.Report)
	}
}

// A service whose folded functions are all forgotten has cut time and no folded times.
func TestFinishedBlocksOfAnyShapeDecode(t *testing.T) {
	want, thin := newTally(), "main 100\n"
	want.add([]string{"main"}, 100, 1e9)
	for i := range 3000 {
		thin += fmt.Sprintf("main;f%d 1\n", i)
		want.add([]string{"main", fmt.Sprint("f", i)}, 1, 1e7)
	}
	check := func(want *tally, body []byte) {
		owner := NewTable(1 << 30)
		must(0, owner.Merge("s", lightShard(t, body).AppendPartial(nil, "s")))
		for level := range Levels {
			got := owner.Encode("s", level, light)
			if checkBlock(t, want, got, false); !sameBlock(got, tableOf(t, 1<<30, body).Encode("s", level, light)) {
				t.Fatalf("at rung %d the shard's block differs from an owner's", level)
			}
		}
	}
	check(want, must(ParseFolded([]byte(thin), Meta{})).Body)
	for seed := range uint64(60) {
		r, want := rand.New(rand.NewPCG(seed, 4)), newTally()
		check(want, randomFolded(r, 1<<r.IntN(20), r.IntN(1<<r.IntN(13)), want))
	}
}

package stacks

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
)

// The record is ParseFolded's of "main;work 3\nmain;(idle) 2\nmain 1" for cart at version v2, as 2a0b32d wrote it.
func TestRecordsOfVersion1AreRead(t *testing.T) {
	old := must(os.ReadFile("testdata/record-v1"))
	now := must(ParseFolded([]byte("main;work 1"), Meta{Labels: map[string]string{"version": "v2"}})).Body
	b := tableOf(t, 1<<20, old, now).Encode("s", 0, heavy)
	all := must(Decode(b.Symbols, b.Data, nil))
	got := fmt.Sprint(must(ServiceOf(old)), " ", must(SamplesOf(old)), all[0].Key, stacksOf(all...))
	if got != "cart 6 {0 cpu v2 0} map[main:1 main;(idle):2 main;work:4]" {
		t.Error(got)
	}
}

func TestPruningAtTheShardKeepsWhatTheModelWould(t *testing.T) {
	r, shard, owner := rand.New(rand.NewPCG(2, 1)), NewTable(1<<30), NewTable(1<<30)
	want := map[string]*tally{"light": newTally(), "heavy": newTally()}
	for service, tally := range want {
		for range 6 {
			must(0, shard.Add(service, 0, randomFolded(r, 900, 500, tally)))
		}
	}
	add(t, shard, "heavy", 0, "spin 10000000", "")
	want["heavy"].add([]string{"spin"}, 1e7, 1e14)
	add(t, shard, "light", 1, "main;work 1000\nmain;rare 1", "") // it is alone in this window
	want["light"].add([]string{"main", "work"}, 1000, 1e10)
	want["light"].add([]string{"main", "rare"}, 1, 1e7)
	whole := len(shard.AppendPartial(nil, "light"))
	for filler := randomFolded(r, 900, 2000, newTally()); shard.all.bytes <= smallDrafts; {
		must(0, shard.Add(fmt.Sprint(len(shard.services)), 2, filler))
	}
	if pruned := len(shard.AppendPartial(nil, "light")); pruned > whole/2 {
		t.Errorf("the partial table went from %d to %d bytes", whole, pruned)
	}
	for service, tally := range want {
		must(0, owner.Merge(service, shard.AppendPartial(nil, service)))
		for level := range Levels {
			got, direct := owner.Encode(service, level, shard.all), shard.Encode(service, level, shard.all)
			checkBlock(t, tally, got, service == "heavy")
			if !sameBlock(got, direct) {
				t.Errorf("%s at rung %d: %+v, and %+v without the shard's pruning", service, level, got.Report, direct.Report)
			}
		}
	}
}

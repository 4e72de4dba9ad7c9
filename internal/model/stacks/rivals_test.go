package stacks

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

// TestRivals compares ways to shrink a merged profile, all through the same
// coder. Run it with -v.
func TestRivals(t *testing.T) {
	for _, runtime := range []string{"go-profefe-*", "go-webapp", "java-kafka-*", "native-anonymized"} {
		raw, want := realProfiles(t, runtime)
		table := tableOf(t, 1<<30, compactAll(raw)...)
		// rewritten encodes, without loss, the stacks that fn makes of the real ones.
		rewritten := func(fn func(stack string) string) Block {
			var folded bytes.Buffer
			for stack, nanos := range want.stacks {
				fmt.Fprintln(&folded, strings.ReplaceAll(strings.ReplaceAll(fn(stack), ";", "\x01"), "\n", ";"), nanos)
			}
			return tableOf(t, 1<<30, must(ParseFolded(folded.Bytes(), Meta{Period: 1})).Body).Encode("s", 0, heavy)
		}
		ranked := slices.SortedFunc(maps.Keys(want.stacks), func(a, b string) int { return cmp.Or(cmp.Compare(want.stacks[b], want.stacks[a]), cmp.Compare(a, b)) })
		top := rewritten(func(stack string) string {
			if slices.Contains(ranked[:200], stack) {
				return stack
			}
			return Pruned
		})
		elided := rewritten(func(stack string) string {
			frames := strings.Split(stack, "\n")
			cold := func(name string) bool { return float64(want.total[name]) < functionCut*float64(want.nanos) }
			if cold(frames[len(frames)-1]) {
				frames = append(frames, Pruned)
			}
			return strings.Join(slices.DeleteFunc(frames, func(name string) bool { return name != Pruned && cold(name) }), "\n")
		})
		all, _ := table.weighed("s")
		bare := *all[0].Series
		bare.tree = all[0].weighed.prune(all[0].weighed.limits(level{0.0025, 1, 2}))
		clear(bare.folded)
		for _, rival := range []struct {
			name string
			Block
		}{
			{"whole", table.Encode("s", 0, heavy)}, {"top 200 stacks", top}, {"pruned tree alone", encode([]weighedSeries{{&bare, bare.weigh()}}, 0, 1)},
			{"cold frames left out", elided}, {"pruned tree and times", table.Encode("s", 0, light)},
		} {
			got := served(rival.Block)
			if got.nanos != want.nanos {
				t.Errorf("%s loses time", rival.name)
			}
			worst, overlap := want.compare(got)
			t.Logf("%s, %s: %d + %d bytes, a function is off by %.2f points, overlap %.2f", runtime, rival.name, len(rival.Data), len(rival.Symbols), 100*worst, overlap)
		}
	}
}

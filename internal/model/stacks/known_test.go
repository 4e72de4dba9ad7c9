package stacks

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"testing"
)

// Two functions that call each other in the order of Thue and Morse give any polynomial modulo 2^64 the same value as their opposite.
func TestDifferentStacksNeverCountAsOne(t *testing.T) {
	want, text := map[string]uint64{}, ""
	for flip := range 2 {
		var frames []string
		for i := range uint(1024) {
			frames = append(frames, []string{"left", "right"}[(bits.OnesCount(i)+flip)%2])
		}
		stack := strings.Join(append(frames, "leaf"), ";")
		want[stack] = uint64(100 + 200*flip)
		text += fmt.Sprintln(stack, want[stack])
	}
	if got := stacksOf(seriesOf(t, must(ParseFolded([]byte(text), Meta{})))...); !maps.Equal(got, want) {
		t.Errorf("two stacks had 100 and 300 samples, and the model's have %v", slices.Sorted(maps.Values(got)))
	}
}

func TestFunctionsOfOneNameInTwoFilesStayApart(t *testing.T) {
	p := oneSample(10, []int64{3}, "samples/count", "cpu/nanoseconds")
	other := *p.Sample[0]
	other.Location = append(other.Location[:0:0], addLocation(p, "f"))
	p.Sample = append(p.Sample, &other)
	p.Function[0].Filename, p.Function[1].Filename = "parse.c", "render.c"
	if got := stacksOf(seriesOf(t, must(Compact(marshal(p), Meta{})))...); len(got) != 2 {
		t.Errorf("the stacks are %v", got)
	}
}

func TestAWallProfileOfManyGoroutinesIsTaken(t *testing.T) {
	const goroutines, seconds = 21_000, 14
	p := oneSample(1e7, []int64{goroutines * seconds * 100, goroutines * seconds * 1e9}, "samples/count", "wall/nanoseconds", "wall/nanoseconds")
	if _, err := Compact(marshal(p), Meta{}); err != nil {
		t.Error(err)
	}
}

package intake

import (
	"testing"

	"tracefold/internal/base/background"
	"tracefold/internal/base/memory"
)

func TestLittleMemoryDecodesFewProfilesAtOnce(t *testing.T) {
	requests := func(memoryBytes int64) *memory.Account {
		return memory.NewBudget(memoryBytes / 16 * 11).Open(memory.Requests)
	}
	for _, c := range []struct {
		cores       int
		memoryBytes int64
		want        int
	}{{32, 1 << 30, 4}, {32, 256 << 20, 2}, {32, 16 << 30, 16}, {4, 8 << 30, 2}, {2, 256 << 20, 1}} {
		if got := profilePlaces(c.cores, requests(c.memoryBytes)); got != c.want {
			t.Errorf("%+v: %d places", c, got)
		}
	}
	if got, want := cap(New(Config{Memory: requests(256 << 20)}, newMemorySink()).profiles.places), max(min(background.Cores()/2, 2), 1); got != want {
		t.Errorf("a server with 256 MiB has %d places, want %d", got, want)
	}
}

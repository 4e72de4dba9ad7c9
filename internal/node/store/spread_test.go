package store

import (
	"fmt"
	"testing"
	"time"
)

func TestTheNodeThatStoresEveryFileKeepsOnlyItsShare(t *testing.T) {
	simulate(t, "aaaaaaaaa", func(g *sim) {
		const files = 300
		for i := range files {
			g.put(0, fmt.Sprint(i), 10)
		}
		time.Sleep(time.Minute)
		if held := g.nodes[0].Stats().Held; held > files/2 {
			g.t.Errorf("it has %d of %d files, and its share is a third", held, files)
		}
	})
}

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/node/config"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

// fillRings gives each edge's ring so many bytes of requests, as its listeners would.
func (w *world) fillRings(bytes int) {
	batch, err := record.NewParser(nil).Traces(marshal([]*sentSpan{spanAt(1, time.Now())}))
	if err != nil {
		w.t.Fatal(err)
	}
	defer batch.Release()
	body := make([]byte, 20_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	for range bytes / len(body) {
		for _, m := range w.edges {
			m.edge.Load().OnStored(intake.Request{Body: body}, batch)
		}
		time.Sleep(time.Second / 4)
	}
}

func (m *machine) ringBytes() (n int64) {
	files, _ := m.disk.List("ring")
	for _, f := range files {
		n += f.Size
	}
	return n
}

// Other programs have filled each disk so far that this load fits only without the ring.
func TestTheRingGivesWayToNewDataOnASharedDisk(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const disk, spare = 10 << 20, 4800 << 10
	simulateNow(t, 72, 3, func(c *config.Node) { minuteWindows(c); c.DiskBytes = disk }, func(w *world) {
		w.enlargeCenter()
		w.oracle.finish()
		for _, m := range w.edges {
			m.disk.SetCapacity(disk/10 + spare)
		}
		time.Sleep(time.Minute)
		if w.fillRings(spare); w.edges[0].ringBytes() < disk/20 {
			w.t.Fatalf("the ring takes only %d bytes of an idle disk", w.edges[0].ringBytes())
		}
		for i := range 3 * 60 {
			if time.Sleep(time.Second); !w.oracle.offer(w.t.Context(), w.edges[i%3], w.oracle.newSpans(450)) {
				w.t.Fatalf("it refuses after %d s, with %d bytes in the ring", i, w.edges[i%3].ringBytes())
			}
		}
		w.settle()
	})
}

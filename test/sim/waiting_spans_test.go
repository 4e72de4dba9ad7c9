package sim

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

func TestLateSpansThatAwaitTheirFingerprintsLeaveRoomForNewOnes(t *testing.T) {
	simulate(t, 74, 6, sharedDisks, func(w *world) {
		stay, gone := w.edges[:3], w.edges[3:]
		w.oracle.finish()
		refuseWrites("store/", stay...)
		time.Sleep(time.Minute)
		old := spanAt(1, time.Now())
		w.oracle.add(old)
		w.untilSecond(25)
		crashAll(gone...)
		for _, m := range stay {
			m.disk.SetFault(nil)
			m.disk.SetCapacity(1500 << 10)
		}
		random, refused := rand.NewChaCha8([32]byte{}), 0
		for i := 0; refused < 90; i++ {
			noise := make([]byte, 4000)
			_, _ = random.Read(noise)
			s := w.oracle.newSpans(1)[0]
			s.trace, s.id, s.start, s.end = old.trace, uint64(2+i), old.start, old.end
			s.odd = func(out ptrace.Span) {
				for j := range 40 {
					out.Attributes().PutStr(fmt.Sprint("k", j), hex.EncodeToString(noise[j*100:][:100]))
				}
			}
			if refused++; w.oracle.offer(w.t.Context(), stay[i%len(stay)], []*sentSpan{s}) {
				refused = 0
			}
			if time.Sleep(time.Second); i == 1200 {
				w.t.Fatal("late spans are taken without end")
			}
		}
		if !w.oracle.offer(w.t.Context(), stay[0], w.oracle.newSpans(1)) {
			w.t.Errorf("a new span is refused: %+v", stay[0].edge.Load().Status())
		}
	})
}

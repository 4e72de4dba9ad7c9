package query_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// Each minute has a call whose callee comes two windows late. The center loses its etcd data twice, each time after it has deleted some ends.
func TestEndsAreDeletedOnceJoinedAndTheirCallsSurviveASalvage(t *testing.T) {
	testenv.Long(t)
	const minutes = 170
	var spans []timed
	for m := range minutes - 2 {
		spans = append(spans, timed{0, m, byte(m), ending(m, 1, 0, "front", span.KindServer)}, timed{0, m, byte(m), ending(m, 2, 1, "front", span.KindClient)},
			timed{0, m + 2, byte(m), ending(m, 3, 2, "back", span.KindServer)})
	}
	windows := fitTimed(t, minutes, spans...)[0]
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(at(1)))
		disk := vfs.NewMem()
		c := querytest.OnDisk(t, disk, ledger.Config{})
		deliver := func(some []spool.Window) {
			for _, w := range some {
				c.Deliver("r0", w)
				answerRounds(t, c, windows)
			}
		}
		loseEtcd := func(andFile string) {
			c.Stop()
			disk = disk.Clone()
			for _, name := range disk.Files() {
				if b, _ := vfs.ReadFile(disk, name); andFile != "" && bytes.Contains(b, []byte(andFile)) && bytes.Contains(b, []byte(`"Kind":"joins"`)) {
					_ = disk.Remove(name) // the result shows whether that worked
				}
			}
			c = c.Anew(disk, ledger.Config{})
			time.Sleep(5 * time.Minute)
		}
		check := func(when string, upTo int) {
			t.Helper()
			if calls, marked := graphOf(t, c, upTo, ""); calls != fmt.Sprint("front>back:", upTo) || marked != nil {
				t.Errorf("%s: %q of %d calls, marked in %v", when, calls, upTo, marked)
			}
			records := c.Ledger.Cached().Region("r0").Records
			if first, last := records[upTo-120], records[upTo-60]; first.Ends.Name+first.Answers.Name != "" || last.Ends.Name == "" || last.Answers.Name == "" {
				t.Errorf("%s: an early window has %+v, and a late one %+v", when, first, last)
			}
			found, err := c.Search(t.Context(), query.TraceQuery{Filter: query.Filter{From: at(3), To: at(4)}})
			if err != nil || len(found.Traces) != 1 || len(found.Traces[0].Spans) != 3 {
				t.Errorf("%s: the trace of an early window is %+v: %v", when, found, err)
			}
		}
		deliver(windows[:130])
		check("at first", 128)
		loseEtcd("")
		deliver(windows[130:160])
		check("after one loss", 158)
		loseEtcd("")
		deliver(windows[160:165])
		check("after two", 163)

		loseEtcd(c.Ledger.Cached().Region("r0").Records[7].Joins.Sums.Name)
		deliver(windows[165:])
		if _, marked := graphOf(t, c, 160, ""); !slices.Equal(marked, []int{4, 5, 6}) {
			t.Errorf("without the joins of minute 5, the marks are in %v", marked)
		}
	})
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

// spoilNextModel cuts the link, and makes the next model seem to lack a span. To the center and to
// a later check, that looks like a fault of the encoder which the commit's own check has missed.
func (w *world) spoilNextModel() (window time.Time) {
	w.awaitSeal()
	time.Sleep(w.cfg.Window / 2) // the spool is empty
	w.cutLink()
	time.Sleep(w.cfg.Window)
	kv, format := w.edges[0].member.Load(), codec.Format{Magic: "TFSP", Version: 6}
	entries, err := kv.List(w.t.Context(), "spool/entry/")
	w.must(err)
	var it spool.Item
	w.must(format.UnwrapJSON(entries[0].Value, &it))
	it.Taken.Spans++
	_, err = kv.Txn(w.t.Context(), nil, coord.Put(entries[0].Key, format.WrapJSON(it)))
	w.must(err)
	synctest.Wait() // until the shipper has seen that, or a heal at this instant could send the entry as it was
	return it.Start
}

func TestAModelThatTheCenterCannotReadIsMadeAgain(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	// The longest cut outlasts the duplicate horizon.
	for _, cut := range []time.Duration{0, 90 * time.Second, 20 * time.Minute} {
		t.Run(fmt.Sprint("after ", cut), func(t *testing.T) {
			simulate(t, 41, 3, minuteWindows, func(w *world) {
				time.Sleep(3 * time.Minute)
				counted := w.oracle.recent(time.Hour)
				spoiled := w.spoilNextModel()
				w.oracle.resend(counted)
				w.oracle.pace.Store(int64(time.Second + cut/200))
				time.Sleep(cut)
				w.center.heal()
				time.Sleep(4 * time.Minute)
				windows := w.settle()
				if !slices.ContainsFunc(windows, func(win window) bool { return win.Start.Equal(spoiled) && win.Coarsened }) {
					w.t.Errorf("the window of %v was not made again, plain: %+v", spoiled, windows)
				}
				if marked(windows, "") > 0 {
					w.t.Error(windows)
				}
			})
		})
	}
}

func TestRandomFaultsWhileAModelIsMadeAgain(t *testing.T) {
	t.Parallel()
	for _, seed := range someSeeds(*seeds / 16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { faultsWhileAModelIsMadeAgain(t, seed) })
	}
}

func faultsWhileAModelIsMadeAgain(t *testing.T, seed uint64) {
	// The link must be seen to be down before the commit, or the shipper has the entry as it was.
	simulate(t, seed, 4, func(c *config.Node) { c.Window = 20 * time.Second }, func(w *world) {
		time.Sleep(time.Minute)
		w.spoilNextModel()
		time.AfterFunc(time.Duration(15+seed%16)*time.Second, w.center.heal) // around the first fault
		w.randomFaults()
	})
}

// The region is down for a whole window, whose empty model is then delivered behind the one that cannot be read.
func TestTheCenterRemovesNoLastCopyAfterADeliveryThatItRefused(t *testing.T) {
	testenv.Long(t)
	faultsWhileAModelIsMadeAgain(t, 5016)
}

// The shipper passes over such an entry, so it is never confirmed.
func TestADamagedEntryOfAHeldModelStopsNoCommit(t *testing.T) {
	testenv.Long(t)
	simulate(t, 45, 3, minuteWindows, func(w *world) {
		w.oracle.lossy = true
		time.Sleep(3 * time.Minute)
		key := fmt.Sprintf("spool/entry/%020d", w.spoilNextModel().UnixNano())
		_, err := w.edges[0].member.Load().Txn(w.t.Context(), nil, coord.Put(key, []byte("damaged")))
		w.must(err)
		synctest.Wait() // as in spoilNextModel
		w.oracle.destroyed = time.Now()
		w.center.heal()
		time.Sleep(4 * time.Minute)
		w.settle()
	})
}

package ledger_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/link"
	"tracefold/internal/node/coord"
)

func TestARebuiltCenterListsHistoryFromBeforeTheRegionsChainAsLost(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		_, err := c.Ledger.Heard(t.Context(), "r1", link.Status{Since: at(0)})
		must(t, err)
		c.send(c.chain(2, "a", c.window(3, 3))...)
		c.expect("l l l 1?")
	})
}

// The center has gone back to before window 1, whose model had a late call for window 0.
func TestARestoredCenterMarksItsWindowsOnceItHearsTheRegion(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.send(c.chain(0, "a", c.window(0, 0))...)
		for confirmed, want := range []string{"1 p", "1? p"} {
			_, err := c.Ledger.Heard(t.Context(), "r1", link.Status{Confirmed: at(confirmed)})
			must(t, err)
			synctest.Wait()
			c.expect(want)
		}
	})
}

func TestARestoredCenterMarksItsWindowsBeforeItHearsTheRegion(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		r := c.recoverWith(ledger.Config{}, nil)
		_, err := r.Ledger.Heard(t.Context(), "r1", link.Status{Confirmed: at(-1)}) // the keeper rewrites this one once the region is silent
		must(t, err)
		r.send(c.chain(0, "a", c.window(0, 0))...)
		restored, _ := at(2).MarshalText()
		_, err = r.etcd.Join(t.Context(), coord.Member{Name: "voter", ID: "voter"}).Txn(t.Context(), nil, coord.Put(coord.RestoredKey, restored), coord.Put(coord.CopiedKey, restored))
		must(t, err)
		r.turnUp(nil)
		r.expect("1? p")
		for i, status := range []link.Status{{}, {Confirmed: at(0), Restored: at(2)}, {Confirmed: at(0), Restored: at(-5)}} { // at last, the center was only moved
			_, err = r.Ledger.Heard(t.Context(), "r1", status)
			must(t, err)
			synctest.Wait()
			r.expect([]string{"1? p", "1? p", "1 p"}[i])
		}
	})
}

// Such a release kept no record of having heard the region since.
func TestACenterThatAnEarlierReleaseMovedMarksNothing(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		r := c.recoverWith(ledger.Config{}, nil)
		r.send(c.chain(0, "a", c.window(0, 0))...)
		_, err := r.etcd.Join(t.Context(), coord.Member{Name: "voter", ID: "voter"}).Txn(t.Context(), nil, coord.Put(coord.RestoredKey, []byte(at(2).Format(time.RFC3339))))
		must(t, err)
		r.turnUp(nil)
		r.expect("1 p")
	})
}

package coord

import (
	"bytes"
	"fmt"
	"maps"
	"sync"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/schema"
)

func TestWatchSurvivesLostVoterAndCompaction(t *testing.T) {
	g := three(t)
	d := g.node("d")
	var mu sync.Mutex
	var last int64
	mirror, want := map[string]string{}, map[string]string{}
	go d.Watch(t.Context(), "w/", func(all bool, changed []Entry) {
		mu.Lock()
		defer mu.Unlock()
		if all {
			clear(mirror)
		} else if changed[0].Rev <= last {
			t.Errorf("revision %d came after %d", changed[0].Rev, last)
		}
		for _, e := range changed {
			mirror[e.Key], last = string(e.Value), max(last, e.Rev)
		}
	})
	write := func() {
		key := fmt.Sprint("w/", len(want))
		want[key] = "v"
		g.put("a", key, "v")
	}
	caughtUp := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return maps.Equal(mirror, want)
	}
	write()
	eventually(t, "the watch starts", caughtUp)
	voter := firstRoute(d).voter
	g.network.Cut(voter, "d")
	write()
	eventually(t, "the watch moves to another voter", caughtUp)

	g.network.Isolate("d")
	write()
	missed := must(g.node("a").Get(t.Context(), "w/2")).Rev
	eventually(t, "the history is compacted", func() bool {
		write()
		return g.server("a").etcd.Server.KV().FirstRev() > missed+10
	})
	g.network.Heal()
	eventually(t, "the watch recovers", caughtUp)
}

func TestDatabaseStaysBounded(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	const writes, size = 1500, 10 << 10
	for range writes {
		g.put("a", "cut", string(make([]byte, size)))
	}
	eventually(t, "the old revisions are freed", func() bool {
		g.put("a", "cut", "")
		return g.server("a").etcd.Server.Backend().SizeInUse() < writes*size/20
	})
}

func TestVoterWhoseDatabaseRotsIsReplaced(t *testing.T) {
	g := three(t)
	g.expect("a", "k", "first")
	a := g.node("a")
	db := g.server("a").etcd.Server.Backend()
	db.ForceCommit()
	tx, rotten := db.BatchTx(), map[string][]byte{}
	tx.LockOutsideApply()
	check(t, tx.UnsafeForEach(schema.Key, func(key, value []byte) error {
		if bytes.Contains(value, []byte("first")) {
			rotten[string(key)] = flipValue(value)
		}
		return nil
	}))
	for key, value := range rotten {
		tx.UnsafePut(schema.Key, []byte(key), value)
	}
	tx.Unlock()
	db.ForceCommit()
	eventually(t, "a notices", func() bool {
		g.put("b", "tick", "")
		g.expect("a", "k", "first")
		return a.Context().Err() != nil
	})
	g.expect("a", "k", "first")
}

package coord

import (
	"bytes"
	"context"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// alter rewrites the records of key in a running voter's file, as flipped bits can.
func (g *group) alter(name, key string, change func(*mvccpb.KeyValue)) {
	db := g.server(name).etcd.Server.Backend()
	db.ForceCommit()
	tx, altered := db.BatchTx(), map[string][]byte{}
	tx.LockOutsideApply()
	check(g.t, tx.UnsafeForEach(schema.Key, func(revision, value []byte) error {
		var kv mvccpb.KeyValue
		if check(g.t, proto.Unmarshal(value, &kv)); bytes.Equal(kv.Key, []byte(key)) {
			change(&kv)
			altered[string(revision)] = must(proto.Marshal(&kv))
		}
		return nil
	}))
	for revision, value := range altered {
		tx.UnsafePut(schema.Key, []byte(revision), value)
	}
	tx.Unlock()
	if db.ForceCommit(); len(altered) == 0 {
		g.t.Fatal("there is no record of ", key)
	}
}

// A lone voter does not check its file while it runs, so the damage stays for the whole test.
func TestDamageToARunningVotersFileChangesNoAnswer(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	c := g.node("a").Context()
	g.put("a", "k", "first")
	g.put("a", "l", "first")
	a := g.node("a")
	k := must(a.Get(c, "k"))
	g.alter("a", "k", func(kv *mvccpb.KeyValue) { kv.ModRevision ^= 64 })
	g.alter("a", "l", func(kv *mvccpb.KeyValue) { kv.Key = []byte("L") })
	if got := must(a.Get(c, "k")); got.Rev != k.Rev {
		t.Errorf("k has revision %d, and had %d", got.Rev, k.Rev)
	}
	if must(a.Txn(c, []Cond{Unchanged("k", k.Rev^64)}, Put("m", nil))) || !must(a.Txn(c, []Cond{Unchanged("k", k.Rev)}, Put("l2", nil))) {
		t.Error("a condition was decided by the damaged record")
	}
	watching, stop := context.WithTimeout(c, 10*callTimeout)
	defer stop()
	var first string
	_ = follow(watching, firstRoute(a).conn, "l", &k.Rev, func(_ bool, changed []Entry) {
		if stop(); first == "" {
			first = changed[0].Key
		}
	})
	if first != "l" {
		t.Errorf("a watch that resumes begins with %q", first)
	}
}

// A voter that joins gets a leader's database in the place of its own.
func TestAVoterThatCopiedItsDatabaseDecidesAsTheOthersDo(t *testing.T) {
	g := three(t)
	g.stop("c")
	for range 1600 { // so that the log is compacted
		g.put("d", "tick", "")
	}
	g.start("c")
	k, s := must(g.node("c").Get(t.Context(), "k")), g.server("c")
	g.alter("c", "k", func(kv *mvccpb.KeyValue) { kv.ModRevision ^= 64 })
	// Straight from the store, as the voter may leave the group for the damage at any time.
	got := must(s.etcd.Server.KV().Range(t.Context(), []byte("k"), nil, mvcc.RangeOptions{}))
	if got.KVs[0].ModRevision != k.Rev {
		t.Fatalf("k has revision %d, and had %d", got.KVs[0].ModRevision, k.Rev)
	}
}

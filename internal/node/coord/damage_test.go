package coord

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	etcddb "go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

func (g *group) coordDir(name string, path ...string) string {
	return filepath.Join(g.dataDir(name), "coord", filepath.Join(path...))
}

// age makes so many writes that a voter can join only by a copy of the leader's database.
func (g *group) age(name string) {
	for i := range 1100 {
		g.put(name, fmt.Sprint("filler", i%300), "some value")
	}
}

// Every flip in the pages' headers and first elements is either found, or changes no key. None ends the process.
func TestNoFlipInAPageGoesUnnoticed(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	for i := range 100 {
		g.put("a", fmt.Sprint("key", i), "some value")
	}
	db, written := g.server("a").etcd.Server.Backend(), g.server("a").etcd.Server.KV().Rev()
	eventually(t, "the digest is stored", func() bool { return must(checkRunning(db)).stored.Rev >= written })
	g.stop("a")
	path := g.coordDir("a", database)
	whole, size, found := must(inspectDatabase(path)), os.Getpagesize(), 0
	good, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	for page := 2; page < len(good)/size; page++ {
		if binary.NativeEndian.Uint64(good[page*size:]) != uint64(page) {
			continue
		}
		for bit := 8 * 8; bit < 3*headerBytes*8; bit++ {
			at := page*size + bit/8
			must(file.WriteAt([]byte{good[at] ^ 1<<(bit%8)}, int64(at)))
			var got *checked
			if faultsAsErrors(func() (err error) { got, err = inspectDatabase(path); return err }) != nil {
				found++
			} else {
				for i := range 100 {
					if key := fmt.Sprint("key", i); got.keys[key] != whole.keys[key] {
						t.Fatalf("bit %d of page %d changes %s unnoticed", bit, page, key)
					}
				}
			}
			must(file.WriteAt(good[at:at+1], int64(at)))
		}
	}
	if found == 0 {
		t.Fatal("no flip did any harm")
	}
}

// edit changes the database of a stopped voter, as a flipped bit can.
func (g *group) edit(name string, bucket etcddb.Bucket, change func(tx etcddb.BatchTx, key, value []byte)) {
	db := etcddb.NewDefaultBackend(zap.NewNop(), g.coordDir(name, database))
	tx := db.BatchTx()
	tx.LockOutsideApply()
	var records [][2][]byte
	check(g.t, tx.UnsafeForEach(bucket, func(key, value []byte) error {
		records = append(records, [2][]byte{bytes.Clone(key), bytes.Clone(value)})
		return nil
	}))
	for _, r := range records {
		change(tx, r[0], r[1])
	}
	tx.Unlock()
	check(g.t, db.Close())
}

// leaveAWithTheBestLog stops the voters so that a has the best log, and the others all that was committed.
func (g *group) leaveAWithTheBestLog() {
	g.awaitBeats("a", "b", "c")
	g.stop("d", "a", "b", "c")
	w := must(openLog(g.coordDir("a", "etcd"), wal.Open))
	term, index := w.hard.GetTerm()+10, w.end.Index+1
	hard := proto.CloneOf(w.hard)
	hard.Term = &term
	check(g.t, errors.Join(w.Save(hard, []*raftpb.Entry{{Term: &term, Index: &index}}), w.Close()))
}

func TestAVoterThatLacksARecordDoesNotOpenTheGroup(t *testing.T) {
	g := three(t)
	g.age("d")
	g.leaveAWithTheBestLog()
	g.edit("a", schema.Key, func(tx etcddb.BatchTx, key, value []byte) {
		if bytes.Contains(value, []byte("first")) {
			tx.UnsafeDelete(schema.Key, key)
		}
	})
	g.start("a", "b", "c")
	for _, name := range []string{"a", "b", "c"} {
		g.expect(name, "k", "first")
	}
}

// rot changes the file of a running voter's database, between two of its commits.
func (g *group) rot(name string, change func([]byte)) {
	db, path := g.server(name).etcd.Server.Backend(), g.coordDir(name, database)
	db.ForceCommit()
	db.BatchTx().LockOutsideApply()
	defer db.BatchTx().Unlock()
	b, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
	change(b)
	must(file.WriteAt(b, 0))
	check(g.t, file.Close())
}

func TestALeadersDamageIsNotCopied(t *testing.T) {
	g := three(t)
	g.age("d")
	names := g.leaderFirst()
	g.stop(names[1])
	g.rot(names[0], func(b []byte) { copy(b, flipValue(b)) })
	g.start(names[1])
	g.stop(names[1])
	if _, err := inspect(g.coordDir(names[1], "etcd")); err != nil {
		t.Fatal("the voter that joined: ", err)
	}
	g.start(names[1])
	g.expect(names[0], "k", "first")
}

// unreadable makes reads of a voter's log fail, even for root, until mend is called.
func (g *group) unreadable(name string) (mend func()) {
	dir := g.coordDir(name, "etcd")
	check(g.t, errors.Join(os.Rename(dir, dir+".away"), os.Symlink(dir, dir)))
	return func() { check(g.t, errors.Join(os.Remove(dir), os.Rename(dir+".away", dir))) }
}

func TestAFailedReadIsNoDamage(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	g.put("a", "k", "first")
	g.stop("a")
	mend := g.unreadable("a")
	g.launch("a")
	if time.Sleep(2 * beatEvery); g.joined("a") != nil {
		t.Fatal("the group started without its data")
	}
	g.stop("a")
	mend()
	g.start("a")
	g.expect("a", "k", "first")
}

// failBootstrap starts a so that its bootstrap passes its checks and takes its promises, and then etcd cannot start.
func (g *group) failBootstrap() (port net.Listener) {
	t := g.t
	a := peer.New(g.network.Host("operator"), g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "a"}))
	g.launch("a")
	eventually(t, "a is held", func() bool {
		_, err := peer.CallJSON[hello, report](t.Context(), a, "a:1", reportPath, hello{})
		return err == nil
	})
	return must(net.Listen("tcp", g.voters[0].RaftAddr))
}

func TestAVoterWhoseOpeningFailsGivesWay(t *testing.T) {
	g := three(t)
	g.leaveAWithTheBestLog()
	port := g.failBootstrap()
	g.start("b", "c")
	g.expect("b", "k", "first")
	check(t, port.Close())
	g.expect("a", "k", "first")
}

// A hung disk, or etcd's wait after a failed write, stops the leader from applying its log.
func TestALeaderThatAppliesNothingHandsOver(t *testing.T) {
	g := three(t)
	names := g.leaderFirst()
	stuck := g.server(names[0]).etcd.Server
	tx := stuck.Backend().BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	g.put("d", "k", "second")
	eventually(t, "another voter leads", func() bool {
		return stuck.Lead() != 0 && stuck.Leader() != stuck.MemberID()
	})
}

func (g *group) leaderFirst() []string {
	names := []string{"a", "b", "c"}
	eventually(g.t, "a voter leads", func() bool {
		names = append(names[1:], names[0])
		return g.node(names[0]).node.report().Leading
	})
	return names
}

// After a power loss the database is behind the log. A flip in its index would have etcd skip the rest.
func TestADatabaseThatClaimsMoreThanItAppliedIsDamaged(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	g.put("a", "k", "first")
	g.stop("a")
	behind, dir := must(os.ReadFile(g.coordDir("a", database))), g.coordDir("a", "etcd")
	g.start("a")
	g.put("a", "k", "second")
	g.stop("a")
	g.damage("a", database, func([]byte) []byte { return behind })
	log := must(inspect(dir))
	g.edit("a", schema.Meta, func(tx etcddb.BatchTx, key, _ []byte) {
		if bytes.Equal(key, schema.MetaConsistentIndexKeyName) {
			tx.UnsafePut(schema.Meta, key, binary.BigEndian.AppendUint64(nil, log.end.Index))
		}
	})
	if _, err := inspect(dir); err == nil {
		t.Fatal("not noticed")
	}
}

// etcd does not notice this until it frees the page, but a voter that opened a copy would crash.
func TestAVoterRejoinsALeaderWhoseDatabaseWasDeleted(t *testing.T) {
	g := three(t)
	names := g.leaderFirst()
	leader := g.node(names[0]).node
	g.expect(names[0], "k", "first")
	g.stop(names[1])
	if err := os.Remove(datadir.ToBackendFileName(leader.disk.etcdDir())); err != nil {
		t.Fatal(err)
	}
	g.start(names[1])
	g.expect(names[1], "k", "first")
}

func TestALeaderWithADamagedPageAdmitsNobody(t *testing.T) {
	g := three(t)
	var cold []Op // so many that etcd never rewrites the page of the one in the middle
	for i := range 40 {
		cold = append(cold, Put(fmt.Sprint("cold/", i), make([]byte, 16<<10)))
	}
	eventually(t, "they are written", func() bool {
		_, err := g.node("d").Txn(t.Context(), []Cond{Unchanged("cold/0", 0)}, cold...)
		return err == nil
	})
	names := g.leaderFirst()
	leader := g.node(names[0]).node
	g.expect(names[0], "k", "first")
	g.stop(names[1])
	g.rot(names[0], func(b []byte) {
		size := os.Getpagesize()
		page := bytes.Index(b, []byte("cold/20")) / size
		for binary.NativeEndian.Uint64(b[page*size:]) != uint64(page) {
			page--
		}
		b[page*size+15] ^= 0x40 // its number of further pages
	})
	voter := g.voters[slices.IndexFunc(g.voters, func(v Voter) bool { return v.Name == names[1] })]
	if _, err := leader.serveAdmit(t.Context(), application{Voter: voter}); err == nil {
		t.Fatal("it admitted a voter")
	}
	g.start(names[1])
	g.expect(names[0], "k", "first")
}

func TestALearnerNoticesThatItsLeaderHasGone(t *testing.T) {
	g := three(t)
	c := g.learner()
	defer c.disk.close()
	defer c.stopServer()
	g.stop("a", "b")
	if err := c.catchUp(t.Context(), true); err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
}

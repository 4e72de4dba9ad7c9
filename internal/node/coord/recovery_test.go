package coord

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage"
	"go.uber.org/zap"

	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

// three starts three voters and one other node, with one key written.
func three(t *testing.T) *group {
	t.Parallel()
	g := newGroup(t, "a", "b", "c")
	g.start("a", "b", "c", "d")
	g.put("d", "k", "first")
	return g
}

func (g *group) saved(name string) state {
	return must(decodeState(must(os.ReadFile(filepath.Join(g.dataDir(name), "coord", stateFile)))))
}

// awaitBeats waits until the running voters have saved a newer beat of each of the nodes.
func (g *group) awaitBeats(names ...string) {
	for _, name := range names {
		beat := g.saved(name).Beat
		for _, v := range g.voters {
			eventually(g.t, v.Name+" sees a beat", func() bool { return g.joined(v.Name) == nil || g.saved(v.Name).Seen[name] > beat })
		}
	}
}

func (g *group) id(name string) string { return g.node(name).Self().ID }

func TestRestartsKeepIdentities(t *testing.T) {
	g := three(t)
	before := must(g.node("a").Members(t.Context()))
	for _, name := range []string{"a", "d"} {
		g.stop(name)
		g.start(name)
	}
	g.stop("a", "b", "c", "d")
	g.start("b", "c", "d") // two of three are enough after a power loss
	g.put("d", "l", "second")
	g.start("a")
	g.expect("a", "k", "first")
	g.expect("a", "l", "second")
	g.expect("a", RestoredKey, "")
	for _, m := range before {
		if now := g.node(m.Name).Self(); now.ID != m.ID || now.Session == m.Session {
			t.Errorf("%+v became %+v", m, now)
		}
	}
}

func TestEmptyOrOldDiskTakesNewIdentity(t *testing.T) {
	g := three(t)
	restore := g.backup("a", "d")
	g.put("d", "k", "second")
	g.awaitBeats("a", "d")
	for _, damage := range []func(){restore, restore, func() { g.wipe("a", "d") }} {
		old := []string{g.id("a"), g.id("d")}
		g.stop("a", "d")
		damage()
		g.start("a", "d")
		g.expect("a", "k", "second")
		known := must(g.node("b").Members(t.Context()))
		if len(known) != 4 || slices.ContainsFunc(known, func(m Member) bool { return slices.Contains(old, m.ID) }) {
			t.Fatalf("the identities were %v, and the members are %v", old, known)
		}
	}
	g.stop("b") // a must be a full voter again
	g.put("d", "k", "third")
}

// a and b commit a write that c lacks. If a, rolled back, voted for c, it would be lost.
func TestOldDiskDoesNotVote(t *testing.T) {
	g := three(t)
	g.stop("d")
	restore := g.backup("a")
	g.awaitBeats("a")
	g.stop("c")
	g.put("a", "k", "second")
	g.stop("a", "b")
	restore()
	g.launch("a", "c")
	time.Sleep(4 * time.Second)
	if g.joined("a") != nil || g.joined("c") != nil {
		t.Fatal("a quorum formed with an old disk")
	}
	g.start("b")
	g.expect("a", "k", "second")
	g.expect("c", "k", "second")
}

func TestLastVoterWithDataSeedsTheGroup(t *testing.T) {
	g := three(t)
	d, id := g.node("d"), g.id("c")
	g.put("a", "k", "second")
	g.expect("c", "k", "second")
	g.stop("a", "b")
	g.wipe("a", "b")
	g.start("a", "b")
	if err := d.Wait(); !errors.Is(err, ErrRejoin) {
		t.Fatalf("d ended with %v", err)
	}
	g.expect("d", "k", "second")
	if g.id("c") != id || g.id("d") != d.Self().ID {
		t.Fatal("a sound disk lost its identity")
	}
}

func TestAllVotersWiped(t *testing.T) {
	g := three(t)
	d := g.node("d")
	g.stop("a", "b", "c")
	g.wipe("a", "b", "c")
	g.start("a", "b", "c")
	if _, err := d.Get(t.Context(), "k"); err == nil {
		t.Fatal("d read from another group as if it were its own")
	}
	_ = d.Wait()
	g.expect("d", "k", "")
}

func TestAllVotersRestoredFromOneBackup(t *testing.T) {
	g := three(t)
	g.stop("a", "b", "c")
	restore := g.backup("a", "b", "c")
	g.start("a", "b", "c")
	g.put("d", "k", "second")
	g.awaitBeats("d")
	d := g.node("d")
	g.stop("a", "b", "c")
	restore()
	g.start("a", "b", "c")
	if e, err := d.Get(t.Context(), "k"); err == nil {
		t.Fatalf("d went back in time, to %q", e.Value)
	}
	_ = d.Wait()
	g.expect("d", "k", "first")
	eventually(t, "the group knows that it was restored", func() bool {
		e, _ := g.node("d").Get(t.Context(), RestoredKey)
		return e.Rev != 0
	})
}

func TestOneMovedDirectoryIsNoRestore(t *testing.T) {
	g := three(t)
	g.stop("a", "b", "c")
	g.backup("a", "b")()
	g.start("a", "b", "c")
	g.expect("a", RestoredKey, "")
}

// etcd's default would refuse every write from 2 GiB on, also after a restart.
func TestEtcdHasNoQuota(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	etcd := g.server("a").etcd.Server
	huge := &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{request(Put("k", make([]byte, 1<<20)))}, 16<<10)}
	if !storage.NewBackendQuota(zap.NewNop(), etcd.Cfg.QuotaBackendBytes, etcd.Backend(), "test").Available(huge) {
		t.Fatal("16 GiB do not fit")
	}
}

// etcd takes the refusal of a replaced member for its own removal, and stops.
func TestAVoterWhoseEtcdStopsKeepsItsData(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	g.put("a", "k", "first")
	before := g.node("a")
	g.server("a").etcd.Server.HardStop()
	if err := before.Wait(); !errors.Is(err, ErrRejoin) {
		t.Fatal(err)
	}
	g.expect("a", "k", "first")
}

func TestAllRestoredFromDifferentBackups(t *testing.T) {
	g := three(t)
	older := g.backup("a", "c", "d")
	g.put("b", "k", "second")
	g.awaitBeats("a", "c")
	newer := g.backup("b")
	g.put("b", "k", "third")
	g.stop("a", "b", "c", "d")
	older()
	newer()
	g.start("a", "b", "c", "d")
	g.expect("a", "k", "second")
}

// damage changes every file under a node's directory whose path matches pattern.
func (g *group) damage(name, pattern string, change func([]byte) []byte) {
	paths := must(filepath.Glob(filepath.Join(g.dataDir(name), "coord", pattern)))
	if len(paths) == 0 {
		g.t.Fatalf("no file matches %s", pattern)
	}
	for _, path := range paths {
		check(g.t, os.WriteFile(path, change(must(os.ReadFile(path))), 0o600))
	}
}

func flipValue(b []byte) []byte { return bytes.ReplaceAll(b, []byte("first"), []byte("firsT")) }

const (
	logFiles = "etcd/member/wal/*.wal"
	database = "etcd/member/snap/db"
)

func TestInspectFindsDamage(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	g.put("a", "k", "first")
	g.stop("a")
	restore, dir := g.backup("a"), filepath.Join(g.dataDir("a"), "coord", "etcd")
	if log, err := inspect(dir); err != nil || log.end.Index == 0 {
		t.Fatalf("sound data: %v, %v", log, err)
	}
	changes := map[string]func([]byte) []byte{
		"flipped": flipValue,
		"empty":   func([]byte) []byte { return nil },
		"garbage": func(b []byte) []byte { return bytes.Repeat([]byte{0x5a}, len(b)) },
		"cut":     func(b []byte) []byte { before, _, _ := bytes.Cut(b, []byte("first")); return before },
		"zeroed":  func(b []byte) []byte { clear(b[bytes.Index(b, []byte("first"))&^511:]); return b },
	}
	for _, pattern := range []string{logFiles, database} {
		for name, change := range changes {
			restore()
			g.damage("a", pattern, change)
			if _, err := inspect(dir); err == nil {
				t.Errorf("%s, %s: not noticed", pattern, name)
			}
		}
	}
	g.start("a") // alone and damaged, it starts empty and keeps the remains
	g.expect("a", "k", "")
	must(os.Stat(dir + ".damaged"))
}

func TestDamagedVotersAfterPowerLoss(t *testing.T) {
	g := three(t)
	g.expect("c", "k", "first")
	a, b := g.id("a"), g.id("b")
	g.stop("a", "b", "c", "d")
	g.damage("a", database, flipValue)
	g.damage("b", logFiles, flipValue)
	g.damage("b", stateFile, func(b []byte) []byte { b[20] ^= 1; return b })
	g.start("a", "b", "c")
	g.expect("a", "k", "first")
	if g.id("a") != a || g.id("b") != b {
		t.Fatal("damage to etcd alone cost a node its identity")
	}
}

func TestVotersMoveWhileAllAreStopped(t *testing.T) {
	g := three(t)
	g.stop("a", "b", "c", "d")
	clear(g.raft)
	g.configure("a", "b", "c")
	g.start("a", "b", "c")
	g.expect("b", "k", "first")
	g.stop("b")
	g.expect("a", "k", "first")
}

func TestLostLeaseAndForgottenNode(t *testing.T) {
	g := three(t)
	a, d := g.node("a"), g.node("d")
	before, fence := d.Self(), <-lead(t.Context(), d)
	cutOff := func() {
		g.network.Isolate("d")
		eventually(t, "d drops out", func() bool { return !slices.Contains(a.Live(), d.Self()) })
	}
	eventually(t, "a sees d", func() bool { return slices.Contains(a.Live(), before) })
	cutOff()
	g.network.Heal()
	eventually(t, "d is back in its session", func() bool { return d.Self().Session == before.Session && slices.Contains(a.Live(), d.Self()) })
	if must(d.Txn(t.Context(), []Cond{fence})) || d.Self().ID != before.ID {
		t.Fatal("the old fence holds, or the identity changed")
	}
	cutOff()
	g.refused = make(chan error, 1)
	check(t, a.Forget(t.Context(), "d"))
	g.network.Heal()
	if err := d.Wait(); !errors.Is(err, ErrRejoin) {
		t.Fatalf("forgotten, d ended with %v", err)
	}
	for again := true; ; again = false {
		eventually(t, "d is refused", func() bool { return len(g.refused) > 0 })
		if err := <-g.refused; !strings.Contains(err.Error(), "forget --undo d") {
			t.Fatal(err)
		}
		if g.stop("d"); !again {
			break
		}
		g.launch("d")
	}
	check(t, a.Readmit(t.Context(), "d"))
	if g.start("d"); g.id("d") == before.ID {
		t.Fatal("readmitted, d has the identity that was forgotten")
	}
}

// Answers are cut in turn, so transactions reach one voter and are then sent to another.
func TestTransactionRunsOnceWhenAnswersAreLost(t *testing.T) {
	g := three(t)
	d := g.node("d")
	var puts atomic.Int64
	watching := make(chan bool)
	go g.node("a").Watch(t.Context(), "once", func(all bool, changed []Entry) {
		if puts.Add(int64(len(changed))); all {
			close(watching)
		}
	})
	<-watching
	const rounds = 6
	for i := range rounds {
		voter := firstRoute(d).voter
		g.network.Cut(voter, "d")
		if key := fmt.Sprint("new", i); !must(d.Txn(t.Context(), []Cond{Unchanged(key, 0)}, Put(key, nil))) {
			t.Fatal("a transaction lost to its own copy")
		}
		voter = firstRoute(d).voter
		g.network.Heal()
		g.network.Cut(voter, "d")
		must(d.Txn(t.Context(), nil, Put("once", nil)))
		g.network.Heal()
	}
	g.put("a", "once/end", "")
	eventually(t, "the watch catches up", func() bool { return puts.Load() > rounds })
	if time.Sleep(retryEvery); puts.Load() != rounds+1 {
		t.Fatalf("%d transactions made %d changes", rounds+1, puts.Load())
	}
}

func TestRaftPortAdmitsOnlyItsGroup(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	own := pki.Identity{Role: pki.Edge, Region: "r1", Name: "x"}
	get := func(config *tls.Config) error {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		resp, err := client.Get("https://" + g.voters[0].RaftAddr + "/members")
		if err == nil {
			resp.Body.Close()
		}
		return err
	}
	check(t, get(g.credentials(own).ClientTLS(own)))
	anonymous := g.credentials(own).ClientTLS(own)
	anonymous.Certificates, anonymous.GetClientCertificate = nil, nil
	if get(anonymous) == nil {
		t.Error("a client without a certificate was served")
	}
	for _, id := range []pki.Identity{{Role: pki.Edge, Region: "r2", Name: "x"}, {Role: pki.Center, Name: "x"}, {Role: pki.Operator, Name: "x"}} {
		if get(g.credentials(id).ClientTLS(own)) == nil {
			t.Errorf("the %v was served", id)
		}
	}
}

func TestWrongDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	startAs := func(name string) string {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := Start(ctx, Config{Name: name, Dir: g.dataDir("a"), Seed: g.voters, Peer: peer.New(g.network.Host(name), nil)})
		return fmt.Sprint(err)
	}
	if got := startAs("a"); !strings.Contains(got, "in use by another process") {
		t.Error(got)
	}
	g.stop("a")
	if got := startAs("b"); !strings.Contains(got, `the disk of node "a"`) {
		t.Error(got)
	}
}

func FuzzState(f *testing.F) {
	f.Add(state{Name: "a", ID: "a-1", Beat: 7, Seen: map[string]int64{"b": 3}}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		wrapped := stateFormat.Wrap(nil, b)
		_, _ = decodeState(append(wrapped, wrapped...))
		if s, err := decodeState(b); err == nil && must(decodeState(s.encode())).ID != s.ID {
			t.Fatal("the state changed in a round trip")
		}
	})
}

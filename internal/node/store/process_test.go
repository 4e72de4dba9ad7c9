package store

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
)

var (
	faultRounds = flag.Int("faults", 4, "how many faults TestProcesses injects")
	faultSeed   = flag.Uint64("seed", 1, "which faults")
	voterCount  = flag.Int("voters", 3, "how many voters it runs, beside one other node")
)

const childVariable = "TRACEFOLD_TEST_NODE"

type childConfig struct {
	Node  coord.Config
	Files pki.Files
}

func TestMain(m *testing.M) {
	config := os.Getenv(childVariable)
	if config == "" {
		os.Exit(m.Run())
	}
	var cfg childConfig
	if err := json.Unmarshal([]byte(config), &cfg); err != nil {
		log.Fatal(err)
	}
	log.SetPrefix(cfg.Node.Name + " ")
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // ends with the test
		os.Exit(0)
	}()
	runChild(cfg)
}

// runChild is a node that appends files to a numbered series, and prints each success.
func runChild(cfg childConfig) {
	cfg.Node.Peer = peer.New(peer.TCP, must(pki.Load(cfg.Files.CA, cfg.Files.Cert, cfg.Files.Key)))
	if err := cfg.Node.Peer.Start(context.Background(), cfg.Node.Addr); err != nil {
		log.Fatal(err)
	}
	for {
		c := must(coord.Start(context.Background(), cfg.Node))
		s, ctx := New(vfs.OS(cfg.Node.Dir), c, cfg.Node.Peer), c.Context()
		go func() { _ = s.Run(ctx) }()
		for clock.Sleep(ctx, 20*time.Millisecond) {
			if n, size, ok := appendFile(ctx, s); ok {
				fmt.Println(n, size)
			}
		}
		log.Print(c.Wait())
	}
}

func appendFile(ctx context.Context, s *Store) (n, size int, ok bool) {
	size = rand.IntN(5000)
	ref, err := s.Stage(ctx, "", content(size))
	if err != nil {
		return 0, 0, false
	}
	e, err := s.cluster.Get(ctx, "count")
	if err != nil {
		return 0, 0, false
	}
	n, _ = strconv.Atoi(string(e.Value))
	ref.Name = strconv.Itoa(n)
	ok, _ = s.cluster.Txn(ctx, []coord.Cond{coord.Unchanged(e.Key, e.Rev)}, ref.Op(), coord.Put(e.Key, []byte(strconv.Itoa(n+1))))
	return n, size, ok
}

// processes is a group of real processes, with what they have acknowledged.
type processes struct {
	t       *testing.T
	configs []childConfig
	stops   []func()
	running []*os.Process

	mu      sync.Mutex
	sizes   map[int]int // by file number
	counts  []int       // by node
	last    time.Time   // of the last node's last success
	longest time.Duration
}

func newProcesses(t *testing.T, voters, nodes int) *processes {
	p := &processes{t: t, sizes: map[int]int{}, counts: make([]int, nodes), stops: make([]func(), nodes), running: make([]*os.Process, nodes)}
	port := 20000 + os.Getpid()*31%10000 // below the ephemeral ports, which others may take while a node is down
	addr := func() string {
		for {
			port++
			if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
				l.Close()
				return l.Addr().String()
			}
		}
	}
	var all []coord.Voter
	for i := range nodes {
		all = append(all, coord.Voter{Name: fmt.Sprint("n", i), Addr: addr(), RaftAddr: addr()})
	}
	authority, dir := must(pki.NewAuthority()), t.TempDir()
	for _, v := range all {
		files := must(must(authority.Issue(pki.Identity{Role: pki.Center, Name: v.Name}, nil)).Save(dir, v.Name))
		p.configs = append(p.configs, childConfig{coord.Config{Name: v.Name, Dir: filepath.Join(dir, v.Name), Addr: v.Addr, RaftAddr: v.RaftAddr, Seed: all[:voters]}, files})
	}
	return p
}

func (p *processes) start(i int) {
	cmd := exec.Command(must(os.Executable()))
	cmd.Env, cmd.Stderr = append(os.Environ(), childVariable+"="+string(must(json.Marshal(p.configs[i])))), os.Stderr
	must(cmd.StdinPipe())
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	if err := cmd.Start(); err != nil {
		p.t.Fatal(err)
	}
	var reading sync.WaitGroup
	reading.Go(func() {
		for lines.Scan() {
			p.record(i, lines.Text())
		}
	})
	p.running[i], p.stops[i] = cmd.Process, sync.OnceFunc(func() {
		_ = cmd.Process.Kill()
		reading.Wait()
		if _ = cmd.Wait(); cmd.ProcessState.String() != "signal: killed" {
			p.t.Errorf("n%d ended by itself: %v", i, cmd.ProcessState)
		}
	})
	p.t.Cleanup(p.stops[i])
}

func (p *processes) record(node int, line string) {
	var n, size int
	must(fmt.Sscan(line, &n, &size))
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, taken := p.sizes[n]; taken {
		p.t.Errorf("number %d was acknowledged twice", n)
	}
	p.sizes[n] = size
	p.counts[node]++
	if node == len(p.counts)-1 {
		p.longest, p.last = max(p.longest, time.Since(p.last)), time.Now()
	}
}

// awaitProgress waits until each of the nodes has added a few more files.
func (p *processes) awaitProgress(nodes ...int) {
	count := func(i int) int {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.counts[i]
	}
	for _, i := range nodes {
		for goal, deadline := count(i)+3, time.Now().Add(90*time.Second); count(i) < goal; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				p.t.Fatalf("n%d makes no progress", i)
			}
		}
	}
}

// fault hits one node, and checks that the others carry on.
func (p *processes) fault(kind string, victim int, rng *rand.Rand) {
	dir, other := p.configs[victim].Node.Dir, (victim+1)%len(p.configs)
	wait := time.Duration(rng.Int64N(int64(6 * time.Second)))
	if kind == "pause" {
		_ = p.running[victim].Signal(syscall.SIGSTOP)
		time.Sleep(wait)
		p.awaitProgress(other)
		_ = p.running[victim].Signal(syscall.SIGCONT)
		return
	}
	backup := filepath.Join(p.t.TempDir(), "backup")
	if kind == "old disk" {
		_ = p.running[victim].Signal(syscall.SIGSTOP)
		for os.CopyFS(backup, os.DirFS(dir)) != nil { // the signal had not landed yet
			_ = os.RemoveAll(backup)
		}
		_ = p.running[victim].Signal(syscall.SIGCONT)
		time.Sleep(wait)
	}
	p.stops[victim]()
	if kind != "kill" {
		_ = os.RemoveAll(dir)
		_ = os.Rename(backup, dir)
	}
	if rng.IntN(2) == 0 {
		p.awaitProgress(other)
	}
	p.start(victim)
}

// killAll kills every node at once, and one again while they recover.
func (p *processes) killAll(again int, rng *rand.Rand) {
	for _, process := range p.running {
		_ = process.Kill()
	}
	for i, stop := range p.stops {
		stop()
		p.start(i)
	}
	time.Sleep(time.Duration(rng.Int64N(int64(2 * time.Second))))
	p.stops[again]()
	p.start(again)
}

// TestProcesses runs the store on real etcd, sockets and disks, under load and faults.
// No number may be given out twice, and no acknowledged file may be lost.
func TestProcesses(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	nodes := *voterCount + 1
	p, rng := newProcesses(t, *voterCount, nodes+1), rand.New(rand.NewPCG(*faultSeed, 0))
	checker := p.configs[nodes]
	p.configs, p.counts, p.stops, p.running = p.configs[:nodes], p.counts[:nodes], p.stops[:nodes], p.running[:nodes]
	all := rng.Perm(nodes)
	for _, i := range all {
		p.start(i)
	}
	p.awaitProgress(all...)
	s := joinChecker(t, checker)
	kinds := []string{"pause", "old disk", "kill all", "kill", "empty disk"}
	for round := range *faultRounds {
		kind, victim := kinds[round%len(kinds)], rng.IntN(nodes)
		p.mu.Lock()
		p.longest = 0
		p.mu.Unlock()
		if kind == "kill all" {
			p.killAll(victim, rng)
		} else {
			p.fault(kind, victim, rng)
		}
		p.awaitProgress(all...)
		p.mu.Lock()
		t.Logf("%s n%d: n%d's longest gap was %v; %d files", kind, victim, nodes-1, p.longest.Round(time.Millisecond), len(p.sizes))
		p.mu.Unlock()
	}
	p.verify(s)
}

func joinChecker(t *testing.T, cfg childConfig) *Store {
	cfg.Node.Peer = peer.New(peer.TCP, must(pki.Load(cfg.Files.CA, cfg.Files.Cert, cfg.Files.Key)))
	if err := cfg.Node.Peer.Start(t.Context(), cfg.Node.Addr); err != nil {
		t.Fatal(err)
	}
	c := must(coord.Start(t.Context(), cfg.Node))
	s := New(vfs.NewMem(), c, cfg.Node.Peer)
	go func() { _ = s.Run(t.Context()) }()
	t.Cleanup(func() { _ = c.Wait() })
	return s
}

func (p *processes) verify(s *Store) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n, size := range p.sizes {
		if got, err := s.Get(p.t.Context(), strconv.Itoa(n)); err != nil || !bytes.Equal(got, content(size)) {
			p.t.Fatalf("file %d has %d of %d bytes: %v", n, len(got), size, err)
		}
	}
}

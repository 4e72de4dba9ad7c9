package coord

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/peer"
)

// Voter is a node that embeds etcd.
type Voter struct {
	Name     string
	Addr     string // its peer port, through which etcd's clients come too
	RaftAddr string // the port on which it talks to the other voters' etcd
}

// Config describes one node and its group.
type Config struct {
	Name, Zone string
	Dir        string // the node's data directory; this package uses Dir/coord
	Addr       string // its peer port, as the others reach it
	Listen     string // where its raft port listens if its host is a name; see peer.ListenAddr
	// Voters is the same on every node. This node is one if its name is listed.
	Voters []Voter
	// Settings describes, for people, whatever else must be the same on every member.
	Settings string
	// Peer must be serving already. A voter's credentials must come from pki.Load.
	Peer *peer.Node
	// Restart starts the process anew, and does not return. Without it, a failure
	// inside etcd ends the process.
	Restart func(reason error) `json:"-"`
	// Keep lists the directories under Dir whose files must outlive a loss of their records in etcd.
	Keep []string
	// Waiting, if set, is told the reason whenever Start has waited for several seconds.
	Waiting func(reason error) `json:"-"`
}

func (cfg Config) majority() int { return len(cfg.Voters)/2 + 1 }

// node is the part of a member that exists only with real etcd.
type node struct {
	Config
	index   int // in Voters, or -1
	began   time.Time
	disk    *disk
	cluster *Cluster

	// For the goroutine that starts the node, and then for beat.
	voter     voter
	catchUps  int
	committed position // by the log that it started with
	inspected time.Time
	unread    error // why that inspection could not read the log

	entering sync.Mutex // held while a voter pledges, joins or opens

	mu             sync.Mutex
	self           report            // the fields that do not come from the disk or the server
	server         *server           // nil unless this node's etcd runs
	wrote          time.Time         // when a held voter's disk last had room, and took a write
	givesWay       time.Time         // until when it counts as absent, after an opening that failed
	epoch, opening int64             // of the group that this run has joined, or 0
	testified      int64             // the opening that it has last compared its memory with
	watched        map[string]report // each voter's last report since it joined
	asked          map[string]hello  // by each node that is starting
	rivals         map[string]rival
	awaited        []string // the former voters that it waits for
	ignored        string   // which answers of the last survey did not count, and why
	refused        bool     // one of those was for a certificate
}

// Start joins the group, and returns once this node is live in it. It waits for as
// long as the group has no quorum, or might lose data by going on: see
// docs/coordination.md. The node stays a member until ctx ends.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	for {
		c, err := start(ctx, cfg)
		pause := retryEvery
		if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) {
			pause = beatEvery // the disk may mend
		} else if !errors.Is(err, ErrRejoin) {
			return c, err
		}
		slog.Warn("joining again", "reason", err)
		if !clock.Sleep(ctx, pause) {
			return nil, ctx.Err()
		}
	}
}

func start(ctx context.Context, cfg Config) (*Cluster, error) {
	if cfg.Name == "" || len(cfg.Voters) == 0 {
		return nil, errors.New("a node needs a name and at least one voter")
	}
	d, err := openDisk(filepath.Join(cfg.Dir, "coord"), cfg.Name)
	if err != nil {
		return nil, err
	}
	if cfg.Voters, err = d.voters(cfg.Voters); err != nil {
		d.close()
		return nil, err
	}
	n := &node{Config: cfg, disk: d, began: time.Now(), watched: map[string]report{}, asked: map[string]hello{}, rivals: map[string]rival{}}
	n.voter = n.newVoter()
	n.index = slices.IndexFunc(cfg.Voters, func(v Voter) bool { return v.Name == cfg.Name })
	n.self = report{Name: cfg.Name, Run: newID(cfg.Name), FirstBeat: d.get().Beat, Addr: cfg.Addr, Voters: cfg.Voters, Settings: cfg.Settings}
	c := newCluster(ctx, nil, Member{Name: cfg.Name, Addr: cfg.Addr, Zone: cfg.Zone, Voter: n.index >= 0, Settings: cfg.Settings}, len(cfg.Voters))
	n.cluster, c.node = c, n

	err = n.join(c.life)
	if c.life.Err() != nil {
		err = context.Cause(c.life)
	}
	context.AfterFunc(c.life, func() { _ = c.Wait() })
	if err != nil {
		c.end(err)
		_ = c.Wait() // repeats err
		return nil, err
	}
	return c, nil
}

func (n *node) join(ctx context.Context) error {
	_, _ = n.keepWithdrawn() // beat tries again
	enter := n.awaitGroup
	if n.index >= 0 {
		enter = n.startVoter
	}
	if err := enter(ctx); err != nil {
		return err
	}
	c := n.cluster
	c.tasks.Go(func() { n.beat(ctx) })
	client, err := newClient(n)
	if err != nil {
		return err
	}
	c.backend = client
	c.tasks.Go(func() { client.probe(ctx) })
	if err := n.patiently(ctx, func() error { return client.begin(ctx) }); err != nil {
		return err
	}
	if err := n.patiently(ctx, func() error { _, err := n.testify(ctx); return err }); err != nil {
		return err
	}
	if err := n.patiently(ctx, func() error { return n.checkWelcome(ctx) }); err != nil {
		return err
	}
	if err := n.patiently(ctx, func() error { return n.checkSettings(ctx) }); err != nil {
		return err
	}
	var record Entry
	if err := n.patiently(ctx, func() (err error) { record, err = c.Get(ctx, knownPrefix+n.Name); return err }); err != nil {
		return err
	}
	if s := n.disk.get(); s.Joined && decode[Member](record).ID != s.ID {
		slog.Warn("the group no longer knows this disk, so the node takes a new identity", "old", s.ID)
		if err := n.disk.update((*state).renew); err != nil {
			return err
		}
	}
	s := n.disk.get()
	c.self.ID = s.ID
	c.join(!s.Joined)
	if s.Joined || ctx.Err() != nil {
		return nil
	}
	return n.disk.update(func(s *state) { s.Joined = true })
}

// checkWelcome keeps the directory of a forgotten node out of the group.
func (n *node) checkWelcome(ctx context.Context) error {
	s := n.disk.get()
	forgotten, err := n.cluster.List(ctx, forgottenKey(n.Name, ""))
	for _, e := range forgotten {
		if e.Key == forgottenKey(n.Name, s.ID) || e.Key == forgottenKey(n.Name, s.Former) {
			return fmt.Errorf("%w: the group was told to forget this node; run `tracefold forget --undo %s`, or empty %s to join as a new one", errFatal, n.Name, n.Dir)
		}
	}
	return err
}

// awaitGroup is how a node that is no voter enters: it waits for etcd to serve.
func (n *node) awaitGroup(ctx context.Context) error {
	return n.patiently(ctx, func() error {
		if err := n.offerLog(); err != nil {
			return err
		}
		s := n.survey(ctx)
		if err := n.checkDisk(s); err != nil {
			return err
		}
		i := slices.IndexFunc(s, func(r report) bool { return r.Serving })
		if i < 0 || len(s) < n.majority() {
			return fmt.Errorf("%d of %d voters answer, and they have no quorum", len(s), len(n.Voters))
		}
		if err := n.enrol(s[i].Group); err != nil {
			return err
		}
		n.belongTo(s[i])
		return nil
	})
}

// belongTo ties this run to the opening that a voter is in.
func (n *node) belongTo(r report) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.epoch, n.opening = r.Epoch, r.Log.Opening
}

// Epoch rises whenever the group starts without a majority of sound disks. A later
// epoch may lack what an earlier one wrote.
func (c *Cluster) Epoch() int64 {
	if mem, ok := c.backend.(*memClient); ok {
		return mem.Epoch
	}
	if c.node == nil {
		return 0
	}
	c.node.mu.Lock()
	defer c.node.mu.Unlock()
	return c.node.epoch
}

// errFatal marks what patiently must not retry.
var errFatal = errors.New("cannot start")

// patiently repeats step until it succeeds, and says now and then what it waits for.
func (n *node) patiently(ctx context.Context, step func() error) error {
	patient := time.Now().Add(turnUpWait + time.Second)
	for quiet := patient; ; {
		err := step()
		if err == nil || errors.Is(err, errFatal) {
			return err
		}
		if !clock.Sleep(ctx, retryEvery/2) {
			return ctx.Err()
		}
		n.mu.Lock()
		err = fmt.Errorf("%w%s", err, n.ignored)
		n.mu.Unlock()
		if time.Now().After(patient) && n.Waiting != nil {
			n.Waiting(err)
		}
		if time.Now().After(quiet) {
			slog.Warn("waiting to join the group", "node", n.Name, "reason", err)
			quiet = time.Now().Add(30 * time.Second)
		}
	}
}

// release runs once, after every task has ended.
func (n *node) release() {
	if client, ok := n.cluster.backend.(*client); ok {
		client.close(n.cluster.session)
	}
	n.stopServer()
	n.entering.Lock() // a pledge must not be written once the disk is free
	defer n.entering.Unlock()
	n.mu.Lock()
	n.self.Gone = true
	n.mu.Unlock()
	n.disk.close()
}

package coord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/version"
	"tracefold/internal/base/vfs"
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
	// Seed is the voters of a new group. Once there is one, it only says where to find them.
	Seed []Voter
	// Peers is the addresses of other nodes by name. They tell a new node its voters, if those of Seed are gone.
	Peers map[string]string
	// Note is a file outside Dir in which the node notes its group's voters, in case Dir is lost. It may be "".
	Note string
	// RaftAddr is this node's, should it become a voter that Seed does not list.
	RaftAddr string
	// Settings describes, for people, whatever else must be the same on every member.
	Settings string
	// DropKeys is the attributes that this edge drops, for the others to see.
	DropKeys []string
	// Build describes the program, and Supports is its group versions. That defaults to version.Supported.
	Build    string
	Supports version.Range
	// Write is told the version whose formats the node must write, before it writes any and whenever that rises. It defaults to version.Set.
	Write func(version.Number) `json:"-"`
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

// node is the part of a member that exists only with real etcd.
type node struct {
	Config
	began   time.Time
	disk    *disk
	cluster *Cluster
	saved   atomic.Int64 // the latest version of the list that a majority of its voters are known to have

	growth growth

	suspected atomic.Pointer[time.Time] // see suspectLeader
	surveyed  atomic.Pointer[survey]    // by the last beat

	// For the goroutine that starts the node, and then for beat.
	voter          voter
	catchUps       int
	slowAdmissions int      // the tries in a row that ran out of time
	committed      position // by the log that it started with
	inspected      time.Time
	unread         error // why that inspection could not read the log

	entering sync.Mutex // held while a node promises, joins the voters, opens or takes on their list

	mu               sync.Mutex
	self             report            // the fields that do not come from the disk or the server
	server           *server           // nil unless this node's etcd runs
	wrote            time.Time         // when a stopped voter's disk last had room, and took a write
	givesWay         time.Time         // until when it counts as absent, after a bootstrap that failed
	epoch, bootstrap int64             // of the group that this run has joined, or 0
	testified        int64             // the bootstrap that it has last compared its memory with
	watched          map[string]report // each voter's last report since it joined
	ignored          string            // which answers of the last survey did not count, and why
	refused          bool              // one of those was for a certificate or a release
	noted            version.Number    // on its disk; see noteVersion
	heard            version.Number    // the highest that other nodes have noted, which counts while this one has none
	otherRelease     bool              // one of those was for a release
}

// Start joins the group, and returns once this node is live in it. It waits for as
// long as the group has no quorum, or might lose data by going on: see
// docs/internals/coordination.md. The node stays a member until ctx ends.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	if cfg.Supports = cmp.Or(cfg.Supports, version.Supported); cfg.Write == nil {
		cfg.Write = version.Set
	}
	if err := checkBuild(ctx, cfg); err != nil {
		return nil, err
	}
	for {
		c, err := start(ctx, cfg)
		pause := retryEvery
		if vfs.MayMend(err) {
			pause = beatEvery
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
	if cfg.Name == "" || len(cfg.Seed) == 0 {
		return nil, errors.New("a node needs a name and at least one voter")
	}
	noted, err := notedVersion(cfg.Dir)
	if err != nil {
		return nil, err
	}
	cfg.Write(max(noted, cfg.Supports.Oldest))
	d, err := openDisk(filepath.Join(cfg.Dir, "coord"), cfg.Name)
	if err != nil {
		return nil, err
	}
	n := &node{Config: cfg, disk: d, noted: noted, began: time.Now(), watched: map[string]report{}}
	if err := n.upgradeList(); err != nil {
		d.close()
		return nil, err
	}
	n.readNote()
	n.self = report{Name: cfg.Name, Run: newID(cfg.Name), FirstBeat: d.get().Beat, Settings: cfg.Settings, Seen: map[string]int64{}}
	maps.Copy(n.self.Seen, d.get().Seen)
	c := newCluster(ctx, nil, Member{Name: cfg.Name, Addr: cfg.Addr, Zone: cfg.Zone, DropKeys: strings.Join(cfg.DropKeys, "\n"), Settings: cfg.Settings,
		Build: cfg.Build, Supports: cfg.Supports}, 0)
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
	if n.votes() {
		if err := n.readyVoter(); err != nil {
			return err
		}
		enter = n.enter
	}
	n.handle()
	c := n.cluster
	c.tasks.Go(func() { n.spreadList(ctx) })
	if err := n.patiently(ctx, func() error { return enter(ctx) }); err != nil {
		return err
	}
	if names := n.list().names(); !slices.Equal(names, voterList{Voters: n.Seed}.names()) {
		slog.Info("the group has other voters than this node's configuration lists; only `tracefold voters` changes them", "voters", names)
	}
	c.tasks.Go(func() { n.beat(ctx) })
	c.tasks.Go(func() { n.tend(ctx) })
	client := newClient(n)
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
	if err := n.patiently(ctx, func() error { return n.agreeOnVersion(ctx) }); err != nil {
		return err
	}
	c.tasks.Go(func() { n.followVersion(ctx) })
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
	if err := n.patiently(ctx, func() error { return n.succeed(ctx, s.ID) }); err != nil {
		return err
	}
	c.mu.Lock()
	c.self.ID = s.ID
	c.mu.Unlock()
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
		if e.Key == forgottenKey(n.Name, s.ID) || e.Key == forgottenKey(n.Name, s.Former) || e.Key == forgottenKey(n.Name, unknownID) && !decode[successors](e).admit(s) {
			refusal := fmt.Errorf("the group was told to forget this node; run `tracefold forget --undo %s`, or empty %s to join as a new one", n.Name, n.Dir)
			if n.needed(ctx) { // if it ended now, the group would have to start again, and perhaps with this voter again
				return fmt.Errorf("%w; it ends once the other voters have a quorum without it", refusal)
			}
			return fmt.Errorf("%w: %w", errFatal, refusal)
		}
	}
	return err
}

// needed reports whether this node is a voter without which too few serve for a quorum.
func (n *node) needed(ctx context.Context) bool {
	return n.votes() && len(n.survey(ctx).where(func(r report) bool { return r.Name != n.Name && r.Serving })) < n.list().majority()
}

// successors is the record of a forgotten node whose ID is unknown. Any directory that has been a member may be that node's, but for these.
type successors struct {
	IDs []string `json:",omitempty"` // with which others have joined under its name since
}

func (r successors) admit(s state) bool {
	return !s.Joined && s.Former == "" || slices.Contains(r.IDs, s.ID) || slices.Contains(r.IDs, s.Former)
}

// succeed adds an ID to the successors of a forgotten node of this name, if there is one.
func (n *node) succeed(ctx context.Context, id string) error {
	e, err := n.cluster.Get(ctx, forgottenKey(n.Name, unknownID))
	r := decode[successors](e)
	if err != nil || e.Rev == 0 || slices.Contains(r.IDs, id) {
		return err
	}
	r.IDs = append(r.IDs, id)
	if ok, err := n.cluster.Txn(ctx, []Cond{Unchanged(e.Key, e.Rev)}, Put(e.Key, encode(r))); !ok {
		return cmp.Or(err, errors.New("the record of its forgotten namesake has changed"))
	}
	return nil
}

// handle serves the other nodes of the group. Any node may become a voter, or be taken for one.
func (n *node) handle() {
	peer.HandleJSON(n.Peer, reportPath, n.serveReport)
	peer.HandleJSON(n.Peer, versionsPath, func(context.Context, struct{}) (versions, error) { return n.versions(), nil })
	peer.HandleJSON(n.Peer, withdrawnPath, n.serveWithdrawn)
	peer.HandleJSON(n.Peer, namesakePath, n.serveNamesake)
	peer.HandleJSON(n.Peer, admitPath, n.serveAdmit)
	peer.HandleJSON(n.Peer, promisePath, n.servePromise)
	peer.HandleJSON(n.Peer, stopWaitingPath, n.serveStopWaiting)
	peer.HandleJSON(n.Peer, listPath, n.serveList)
	peer.HandleJSON(n.Peer, changePath, n.serveChange)
	peer.HandleJSON(n.Peer, trialPath, n.serveTrial)
	peer.HandleJSON(n.Peer, votePath, n.serveVote)
}

// awaitGroup is the step of a starting node that is no voter. It returns nil once etcd serves.
func (n *node) awaitGroup(ctx context.Context) error {
	s, l := n.survey(ctx), n.list()
	if l.has(n.Name) {
		return n.startOver("it is a voter")
	}
	if err := n.checkDisk(ctx, s); err != nil {
		return err
	}
	i := slices.IndexFunc(s, func(r report) bool { return r.Serving })
	if i < 0 || len(s) < l.majority() {
		return fmt.Errorf("%d of the voters %v answer, and they have no quorum", len(s), l.names())
	}
	if err := n.enrol(s[i].Group); err != nil {
		return err
	}
	n.belongTo(s[i])
	return nil
}

// startOver ends this run of the node, and returns why.
func (n *node) startOver(why string) error {
	err := fmt.Errorf("%w: %s", ErrRejoin, why)
	n.cluster.end(err)
	return err
}

// belongTo ties this run to the bootstrap that a voter is in.
func (n *node) belongTo(r report) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.epoch, n.bootstrap = r.Epoch, r.Log.Bootstrap
}

// Epoch rises whenever the group starts without a majority of trusted disks. A later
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

// Term names the start of the group that this node's work belongs to. It is peer.NoTerm from when the node
// hears of a later start, until it has made sure that the start lost nothing which it saw committed.
func (c *Cluster) Term() int64 {
	if c.node == nil {
		return c.Epoch()
	}
	c.node.mu.Lock()
	defer c.node.mu.Unlock()
	if c.node.testified != c.node.bootstrap {
		return peer.NoTerm
	}
	return c.node.bootstrap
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
	n.entering.Lock() // a promise must not be written once the disk is free
	defer n.entering.Unlock()
	n.stopServer() // of a node that was just becoming a voter
	n.mu.Lock()
	n.self.Gone = true
	n.mu.Unlock()
	n.disk.close()
}

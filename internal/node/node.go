// Package node is what an edge and a center have in common: joining their group,
// its store, their public listeners, and the operator's commands on members.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	system "github.com/pbnjay/memory"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/base/memory"
	"tracefold/internal/base/version"
	"tracefold/internal/base/vfs"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/node/store"
)

// Env is a node that has joined its group. A simulation can fill it with fakes.
type Env struct {
	Config  config.Node // with DiskBytes and MemoryBytes set
	FS      vfs.FS
	Network peer.Network
	Peer    *peer.Node
	Cluster *coord.Cluster
	Store   *store.Store     // running
	Now     func() time.Time // the machine's clock, which may be wrong
	Memory  *memory.Budget   // nil for no limit
	Cores   float64          // that the process may use; 0 if that is not known
	// Processor may be nil, and the node is then never found slow.
	Processor Processor
	// Asleep returns how long the machine has slept in all. If it is nil, the kernel is asked.
	Asleep func() time.Duration
	// Merged, if set, is called once an edge has merged a slot's chunks. A simulation spends the merge's time in it.
	Merged func()
	// Holdings lists the files that the node's role keeps beside the store. It may be nil.
	Holdings Holdings

	owners *owners      // nil if files name none
	public *connections // nil for no limit
	refuse Refuser      // nil for plain text

	custody *custody // set by Serve

	// What the token files hold now. They outlive a rejoin, and are nil if no file is followed.
	tokens, monitorTokens, viewerTokens, proxyTokens func() []string
}

// Processor measures what a node gets of its machine. See background.Processor.
type Processor interface {
	Used() time.Duration
	Speed() background.Speed
}

// Holdings lists some of a group's files from etcd.
type Holdings func(context.Context, coord.KV) ([]coord.Holding, error)

// holdings lists all the group's files.
func (e Env) holdings(ctx context.Context) ([]coord.Holding, error) {
	stored, err := store.Holdings(ctx, e.Cluster)
	if err != nil || e.Holdings == nil {
		return stored, err
	}
	more, err := e.Holdings(ctx, e.Cluster)
	return append(stored, more...), err
}

// Run joins the group of cfg and runs serve until ctx ends or serve fails. If
// the node has to join again, or its disk fails it, serve is stopped and run anew. refuse and holdings may be nil.
func Run(ctx context.Context, cfg config.Node, refuse Refuser, holdings Holdings, serve func(context.Context, Env) error) error {
	net.DefaultResolver = peer.NewResolver() // which etcd uses too
	creds, err := credentials(cfg)
	if err != nil {
		return err
	}
	go warnIfUnreachable(ctx, cfg)
	expiry := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tracefold_certificate_expiry_seconds", Help: "When this node's certificate expires, as Unix time."},
		func() float64 { return float64(creds.Expiry().Unix()) })
	prometheus.MustRegister(expiry)
	defer prometheus.Unregister(expiry)
	env := Env{Config: cfg, FS: vfs.Guard(vfs.OS(cfg.DataDir)), Network: peer.TCPOn(cfg.Listen), Now: time.Now, Holdings: holdings, refuse: refuse}
	env.Processor = background.Processor{}
	env.followTokenFiles(ctx)
	for err := env.size(); err != nil; err = env.size() {
		if !vfs.MayMend(err) {
			return err
		}
		if !awaitDisk(ctx, err) {
			return nil
		}
	}
	if cfg.Role == pki.Edge {
		background.Enable(max(3-background.Cores(), 1)) // turns leave one free; more would only lengthen the queue behind a collection
	} else {
		background.Enable(background.Cores() + 4) // for decoding models, and for those that tally them or roll up
		background.Favor()
	}
	tuneHeap(ctx, int64(env.Config.MemoryBytes))
	go measureHeap(ctx, env.Memory)
	for {
		startGauge.SetToCurrentTime()
		env.Peer = peer.New(env.Network, creds)
		err := env.join(ctx, serve)
		if ctx.Err() != nil {
			slog.Info("Stopped", "reason", context.Cause(ctx))
			return nil
		}
		switch {
		case err == nil || errors.Is(err, coord.ErrRejoin): // no node ends without a word
			slog.Warn("Joining the group again", "reason", err)
			time.Sleep(time.Second) // for the ports to close
		case !vfs.MayMend(err):
			return err
		case !awaitDisk(ctx, err):
			return nil
		}
	}
}

// awaitDisk gives a disk time to mend, and reports whether the node should then try again.
func awaitDisk(ctx context.Context, fault error) bool {
	slog.Error("The node waits for its disk", "reason", fault)
	if !clock.Sleep(ctx, 2*time.Second) {
		slog.Info("Stopped", "reason", context.Cause(ctx))
	}
	return ctx.Err() == nil
}

// warnIfUnreachable explains why other hosts cannot connect to a node whose own name is
// loopback on its machine, as Debian's /etc/hosts makes it.
func warnIfUnreachable(ctx context.Context, cfg config.Node) {
	host, _, _ := net.SplitHostPort(peer.ListenAddr(cfg.Peer, cfg.Listen))
	if !peer.IsName(host) {
		return
	}
	if ips, err := net.DefaultResolver.LookupIP(ctx, "ip", host); err == nil && slices.ContainsFunc(ips, net.IP.IsLoopback) {
		slog.Warn("This node's name resolves to loopback here, so other machines cannot reach it. "+
			"Correct /etc/hosts, or set listen in its configuration, such as to 0.0.0.0", "name", host)
	}
}

func credentials(cfg config.Node) (*pki.Credentials, error) {
	creds, err := pki.Load(cfg.TLS.CA, cfg.TLS.Cert, cfg.TLS.Key)
	if err != nil {
		return nil, err
	}
	if id := creds.Identity(); !id.SameGroup(pki.Identity{Role: cfg.Role, Region: cfg.Region}) {
		return nil, fmt.Errorf("%s is the certificate of %s, which does not match this node's role and region", cfg.TLS.Cert, id)
	}
	return creds, nil
}

// These bound the default of memory_bytes.
const memoryPerCore, mostMemory = 2 << 30, 16 << 30

// size fills in the budgets that the configuration leaves to the machine.
func (e *Env) size() error {
	if err := e.FS.MkdirAll("."); err != nil {
		return err
	}
	_, disk, err := e.FS.Space()
	if err != nil {
		return err
	}
	limits := readCgroup(os.DirFS("/"))
	machine := min(system.TotalMemory(), limits.memory)
	e.Cores = min(float64(runtime.GOMAXPROCS(0)), limits.cores)
	c := &e.Config
	c.DiskBytes = cmp.Or(c.DiskBytes, config.Bytes(disk))
	c.MemoryBytes = cmp.Or(c.MemoryBytes, min(config.Bytes(machine/2), config.Bytes(math.Ceil(e.Cores))*memoryPerCore, mostMemory))
	e.Memory = memory.NewBudget(int64(c.MemoryBytes) / 16 * 11) // the rest is for garbage, and for what Go does not count
	e.public = publicConnections(e.Memory)
	return nil
}

func (e Env) join(ctx context.Context, serve func(context.Context, Env) error) error {
	// The peer port outlives the membership, so that a stopping node can give up its lease.
	serving, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	defer hangUp()
	cfg := e.Config
	folders, err := checkFolders(e.FS, cfg, e.Peer.Credentials().Issuer())
	if err != nil {
		return err
	}
	e.awaitOwnName(ctx)
	if err := e.Peer.Start(serving, cfg.Peer); err != nil {
		return err
	}
	member, stop := context.WithCancel(ctx)
	defer stop()
	room := &waitingRoom{env: e}
	group := coord.Config{Name: cfg.Name, Zone: cfg.Zone, Dir: cfg.DataDir, Addr: cfg.Peer, Listen: cfg.Listen, Peer: e.Peer,
		Seed: voters(cfg), Peers: cfg.Peers, Note: cfg.VotersNote, RaftAddr: cfg.RaftAddr(), Restart: func(reason error) { restart(ctx, reason) }, Waiting: room.wait,
		Build: version.Build()}
	if cfg.Role == pki.Edge { // the center keeps its nameless files by itself, and takes each region's window from its models
		group.Keep = []string{"segments", "store"}
		group.DropKeys = cfg.DropKeys
		group.Settings = fmt.Sprintf("window %s and grace %s", cfg.Window, cfg.Grace)
	}
	e.Cluster, err = coord.Start(member, group)
	if room.close(); err != nil {
		return err
	}
	slog.Info("Joined the group", "id", e.Cluster.Self().ID)
	defer restartIfStuck(ctx, e.Cluster.Context())()
	if e.owners, err = folders.open(e.Cluster, e.awaitHoldings); err == nil {
		e.FS = stampingDisk{e.FS, folders}
		err = e.Serve(serve)
	} else if e.Cluster.Context().Err() != nil {
		err = nil // the cluster says why it ended
	}
	stop()
	return errors.Join(e.Cluster.Wait(), err)
}

// awaitHoldings is holdings, tried for as long as the node is a member.
func (e Env) awaitHoldings() (list []coord.Holding, err error) {
	ctx := e.Cluster.Context()
	err = untilDone(ctx, func() (err error) { list, err = e.holdings(ctx); return err })
	return list, err
}

// untilDone calls try until it succeeds or ctx ends.
func untilDone(ctx context.Context, try func() error) error {
	for {
		if err := try(); err == nil || !clock.Sleep(ctx, time.Second) {
			return err
		}
	}
}

// Owner returns what this node's files say of their installation and group. It may be empty in a simulation.
func (e Env) Owner() string { return cmp.Or(e.owners, new(owners)).own }

func voters(cfg config.Node) (list []coord.Voter) {
	for _, v := range cfg.Voters {
		list = append(list, coord.Voter{Name: v.Name, Addr: v.Peer, RaftAddr: v.Raft})
	}
	return list
}

// Voters returns how many voters the group has now. A simulated group has those of its configuration.
func (e Env) Voters() int { return cmp.Or(len(e.Cluster.Voters()), len(e.Config.Voters)) }

// Serve starts the store of an Env that has everything else, and runs serve
// until it fails or the node leaves its group.
func (e Env) Serve(serve func(context.Context, Env) error) error {
	e.Peer.SetTerm(e.Cluster.Term)
	e.refuseRetiredTokens()
	e.Store = store.New(e.FS, e.Cluster, e.Peer)
	if e.owners != nil {
		e.Store.SetOwner(e.owners.own, e.owners.has)
	}
	e.serveMembers()
	g, ctx := errgroup.WithContext(e.Cluster.Context())
	g.Go(func() error { return e.Store.Run(ctx) })
	g.Go(func() error { return serve(ctx, e) })
	if err := g.Wait(); e.Cluster.Context().Err() == nil {
		return err
	}
	return nil
}

// TLS returns the settings of the public listeners, or nil if they are plain.
func (e Env) TLS(protocols ...string) *tls.Config {
	if !e.Config.TLS.Serve {
		return nil
	}
	return e.Peer.Credentials().ServerTLS(nil, protocols...)
}

// Listen opens a public HTTP listener.
func (e Env) Listen(addr string) (net.Listener, error) {
	ln, err := e.Network.Listen(addr)
	if err != nil {
		return nil, err
	}
	ln = e.limit(ln)
	if settings := e.TLS(HTTPProtocols...); settings != nil {
		ln = tls.NewListener(ln, settings)
	}
	return ln, nil
}

package test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

var (
	operatorSeeds = flag.String("operator-seeds", "743,2472,5529,512,80", "the seeds of TestAnOperatorsStepsLoseNothing, such as 101,102")
	operatorSteps = flag.Int("operator-steps", 4, "how many steps each of them draws")
)

const (
	largestGroup = 5
	spareHosts   = 6
)

// operator changes one group by the manual, and takes each step as soon as the product says that it may.
type operator struct {
	*system
	rng     *rand.Rand
	role    string
	layout  cluster.Layout // with every host that the group has had
	spares  []cluster.Host
	members []cluster.Process
	left    []cluster.Process      // by the command leave
	query   atomic.Pointer[string] // the address of a center node that is a member
	audit   *audit.Audit
}

// An even seed changes a region, and an odd one the center. Seeds 0 and 1 begin with one node, 2 and 3 with two, and so on up to five.
func TestAnOperatorsStepsLoseNothing(t *testing.T) {
	t.Parallel()
	for text := range strings.SplitSeq(*operatorSeeds, ",") {
		seed, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			t.Fatal(err)
		}
		t.Run("seed="+text, func(t *testing.T) {
			o := newOperator(t, seed)
			o.startLoad()
			for range *operatorSteps {
				o.link("r1", []string{"cut", "heal"}[o.rng.IntN(2)])
				trafficFlows(time.Duration(o.rng.IntN(3)/2) * 2 * window) // two steps in three follow at once
				o.step()
			}
			o.link("r1", "heal")
			o.finish()
		})
	}
}

func newOperator(t *testing.T, seed uint64) *operator {
	o := &operator{rng: rand.New(rand.NewPCG(seed, 0)), role: pki.Edge}
	local := cluster.Local{Regions: 1, Edges: 1 + int(seed/2%largestGroup), Centers: 1}
	if seed%2 == 1 {
		o.role, local.Edges, local.Centers = pki.Center, 1, local.Edges
	}
	o.system = up(t, local)
	if o.members = o.edges(); o.role == pki.Center {
		o.members = o.centers()
	}
	o.query.Store(&o.centers()[0].HTTP)
	text, err := os.ReadFile(filepath.Join(o.dir(), "ports.json"))
	o.need(errors.Join(err, json.Unmarshal(text, &o.layout)))
	o.layout.Settings = config.Node{DataDir: "data", Window: window, Grace: grace}

	claims := new(cluster.Claims)
	t.Cleanup(claims.Release)
	free := func() string {
		addr, err := claims.Free()
		o.need(err)
		return addr
	}
	for range spareHosts {
		o.spares = append(o.spares, cluster.Host{Peer: free(), Raft: free(), HTTP: free(), OTLPGRPC: free(), Link: free()})
	}
	if o.role == pki.Center {
		o.linkSpares(free)
	}
	return o
}

func (o *operator) dir() string { return filepath.Dir(o.Nodes[0].Log) }

func (o *operator) need(err error) {
	if o.t.Helper(); err != nil {
		o.t.Fatal(err)
	}
}

// linkSpares lets the region reach, through its link, the hosts that the center may grow to.
func (o *operator) linkSpares(free func() string) {
	link, near := o.Select(cluster.RoleLink, "r1")[0], o.layout.Regions[0].Centers
	for _, h := range o.spares {
		near = append(near, free())
		link.Command = append(link.Command, "--forward", near[len(near)-1]+"="+h.Link)
	}
	o.kill(link, o.edges()[0])
	o.need(config.Set(configPath(o.edges()[0]), "centers", near))
	o.restart(link, o.edges()[0])
}

// startLoad has an audit send to every edge that the region may have, and ask whichever center node is a member.
func (o *operator) startLoad() {
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite:      func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: *o.query.Load()}) },
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusServiceUnavailable) },
	})
	o.t.Cleanup(proxy.Close)
	cfg := audit.Config{Terms: audit.Terms{Window: window, Grace: grace, MaxError: 0.011}, Centers: []string{proxy.Listener.Addr().String()}}
	hosts := o.layout.Regions[0].Edges
	if o.role == pki.Edge {
		hosts = slices.Concat(hosts, o.spares)
	}
	for _, h := range hosts {
		cfg.Edges = append(cfg.Edges, audit.Edge{Region: "r1", GRPC: h.OTLPGRPC, HTTP: h.HTTP})
	}
	var err error
	o.audit, err = audit.Start(cfg)
	o.need(err)
	if trafficFlows(window); o.role == pki.Center || o.rng.IntN(2) == 0 { // or else the region has yet to commit any span
		o.awaitHandover()
	}
}

// step draws one that the group's size allows.
func (o *operator) step() {
	for {
		n, canShrink, more := o.members[o.rng.IntN(len(o.members))], len(o.members) > 1, 1+o.rng.IntN(2)
		switch kind := o.rng.IntN(9); {
		case kind < 2 && canShrink:
			o.replace(n)
		case kind < 4 && canShrink:
			voter := o.voters()[0]
			o.replace(o.members[slices.IndexFunc(o.members, func(m cluster.Process) bool { return m.Name == voter })])
		case kind == 4 && canShrink && more == 1:
			o.drain(n)
		case kind == 4 && canShrink:
			o.forget(n)
		case kind == 5 && canShrink:
			o.leave(n)
		case kind == 6 && canShrink:
			o.seat(o.rng.Perm(len(o.members))[:min(len(o.members), 2*more-1)])
		case kind > 6 && len(o.members)+more <= largestGroup && more <= len(o.spares):
			o.grow(more)
		default:
			continue
		}
		return
	}
}

func (o *operator) say(format string, args ...any) {
	o.t.Helper()
	o.t.Log(time.Now().UTC().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

// command runs one of the group's commands on a member's host.
func (o *operator) command(on cluster.Process, args ...string) (out string, ok bool) {
	text, err := exec.CommandContext(o.t.Context(), binary, append(args, "--config", configPath(on))...).CombinedOutput()
	return string(text), err == nil
}

// until waits for a condition, which also says what it saw.
func (o *operator) until(what string, cond func() (saw string, ok bool)) {
	o.t.Helper()
	var saw string
	if !comesTrue(3*time.Minute, 50*time.Millisecond, func() (ok bool) { saw, ok = cond(); return ok }) {
		o.t.Fatalf("waited in vain until %s: %s", what, saw)
	}
}

func (o *operator) voters() (names []string) {
	o.until("the voters are known", func() (string, bool) {
		out, ok := o.command(o.members[0], "voters")
		list, _, _ := strings.Cut(strings.TrimPrefix(out, "The voters are "), ".")
		names = strings.Split(list, ", ")
		return out, ok
	})
	return names
}

// setVoter repeats a change of the voters until it has happened.
func (o *operator) setVoter(name string, votes bool) {
	change := map[bool]string{true: "add", false: "remove"}[votes]
	o.until(name+"'s vote has changed", func() (string, bool) {
		if slices.Contains(o.voters(), name) == votes {
			return "", true
		}
		return o.command(o.members[0], "voters", change, name)
	})
}

// seat makes the members with some indexes the only voters.
func (o *operator) seat(chosen []int) {
	o.say("the members at %v become the voters", chosen)
	for _, i := range chosen {
		o.setVoter(o.members[i].Name, true)
	}
	for i, m := range o.members {
		if !slices.Contains(chosen, i) {
			o.setVoter(m.Name, false)
		}
	}
}

// awaitCalm waits for what the manual asks before the next machine is replaced.
func (o *operator) awaitCalm() {
	ask := func(n cluster.Process, path string) string {
		resp, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + n.HTTP + path)
		if err != nil {
			return err.Error()
		}
		defer resp.Body.Close()
		text, _ := io.ReadAll(resp.Body) // a part of it is no answer either
		return string(text)
	}
	o.until("every node is ready, and no file is short of a copy", func() (string, bool) {
		for _, n := range o.members {
			if answer := ask(n, "/readyz"); answer != "ok\n" {
				return n.Name + ": " + answer, false
			}
			if !strings.Contains(ask(n, "/metrics"), "\ntracefold_store_short_files 0\n") {
				return n.Name + " knows of short files", false
			}
		}
		return "", true
	})
}

func (o *operator) launch(n cluster.Process) {
	_, err := o.Start(n)
	o.need(err)
}

func (o *operator) replace(n cluster.Process) {
	o.awaitCalm()
	o.say("%s is replaced; the voters are %v", n.Name, o.voters())
	o.kill(n)
	o.wipe(n)
	o.launch(n)
}

// standDown has the others take over n's vote, and sends commands and queries to them from now on.
func (o *operator) standDown(n cluster.Process) {
	o.members = slices.DeleteFunc(o.members, func(m cluster.Process) bool { return m.Name == n.Name })
	if o.role == pki.Center {
		o.query.Store(new(o.members[0].HTTP))
	}
	if slices.Equal(o.voters(), []string{n.Name}) {
		o.setVoter(o.members[0].Name, true)
	}
	o.setVoter(n.Name, false)
}

func (o *operator) drain(n cluster.Process) {
	o.say("%s is drained", n.Name)
	o.standDown(n)
	o.until(n.Name+" may go", func() (string, bool) {
		o.setVoter(n.Name, false) // a group that has grown may have chosen it meanwhile
		out, _ := o.command(o.members[0], "drain", n.Name)
		return out, strings.Contains(out, "may go") && !strings.Contains(out, "still a voter")
	})
	o.kill(n)
	o.wipe(n)
	o.until(n.Name+" is forgotten", func() (string, bool) { return o.command(o.members[0], "forget", n.Name) })
}

// forget stops a node that was not drained. If the group refuses to forget it, the node starts again.
func (o *operator) forget(n cluster.Process) {
	o.say("%s is forgotten without a drain", n.Name)
	o.standDown(n)
	o.kill(n)
	var out string
	forgotten := comesTrue(20*time.Second, 50*time.Millisecond, func() (ok bool) {
		out, ok = o.command(o.members[0], "forget", n.Name)
		return ok
	})
	if !forgotten {
		o.say("%s stays: %s", n.Name, out)
		o.launch(n)
		o.members = append(o.members, n)
		return
	}
	o.wipe(n)
	o.setVoter(n.Name, false)
}

func (o *operator) leave(n cluster.Process) {
	o.say("%s leaves", n.Name)
	o.standDown(n)
	o.until(n.Name+" has left", func() (string, bool) {
		o.setVoter(n.Name, false)
		ctx, cancel := context.WithTimeout(o.t.Context(), 2*time.Minute)
		defer cancel()
		out, err := exec.CommandContext(ctx, binary, "leave", "--config", configPath(n)).CombinedOutput()
		return string(out), err == nil
	})
	o.kill(n)
	o.wipe(n)
	o.left = append(o.left, n)
}

// grow does what a second init does, and starts the new nodes.
func (o *operator) grow(count int) {
	hosts := &o.layout.Regions[0].Edges
	if o.role == pki.Center {
		hosts = &o.layout.Centers
	}
	*hosts, o.spares = append(*hosts, o.spares[:count]...), o.spares[count:]
	nodes := o.layout.Nodes()
	for i, n := range nodes { // on hosts of their own they would share one port
		if at := slices.IndexFunc(*hosts, func(h cluster.Host) bool { return h.Peer == n.Peer }); at >= 0 {
			nodes[i].Raft = (*hosts)[at].Raft
		}
	}
	added, err := cluster.Missing(o.dir(), nodes)
	o.need(errors.Join(err, cluster.Write(o.dir(), added)))
	_, err = cluster.Introduce(o.dir(), added)
	o.need(err)
	for _, cfg := range added {
		home := filepath.Join(o.dir(), cfg.Name)
		n := cluster.Process{
			Name: cfg.Name, Role: cfg.Role, Region: cfg.Region, HTTP: cfg.HTTP, DataDir: filepath.Join(home, "data"), Log: home + ".log",
			Command: []string{binary, cfg.Role, "--config", filepath.Join(home, cluster.ConfigFile)},
		}
		o.say("%s is added", n.Name)
		o.launch(n)
		o.Nodes, o.members = append(o.Nodes, n), append(o.members, n)
	}
	for _, cfg := range added { // until then the group does not know them, and the manual has the operator start them first
		o.until(cfg.Name+" has joined", func() (string, bool) { return o.command(o.members[0], "drain", "--undo", cfg.Name) })
	}
}

// finish requires that every acknowledged span and sample counts once. A group whose only voter is replaced loses
// etcd's data, after which answers may go back for a while and windows may be marked, so the audit's other rules do not apply.
func (o *operator) finish() {
	o.awaitCalm()
	for _, n := range o.left {
		o.until("the group has removed "+n.Name, func() (string, bool) {
			out, _ := o.command(o.members[0], "drain", n.Name)
			return out, strings.Contains(out, "the group has no node")
		})
	}
	ctx, cancel := context.WithTimeout(o.t.Context(), 3*time.Minute)
	defer cancel()
	record := o.audit.Finish(ctx)
	o.keep(record)
	record.Polls = slices.DeleteFunc(record.Polls, func(p audit.Poll) bool { return !p.Final })
	if len(record.Polls) == 0 || len(record.Polls[0].Answers) == 0 || !slices.ContainsFunc(record.Items, func(i *audit.Item) bool { return !i.Acked.IsZero() }) {
		o.t.Fatal("nothing was acknowledged, or the center gave no last answer:", record.Problems)
	}
	violations := slices.DeleteFunc(audit.Judge(record), func(v audit.Violation) bool { return v.Rule != audit.NothingLost && v.Rule != audit.NeverMore })
	if o.t.Log("\n", audit.Report(record, violations)); len(violations) > 0 || ctx.Err() != nil {
		o.t.Error("not all that was acknowledged counts once")
	}
}

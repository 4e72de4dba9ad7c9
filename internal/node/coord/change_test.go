package coord

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"tracefold/internal/testenv"
)

// expectVoters waits until a node knows these voters, and etcd has just their members.
func (g *group) expectVoters(node string, want ...string) {
	g.t.Helper()
	eventually(g.t, fmt.Sprint("the voters are ", want), func() bool {
		c := g.node(node)
		flagged := slices.DeleteFunc(c.Known(), func(m Member) bool { return m.Voter == slices.Contains(want, m.Name) })
		return slices.Equal(voterList{Voters: c.Voters()}.names(), want) && len(flagged) == 0 && slices.ContainsFunc(want, func(name string) bool {
			v := g.joined(name)
			if v == nil {
				return false
			}
			s := v.node.running()
			return s != nil && len(slices.DeleteFunc(s.members(), func(m *membership.Member) bool { return m.IsLearner })) == len(want)
		})
	})
}

// change gives commands such as "+d" and "-a" through a node.
func (g *group) change(through string, commands ...string) {
	g.t.Helper()
	for _, command := range commands {
		eventually(g.t, command+" is done", func() bool { // a try that timed out may have done it
			err := g.try(through, command)
			return err == nil || strings.Contains(err.Error(), "is no voter")
		})
	}
}

func (g *group) try(through, command string) error {
	if command[0] == '+' {
		return g.node(through).AddVoter(g.t.Context(), command[1:])
	}
	return g.node(through).RemoveVoter(g.t.Context(), command[1:])
}

func (g *group) expectRefusal(through, command, why string) {
	g.t.Helper()
	if err := g.try(through, command); err == nil || !strings.Contains(err.Error(), why) {
		g.t.Fatalf("%s: got %v, want %q", command, err, why)
	}
}

// awaitOwnBeats waits long enough for a lone voter to have looked for two more.
func (g *group) awaitOwnBeats(name string) {
	beat := g.saved(name).Beat
	eventually(g.t, name+" beats", func() bool { return g.saved(name).Beat > beat+2 })
}

// keepWriting has a node write one key after another. stop returns the keys that were confirmed.
func (g *group) keepWriting(name string) (stop func() []string) {
	ctx, cancel := context.WithCancel(g.t.Context())
	var confirmed []string
	var writer sync.WaitGroup
	writer.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			if c, key := g.joined(name), fmt.Sprint("w/", i); c != nil {
				if ok, _ := c.Txn(ctx, nil, Put(key, nil)); ok {
					confirmed = append(confirmed, key)
				}
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	return func() []string { cancel(); writer.Wait(); return confirmed }
}

func (g *group) expectKeys(name string, keys []string) {
	g.t.Helper()
	var entries []Entry
	eventually(g.t, name+" can read", func() bool {
		var err error
		entries, err = g.node(name).List(g.t.Context(), "w/")
		return err == nil
	})
	lost := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		return slices.ContainsFunc(entries, func(e Entry) bool { return e.Key == key })
	})
	if len(lost) > 0 || len(keys) == 0 {
		g.t.Fatalf("of %d confirmed writes, %v are lost", len(keys), lost)
	}
}

// Every node keeps its first configuration, as the pods of one Kubernetes workload do.
func TestThreeVotersBecomeFiveAndThreeOthersWhileAllRun(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.start("e", "f")
	before := map[string]*Cluster{}
	for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
		before[name] = g.node(name)
	}
	stop := g.keepWriting("f")
	g.change("f", "+d", "+e", "+e")
	g.expectVoters("f", "a", "b", "c", "d", "e")
	g.change("a", "+f", "-a", "-b", "-c")
	g.expectVoters("a", "d", "e", "f")
	keys := stop()
	for name, c := range before {
		if g.joined(name) != c {
			t.Errorf("%s had to join again: %v", name, context.Cause(c.Context()))
		}
	}
	eventually(t, "a has no etcd data", func() bool { return !exists(g.coordDir("a", "etcd")) })

	g.stop("a", "b", "c", "d", "e", "f")
	g.expectNoGroup("a", "b", "c") // although their configurations say that they are the voters
	g.start("d", "e", "f")
	g.start("g") // whose configuration names only former voters
	g.expectKeys("g", keys)
	g.expectUnproven("a", 0, 0)
}

func TestAGroupShrinksToOneVoterAndStaysSo(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.stop("d")
	eventually(t, "d is forgotten", func() bool { return g.node("a").Forget(t.Context(), "d") == nil })
	stop := g.keepWriting("b")
	g.change("a", "-b", "-c")
	g.expectVoters("b", "a")
	g.expectRefusal("a", "-a", "the only voter")
	g.expectRefusal("a", "-b", "is no voter")
	g.awaitOwnBeats("a")
	g.expectVoters("b", "a")
	keys := stop()
	g.stop("a", "b", "c")
	g.start("a")
	g.expectKeys("a", keys)
	g.expectUnproven("a", 0, 0)
}

// This is B16's case: the two that were removed start first, from disks that were sound when they stopped.
func TestFormerVotersThatStartFirstLoseNothing(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.start("e")
	g.stop("c") // so it never hears of its removal
	g.change("a", "-c", "-b", "+d")
	g.put("a", "k", "second")
	g.stop("a", "b", "d", "e")
	g.expectNoGroup("b", "c")
	g.start("a", "d", "e")
	g.expect("c", "k", "second")
	g.expectUnproven("c", 0, 0)
}

// A group has two voters on its way between one and three.
func TestOneOfTwoVotersLosesItsDisk(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.change("a", "-c")
	g.put("a", "k", "second")
	g.stop("a")
	g.wipe("a")
	g.start("a")
	g.expect("a", "k", "second")
	g.expectVoters("d", "a", "b")
}

func TestChangesThatWouldStopTheGroupAreRefused(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.expectRefusal("a", "+x", "has no node")
	check(t, g.node("a").SetDraining(t.Context(), "d", true))
	g.expectRefusal("a", "+d", "draining")
	check(t, g.node("a").SetDraining(t.Context(), "d", false))
	g.stop("c")
	g.expectRefusal("a", "-b", "[c] are down")
	g.stop("a", "b")
	g.start("a", "b")
	g.expectRefusal("a", "+d", "voter c has not joined")
	g.change("a", "-c", "+d")
	g.expectVoters("b", "a", "b", "d")
	g.stop("a")
	g.expect("d", "k", "first")
}

func TestEditingTheConfigurationsChangesNoVoters(t *testing.T) {
	testenv.Long(t)
	g := three(t)
	g.stop("d", "a")
	g.put("b", "k", "second")
	g.stop("b", "c")
	g.configure("a")
	g.expectNoGroup("a") // it lacks the last write
	g.start("b", "c")
	g.expect("a", "k", "second")
	g.expectVoters("a", "a", "b", "c")
	g.expectUnproven("a", 0, 0)
}

func TestALoneVoterTakesOnTwoLiveNodes(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a", "b")
	g.put("b", "k", "first")
	g.stop("b") // this is D43's removed host, which the configuration below still names
	eventually(t, "b is away", func() bool { return len(g.node("a").Live()) == 1 })
	a := g.node("a")
	g.configure("a", "b", "c")
	g.start("c")
	g.awaitOwnBeats("a")
	g.expectVoters("c", "a")
	g.start("d")
	g.expectVoters("c", "a", "c", "d")
	if g.joined("a") != a {
		t.Error("a had to join again")
	}
	g.expectUnproven("c", 0, 0)
	g.stop("a")
	g.put("c", "k", "second")
	g.configure("a") // a's file was never changed
	g.start("a")
	g.expect("a", "k", "second")
}

func TestANodeThatCannotVoteIsPassedOver(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	g := newGroup(t, "a")
	defer must(net.Listen("tcp", g.raftAddr("b"))).Close()
	g.start("a", "b")
	g.put("b", "k", "first")
	g.expectRefusal("a", "+b", "address already in use")
	g.expectVoters("b", "a")
	g.start("c", "d")
	g.expectVoters("b", "a", "c", "d")
	g.expect("b", "k", "first")
	g.expectUnproven("a", 0, 0)
}

var changeSeeds = flag.Uint64("change-seeds", 3, "how many seeds TestCrashesDuringChangesLoseNothing runs")

// Nodes crash at any moment of a change, and all come back. So nothing may be lost, and nothing marked for good.
func TestCrashesDuringChangesLoseNothing(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range *changeSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g, draw, all := three(t), rand.New(rand.NewPCG(seed, 0)), []string{"a", "b", "c", "d", "e"}
			g.start("e", "w")
			check(t, g.node("w").SetDraining(t.Context(), "w", true))
			stop := g.keepWriting("w")
			for range 8 {
				g.put("w", "tick", "")
				name, c := all[draw.IntN(len(all))], g.node("w")
				command := c.AddVoter
				if (voterList{Voters: c.Voters()}).has(name) {
					command = c.RemoveVoter
				}
				ctx, cancel := context.WithCancel(t.Context())
				var changing sync.WaitGroup
				changing.Go(func() { _ = command(ctx, name) })
				time.Sleep(time.Duration(draw.ExpFloat64() * float64(100*time.Millisecond)))
				victims := [][]string{{name}, {all[draw.IntN(len(all))]}, all}[draw.IntN(3)]
				g.stop(victims...)
				cancel()
				changing.Wait()
				g.start(victims...)
			}
			g.expectKeys("w", stop())
			eventually(t, "every voter votes", func() bool {
				voters := g.node("w").Voters()
				return !slices.ContainsFunc(voters, func(v Voter) bool {
					s := g.server(v.Name)
					return s == nil || len(slices.DeleteFunc(s.members(), func(m *membership.Member) bool { return m.IsLearner })) != len(voters)
				})
			})
			g.expectUnproven("w", 0, 0)
		})
	}
}

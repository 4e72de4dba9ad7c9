package coord

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The same contract is checked on Mem and on etcd, so that Mem stays a true twin.
var contract = map[string]func(t *testing.T, a, b *Cluster){
	"conditions": func(t *testing.T, a, b *Cluster) {
		if !must(a.Txn(t.Context(), []Cond{Unchanged("c/k", 0)}, Put("c/k", nil), Put("c/l", []byte("x")))) {
			t.Fatal("an absent key should have revision 0")
		}
		e := must(b.Get(t.Context(), "c/k"))
		if e.Rev == 0 || e.Value == nil || len(e.Value) != 0 {
			t.Fatalf("an empty value reads as %+v", e)
		}
		stale, fresh := Unchanged("c/k", 0), Unchanged("c/k", e.Rev)
		if must(b.Txn(t.Context(), []Cond{fresh, stale}, Delete("c/l"))) || must(b.Txn(t.Context(), nil, Delete("c/l").If(stale))) {
			t.Fatal("a false condition let a transaction through")
		}
		if list := must(a.List(t.Context(), "c/")); len(list) != 2 || list[1].Key != "c/l" || list[1].Rev != e.Rev {
			t.Fatalf("list: %+v", list)
		}
		if !must(b.Txn(t.Context(), []Cond{fresh}, Delete("c/l"), Delete("c/k"), Delete("c/k"))) || len(must(a.List(t.Context(), "c/"))) != 0 {
			t.Fatal("the keys were not deleted")
		}
	},
	"limits": func(t *testing.T, a, _ *Cluster) {
		var ops []Op
		var conds []Cond
		for i := range 3 * MaxOps {
			key := fmt.Sprintf("l/%05d", i)
			ops, conds = append(ops, Put(key, make([]byte, MaxTxnBytes/MaxOps-len(key)))), append(conds, Unchanged(key, 0))
		}
		for i := 0; i < len(ops); i += MaxOps {
			eventually(t, "the largest transaction commits", func() bool {
				_, err := a.Txn(t.Context(), conds[i:i+MaxOps], ops[i:i+MaxOps]...)
				return err == nil
			})
		}
		if list := must(a.List(t.Context(), "l/")); !slices.EqualFunc(list, ops, func(e Entry, op Op) bool { return e.Key == op.key }) {
			t.Fatalf("listed %d of %d keys", len(list), len(ops))
		}
		for _, bad := range [][]Op{ops[:MaxOps+1], {Put("", nil)}, {ops[0], ops[0]}, {Delete("x"), Put("x", nil)},
			{Put("x", make([]byte, MaxTxnBytes))}} {
			if _, err := a.Txn(t.Context(), nil, bad...); !errors.Is(err, ErrInvalid) {
				t.Errorf("a bad transaction of %d operations gave %v", len(bad), err)
			}
		}
	},
	"work of any size": func(t *testing.T, a, _ *Cluster) {
		var pieces [][]Op
		for i := range MaxOps {
			pieces = append(pieces, []Op{Put(fmt.Sprintf("s/%05d", 2*i), make([]byte, 3000)), Put(fmt.Sprintf("s/%05d", 2*i+1), nil)})
		}
		if must(Split(t.Context(), a, []Cond{Unchanged("s/other", 1)}, pieces)) {
			t.Fatal("a false condition let a piece through")
		}
		eventually(t, "every piece commits", func() bool { ok, _ := Split(t.Context(), a, nil, pieces); return ok })
		if _, err := a.Txn(t.Context(), nil, DeleteRange("s/", "s/1"), Put("s/00007", nil)); !errors.Is(err, ErrInvalid) {
			t.Errorf("a write into a deleted range gave %v", err)
		}
		must(a.Txn(t.Context(), nil, DeleteRange("s/00001", "s/04095")))
		if list := must(a.List(t.Context(), "s/")); len(list) != 2 || list[0].Key != "s/00000" || list[1].Key != "s/04095" {
			t.Errorf("%d keys are left", len(list))
		}
	},
	"watch": func(t *testing.T, a, b *Cluster) {
		must(a.Txn(t.Context(), nil, Put("w/0", []byte("0"))))
		calls := make(chan string, 100)
		go b.Watch(t.Context(), "w/", func(all bool, changed []Entry) {
			text := fmt.Sprint(all)
			for _, e := range changed {
				text += fmt.Sprintf(" %s=%s/%v", e.Key, e.Value, e.Value != nil)
			}
			calls <- text
		})
		got := []string{<-calls}
		must(a.Txn(t.Context(), nil, Put("w/1", []byte("1")), Put("other", nil), Put("w/2", nil)))
		must(a.Txn(t.Context(), nil, Put("other", nil)))
		must(a.Txn(t.Context(), nil, Delete("w/0"), Delete("w/absent")))
		got = append(got, <-calls, <-calls)
		if want := []string{"true w/0=0/true", "false w/1=1/true w/2=/true", "false w/0=/false"}; !slices.Equal(got, want) {
			t.Fatalf("got %q", got)
		}
	},
	"counter": func(t *testing.T, a, b *Cluster) {
		var adders sync.WaitGroup
		for _, c := range []*Cluster{a, a, b, b} {
			adders.Go(func() {
				for added := 0; added < 10; {
					e := must(c.Get(t.Context(), "n"))
					n, _ := strconv.Atoi(string(e.Value))
					if must(c.Txn(t.Context(), []Cond{Unchanged("n", e.Rev)}, Put("n", []byte(strconv.Itoa(n+1))))) {
						added++
					}
				}
			})
		}
		adders.Wait()
		if e := must(a.Get(t.Context(), "n")); string(e.Value) != "40" {
			t.Fatalf("40 additions made %s", e.Value)
		}
	},
	"roles": func(t *testing.T, a, b *Cluster) {
		ctx, resign := context.WithCancel(t.Context())
		defer resign()
		old := <-lead(ctx, a)
		second := lead(t.Context(), b)
		eventually(t, "b sees the holder", func() bool { m, _ := b.Holder("r"); return m.Name == a.Self().Name })
		if !must(a.Txn(t.Context(), []Cond{old})) || len(second) > 0 {
			t.Fatal("a does not hold the role alone")
		}
		resign()
		if fence := <-second; must(a.Txn(t.Context(), []Cond{old})) || !must(b.Txn(t.Context(), []Cond{fence})) {
			t.Fatal("the fence did not pass to b")
		}
	},
	"draining": func(t *testing.T, a, b *Cluster) {
		check(t, a.SetDraining(t.Context(), b.Self().Name, true))
		eventually(t, "b learns that it drains", func() bool { return b.Self().Draining })
		if a.Forget(t.Context(), b.Self().Name) == nil || a.SetDraining(t.Context(), "nobody", true) == nil {
			t.Fatal("a running or unknown node was accepted")
		}
	},
}

// lead returns the fence of each time that c takes the role "r".
func lead(ctx context.Context, c *Cluster) <-chan Cond {
	fences := make(chan Cond, 100)
	go c.Lead(ctx, "r", func(ctx context.Context, fence Cond) {
		fences <- fence
		<-ctx.Done()
	})
	return fences
}

func TestContractOnMem(t *testing.T) {
	for name, test := range contract {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := NewMem(2)
				test(t, m.Join(t.Context(), Member{Name: "a"}), m.Join(t.Context(), Member{Name: "b"}))
			})
		})
	}
}

func TestContractOnEtcd(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a", "b")
	for name, test := range contract {
		t.Run(name, func(t *testing.T) { test(t, g.node("a"), g.node("b")) })
	}
}

func TestNodeCutOffStopsLeadingBeforeAnotherStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMem(2)
		a, b := m.Join(t.Context(), Member{Name: "a"}), m.Join(t.Context(), Member{Name: "b"})
		var stopped time.Time
		go a.Lead(t.Context(), "r", func(ctx context.Context, _ Cond) { <-ctx.Done(); stopped = time.Now() })
		time.Sleep(time.Second)
		before, fences := a.Self(), lead(t.Context(), b)
		m.Cut("a")
		<-fences
		synctest.Wait()
		if stopped.IsZero() || len(b.Live()) != 1 || len(b.Known()) != 2 {
			t.Fatalf("a stopped at %v; live %v", stopped, b.Live())
		}
		m.Heal("a")
		time.Sleep(time.Second)
		if after := a.Self(); after.Session != before.Session || after.ID != before.ID || !slices.Contains(b.Live(), after) {
			t.Fatalf("a was %+v, is %+v", before, after)
		}
	})
}

func TestForgottenNodeMustRejoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMem(1)
		a, b := m.Join(t.Context(), Member{Name: "a"}), m.Join(t.Context(), Member{Name: "b"})
		m.Cut("b")
		time.Sleep(2 * leaseLife)
		check(t, a.Forget(t.Context(), "b"))
		m.Heal("b")
		if err := b.Wait(); !errors.Is(err, ErrRejoin) || a.Size() != 1 {
			t.Fatalf("got %v and size %d", err, a.Size())
		}
	})
}

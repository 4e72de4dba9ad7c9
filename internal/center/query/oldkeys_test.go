package query_test

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

// oldFlat is ten minutes that 2416ff7 fitted, and the center that it made of them. In each, "gateway" calls "orders" in r1,
// which calls "stock" there and "ledger" in r2. In minute 1 the shard of r1 was full, and in minute 5 its link had no room.
// A call of minute 1 also reached "ledger" in minute 2. In minute 8 only the names of another service were folded.
type oldFlat struct {
	Models      [][2][]byte // of r1 and r2
	Keys, Files map[string][]byte
}

func readOldFlat(t *testing.T, name string) (old oldFlat) {
	file, err := os.Open("testdata/" + name + "-2416ff7.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(text).Decode(&old)
	}
	if err != nil {
		t.Fatal(err)
	}
	return old
}

// upgraded starts on the old center's data.
func (old oldFlat) upgraded(t *testing.T) *querytest.Center {
	disk, etcd := vfs.NewMem(), coord.NewMem(1)
	ctx, leave := context.WithCancel(t.Context())
	cluster := etcd.Join(ctx, coord.Member{Name: "center"})
	var failed error
	for key, value := range old.Keys {
		_, err := cluster.Txn(ctx, nil, coord.Put(key, value))
		failed = errors.Join(failed, err)
	}
	for name, data := range old.Files {
		failed = errors.Join(failed, disk.MkdirAll(path.Dir(name)), vfs.WriteAtomic(disk, name, data))
	}
	leave()
	if err := errors.Join(failed, cluster.Wait()); err != nil {
		t.Fatal(err)
	}
	return querytest.OnEtcd(t, disk, etcd, ledger.Config{})
}

func (old oldFlat) delivered(t *testing.T) *querytest.Center {
	c := querytest.New(t, ledger.Config{})
	for m, models := range old.Models {
		c.Deliver("r1", spool.Window{Start: at(m), Model: models[0]})
		c.Deliver("r2", spool.Window{Start: at(m), Model: models[1]})
	}
	return c
}

func lacksKeys(answer *query.Sums) bool {
	return slices.ContainsFunc(answer.Incomplete, func(r ledger.Range) bool { return r.Reason == mark.KeysGivenUp.Reason() })
}

func TestCallsWhoseKeysAnOldModelGaveUpAreMarked(t *testing.T) {
	old := readOldFlat(t, "flat")
	for name, start := range map[string]func(*testing.T) *querytest.Center{"from an old spool": old.delivered, "in an old center": old.upgraded} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(at(11)))
				c := start(t)
				time.Sleep(time.Minute)
				metrics := prom.New(c.Engine, prom.Config{Window: time.Minute})
				for m := range old.Models {
					flat := m == 1 || m == 5
					lost := flat || m == 2
					for _, ask := range []struct {
						table   sums.Table
						service string
						marked  bool
					}{{sums.Calls, "", lost}, {sums.Calls, "orders", flat}, {sums.Callers, "ledger", lost}, {sums.Calls, "stock", false}, {sums.Calls, "ledger", false}} {
						answer := edges(t, c, query.SumsQuery{Table: ask.table, Filter: query.Filter{Service: ask.service, From: at(m), To: at(m + 1)}})
						hasCaller := slices.ContainsFunc(answer.Series, func(s *query.Series) bool { return s.Name != sums.CallerNotSeen })
						if lacksKeys(answer) != ask.marked || ask.service == "ledger" && ask.table == sums.Callers && hasCaller == flat {
							t.Errorf("minute %d, %+v: %d series, and %v", m, ask, len(answer.Series), answer.Incomplete)
						}
					}
					result, err := metrics.Run(t.Context(), prom.Query{Text: `increase(traces_service_graph_request_total{server="ledger"}[1m])`, Start: at(m + 1), End: at(m + 1), Step: time.Minute})
					if err != nil || slices.Contains(result.Warnings, mark.KeysGivenUp.Sentence()) != lost {
						t.Errorf("minute %d in PromQL: %+v, %v", m, result, err)
					}
				}

				c.Deliver("r1", spool.Window{Start: at(10), Model: querytest.Fit(t, time.Minute)})
				c.Deliver("r1", spool.Window{Start: at(12), Model: querytest.Fit(t, time.Minute)})
				time.Sleep(time.Minute)
				if pieces := c.Ledger.Cached().Region("r1").Pieces(at(0), at(10), 0); len(pieces) != 1 {
					t.Fatalf("r1 has %d pieces, and no roll-up", len(pieces))
				}
				if answer := edges(t, c, query.SumsQuery{Table: sums.Calls, Filter: query.Filter{From: at(0), To: at(10), Regions: []string{"r1"}}}); !lacksKeys(answer) {
					t.Errorf("once rolled up: %v", answer.Incomplete)
				}
			})
		})
	}
}

// A new model says who lost keys, so its flat trees are no cause.
func TestFlatTreesWithoutCutCallsMarkNoCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := model.Config{CrossRegion: true}
		f := model.NewFitter(cfg)
		for id := range uint64(2) {
			trace := querytest.Call(id, "get", at(0).Add(time.Second), time.Millisecond, span.StatusOK)
			f.AddTrace(trace.ID, trace.Spans[:id+1])
		}
		file, err := model.Finish(cfg, model.Budget{Paths: 1}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		c := querytest.New(t, ledger.Config{})
		c.Deliver("r1", spool.Window{Start: at(0), Model: file})
		flags, err := c.Sums(t.Context(), query.SumsQuery{Table: sums.GaveUp, By: query.ByName})
		if err != nil || !slices.ContainsFunc(flags.Series, func(s *query.Series) bool { return s.Name == model.GaveUpShapes }) {
			t.Fatal("no tree is flat", err)
		}
		if answer := edges(t, c, query.SumsQuery{Table: sums.Calls}); lacksKeys(answer) {
			t.Error(answer.Incomplete)
		}
	})
}

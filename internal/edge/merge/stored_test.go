package merge

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

const callSpans = 2000

// storing runs a test in which every part of every slot is worth a file. The assignment has callSpans, and keys for half of them.
func storing(t *testing.T, test func(*region, shard.Share)) {
	run(t, func(r *region) {
		cfg := model.Config{CrossRegion: true, Withhold: true}
		for _, n := range r.workers {
			n.cfg, n.leastFile = cfg, 1
		}
		share, f := shard.Share{Addr: "shards", Assignment: 1, Chunks: make([]int, model.Ranges)}, model.NewFitter(cfg)
		for i := range callSpans / 2 {
			service, resource := fmt.Sprint("service", i%40), span.NewResource(nil)
			attrs := []span.Attr{{Pair: span.NewPair("zone", span.TypeString, fmt.Sprint("zone", i%3))}}
			f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, []span.Span{
				{ID: 1, Start: window, End: window + 2e6, Op: span.NewOp(service, "serve", span.KindServer), Resource: resource, Attrs: attrs},
				{ID: 2, Parent: 1, Start: window, End: window + 1e6, Op: span.NewOp(service, "call", span.KindClient), Resource: resource},
			})
		}
		for slot, data := range f.Seal() {
			r.chunks[shard.ChunkID{Assignment: 1, Window: window, Slot: slot}], share.Chunks[slot] = data, 1
		}
		test(r, share)
	})
}

func (r *region) must(made *Made, err error) *Made {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
	return made
}

// wantWhole reads a model and its span index from their parts.
func (r *region) wantWhole(made *Made) (file []byte) {
	r.t.Helper()
	file, err := r.read(made.Model)
	reserve, reserveErr := r.read(made.SpanIndex)
	_, _, exchangeErr := model.Exchange(reserve)
	if err = errors.Join(err, reserveErr, exchangeErr, model.Check(file, model.Totals{Spans: callSpans}, model.Whole)); err != nil {
		r.t.Fatal(err)
	}
	if spool.HashInParts(file, made.Model.Manifest.Sizes()) != made.Model.Hash() {
		r.t.Error("the manifest has other hashes than the model")
	}
	return file
}

// stored returns the bytes on all disks, once they are at rest.
func (r *region) stored() (bytes int64) {
	time.Sleep(5 * time.Second)
	for _, n := range r.workers {
		bytes += n.Store.Bytes()
	}
	return bytes
}

func (r *region) settle(st *position.State) {
	for _, n := range r.workers {
		n.settleFiles(r.t.Context(), st)
	}
}

// moveOn tells the merge workers that the assignment has ended.
func (r *region) moveOn() {
	r.settle(&position.State{Next: window, Issued: 2, Assignments: []position.Assignment{{ID: 2}}})
}

func TestTheLeaderGetsOnlyTheHeadsAndTheModelIsTheSameWhoeverStoresIt(t *testing.T) {
	storing(t, func(r *region, share shard.Share) {
		spread := r.must(r.make(share))
		file := r.wantWhole(spread)
		for _, c := range []spool.Content{spread.Model, spread.SpanIndex} {
			if len(c.Staged) < 20 || c.Manifest[0].Bytes != int64(len(c.Main)) {
				t.Fatalf("the leader has %d bytes beside %d files", len(c.Main), len(c.Staged))
			}
			for _, ref := range c.Staged {
				if len(ref.Holders) < 2 {
					t.Errorf("%+v is not on two nodes", ref)
				}
			}
		}
		r.up = r.up[:1]
		if r.moveOn(); r.must(r.make(share)).Model.Hash() != spread.Model.Hash() {
			t.Error("one owner makes another model than three")
		}
		r.workers["a"].leastFile = leastFile
		if r.moveOn(); !bytes.Equal(r.must(r.make(share)).Model.Main, file) {
			t.Error("the model is another in one file")
		}
	})
}

func TestAnotherOwnerStoresTheSlotsOfOneThatDiesBeforeItReports(t *testing.T) {
	storing(t, func(r *region, share shard.Share) {
		die := sync.OnceFunc(func() {
			r.network.Isolate("c")
			r.mu.Lock()
			defer r.mu.Unlock()
			r.up = r.up[:2]
		})
		r.onChunk = func(id shard.ChunkID) {
			if id.Slot == model.Ranges-10 {
				die()
			}
		}
		r.wantWhole(r.must(r.make(share)))
	})
}

func TestAnotherAttemptAtOneCommitTakesNoMoreRoom(t *testing.T) {
	storing(t, func(r *region, share shard.Share) {
		first := r.must(r.make(share))
		before := r.stored()
		r.settle(&position.State{Next: window})
		r.settle(&position.State{Next: window, Issued: 1, Assignments: []position.Assignment{{ID: 1}}}) // SETTLED: the first may still be committed
		r.wantWhole(r.must(r.make(share)))
		if after := r.stored(); after > before*5/4 { // a merge worker that is free may take another's slot
			t.Errorf("the disks had %d bytes, and then %d", before, after)
		}
		r.wantWhole(first)
	})
}

func TestOwnersFreeWhatNoCommitCanName(t *testing.T) {
	storing(t, func(r *region, share shard.Share) {
		last := shard.ChunkID{Assignment: 1, Window: window, Slot: model.Ranges - 1}
		data := r.chunks[last]
		delete(r.chunks, last)
		if _, err := r.make(share); err == nil || r.stored() == 0 {
			t.Fatalf("a merge that fails at its last slot has stored %d bytes: %v", r.stored(), err)
		}
		if r.moveOn(); r.stored() > 0 {
			t.Errorf("%d bytes are left of it", r.stored())
		}

		r.chunks[last] = data
		overtaken := r.must(r.make(share))
		r.moveOn()
		r.stored()
		if _, err := r.read(overtaken.Model); err != nil { // REPORTED
			t.Errorf("a receipt may vouch for a model that is gone: %v", err)
		}
		if _, err := r.read(overtaken.SpanIndex); err == nil {
			t.Error("its keys are kept")
		}

		committed := r.must(r.make(share))
		var ops []coord.Op
		for _, ref := range append(committed.Model.Staged, committed.SpanIndex.Staged...) {
			ops = append(ops, ref.Op())
		}
		if ok, err := r.etcd.Txn(r.t.Context(), nil, ops...); !ok {
			t.Fatal(err)
		}
		r.settle(&position.State{Next: window + int64(time.Minute)}) // LOOKUP
		r.stored()
		r.wantWhole(committed)
	})
}

func TestTreesThatAPlanCoarsensDoNotKeepTheirRoom(t *testing.T) {
	storing(t, func(r *region, share shard.Share) {
		made := r.must(r.merges.Model(r.t.Context(), shard.ChunkList{Window: window, Shares: []shard.Share{share}}, model.Budget{Soft: 1, Hard: 1}, target))
		r.wantWhole(made)
		for _, ref := range append(made.Model.Staged, made.SpanIndex.Staged...) {
			r.stored()
			r.workers["a"].Store.Discard(ref)
		}
		if left := r.stored(); left > 0 {
			t.Errorf("%d bytes are stored besides the model", left)
		}
	})
}

func TestOwnersShareTheCheckOfAModel(t *testing.T) {
	storing(t, func(r *region, share shard.Share) {
		made := r.must(r.make(share))
		for _, c := range []struct {
			taken          model.Totals
			shallow, whole error
		}{
			{model.Totals{Spans: callSpans}, nil, nil},
			{model.Totals{Spans: callSpans + 1}, ErrBadWindow, ErrBadWindow},
			{model.Totals{Spans: callSpans, Samples: 1}, ErrBadWindow, ErrBadWindow},
			{model.Totals{Spans: callSpans, Errors: 1}, nil, ErrBadWindow},
		} {
			shallow, whole := r.merges.Check(r.t.Context(), made, c.taken, model.Shallow), r.merges.Check(r.t.Context(), made, c.taken, model.Whole)
			if !errors.Is(shallow, c.shallow) || !errors.Is(whole, c.whole) {
				t.Errorf("against %+v: %v, and %v", c.taken, shallow, whole)
			}
		}
		check := func() error { return r.merges.Check(r.t.Context(), made, model.Totals{Spans: callSpans}, model.Whole) }
		for i := range made.Model.Manifest[1:] { // no part is left out
			p := &made.Model.Manifest[1+i]
			was := *p
			wrong, err := target.Stage(r.t.Context(), r.workers["a"].Store, true, [][]byte{make([]byte, p.Bytes)})
			if err != nil {
				t.Fatal(err)
			}
			*p, made.Model.Staged = wrong[0].Manifest[0], append(made.Model.Staged, wrong[0].Staged...)
			if err := check(); !errors.Is(err, ErrBadWindow) {
				t.Errorf("with zeros for part %d: %v", 1+i, err)
			}
			*p = was
		}
		r.stored()
		if r.workers["a"].Store.Discard(made.Model.Staged[0]); !errors.Is(check(), ErrLost) {
			t.Errorf("with a part lost: %v", check())
		}
	})
}

func TestASlowDiskCostsAMergeOnlyAFewOfItsSyncs(t *testing.T) {
	storing(t, func(r *region, share shard.Share) {
		time.Sleep(time.Second) // the stores have started
		for _, disk := range r.disks {
			disk.SetFault(func(op vfs.Op, _ string) error {
				if op == vfs.OpSync {
					time.Sleep(time.Second)
				}
				return nil
			})
		}
		began := time.Now()
		made := r.must(r.make(share))
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("%d files took %v", len(made.Model.Staged)+len(made.SpanIndex.Staged), took)
		}
		r.wantWhole(made)
	})
}

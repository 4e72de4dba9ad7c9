package regen

import (
	"iter"
	"slices"
	"sync"

	"tracefold/internal/base/background"
)

// Assigning a block and its values is three quarters of regeneration, and needs no other block.
// So a search for all traces has other cores assign the blocks that come next.

// aheadSpans and aheadBlocks bound what waits, assigned or not.
const aheadSpans, aheadBlocks = 1 << 19, 256

// job is a block that is assigned ahead. assigned stays nil if that fails.
type job struct {
	stretch
	shared *groupView
	view   groupView // a copy, since the search goes on changing its own
	block  int
	values bool

	assigned *assigned
	done     chan struct{}
}

// assignAhead yields the wanted blocks of whole trees in order, each when the engine has it.
func (sc *scope) assignAhead() iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		jobs := make(chan *job, aheadBlocks)
		var workers sync.WaitGroup
		defer workers.Wait()
		defer func() {
			close(jobs)
			for len(jobs) > 0 { // so that no worker takes them
				<-jobs
			}
		}()
		for range min(background.Cores(), 8) {
			workers.Go(func() { background.Last(func() { work(jobs) }) })
		}
		var waiting []*job
		spans := 0
		next := func() bool {
			j := waiting[0]
			waiting[0], waiting, spans = nil, waiting[1:], spans-int(j.spans)
			if <-j.done; j.assigned != nil {
				sc.keep(j.assigned, j.shared, j.block)
			}
			return yield(j.stretch)
		}
		for _, g := range sc.groups {
			if sc.src.catalog().Groups[g].Fragment {
				continue
			}
			for _, j := range sc.jobs(g) {
				for len(waiting) == aheadBlocks || spans > aheadSpans {
					if !next() {
						return
					}
				}
				waiting, spans = append(waiting, j), spans+int(j.spans)
				jobs <- j
			}
		}
		for more := true; more && len(waiting) > 0; {
			more = next()
		}
	}
}

// jobs returns one for each of a group's wanted blocks.
func (sc *scope) jobs(group int) (all []*job) {
	blocks := sc.blocks(group)
	if len(blocks) == 0 {
		return nil
	}
	g := sc.group(sc.src, group)
	g.prepare()
	values := !sc.Bare && !sc.src.agrees()
	for _, st := range blocks {
		block, _ := slices.BinarySearch(g.first, st.from)
		all = append(all, &job{stretch: st, shared: g, view: *g, block: block, values: values, done: make(chan struct{})})
	}
	return all
}

func work(jobs <-chan *job) {
	var d assigner
	var view groupView // it keeps its cursors from one block of a group to the next
	for j := range jobs {
		if view.Group != j.view.Group {
			view = j.view
			view.cursors, view.valueSets = nil, nil
		}
		j.run(&d, &view)
	}
}

func (j *job) run(d *assigner, view *groupView) {
	defer close(j.done)
	defer func() {
		if recover() != nil { // the search will assign the block itself, and fail where that can be handled
			*d, *view = assigner{}, groupView{}
		}
	}()
	out := view.assign(d, j.block)
	if j.values && !slices.ContainsFunc(view.ops, func(op *opView) bool { return op.table() == nil }) {
		out.findRecipients()
		for poolRange := range out.valueSets {
			out.assignValueSet(int32(poolRange))
		}
	}
	j.assigned = out
}

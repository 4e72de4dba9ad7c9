package model

import (
	"sync"

	"tracefold/internal/base/background"
	"tracefold/internal/model/text"
)

// Link fits a region's successive models to the bytes that they take on the link. That is less than their size, since
// Diff leaves out the names and symbols that the center already has. The zero value is ready.
//
// A plan assumes that the center has as large a share of this model's names as it had of the last few models'. If more
// are new, the extra bytes are sent once, in the half of the link that the budget leaves free.
type Link struct {
	reading    sync.WaitGroup // the last model's names, which sets the rest
	base       Names
	missed     float64 // by how much the cached share has lately been under usuallyCached
	unmeasured int     // models since that was measured
}

const usuallyCached = 0.95

// Fit has build make a model under the budget. If so many names are new that the model would take more than twice
// the hard budget, it calls build once more, and charges for them. It goes on reading the models' names after it returns.
func (l *Link) Fit(budget Budget, build func(Budget) (*Model, error)) error {
	l.reading.Wait()
	base, missed := l.base, l.missed
	budget.cached = usuallyCached - missed
	first, err := build(budget)
	if err != nil {
		return err
	}
	firstNames := sync.OnceValues(first.Names)
	lastNames := firstNames
	measure := sync.OnceValues(func() (c crossing, err error) {
		if first.size <= budget.Soft { // it fits whatever is cached, so a diff is not worth its work
			return crossing{first.size, usuallyCached}, nil
		}
		names, err := firstNames()
		if err == nil {
			background.Do(func() { c, err = crossingOf(base, names) })
		}
		return c, err
	})
	if budget.Hard > 0 && first.size > 2*budget.Hard {
		c, err := measure()
		if err == nil && c.bytes > 2*budget.Hard && c.cached < budget.cached {
			var second *Model
			budget.cached = c.cached
			second, err = build(budget)
			lastNames = second.Names
		}
		if err != nil {
			return err
		}
	}
	l.reading.Add(1)
	go background.Do(func() { // only the next model waits for this
		defer l.reading.Done()
		// A diff costs a second or more. While the center has most names, and the model would be within the hard budget without that, few are enough.
		const rarely, slightly = 8, 0.1
		if l.unmeasured++; base.Size > 0 && (l.unmeasured >= rarely || missed > slightly || first.size > budget.Hard) {
			if c, err := measure(); err == nil {
				// It rises at once and falls by halves, so that the plans do not swing.
				l.unmeasured, l.missed = 0, max(usuallyCached-c.cached, (missed+usuallyCached-c.cached)/2)
			}
		}
		if names, err := lastNames(); err == nil { // or the older ones will do
			l.base = names
		}
	})
	return nil
}

// crossing is what a model takes on the link, and the share of its names that does not cross.
type crossing struct {
	bytes  int64
	cached float64
}

func crossingOf(base, names Names) (crossing, error) {
	diff, err := text.Diff(base, names)
	all := names.Size - names.RestBytes(0, names.Size)
	saved := max(all-len(diff), 0)
	return crossing{int64(names.Size - saved), min(float64(saved)/float64(max(all, 1)), usuallyCached)}, err
}

// Finish is Fit in one process. It returns the model's file, and that of its SpanIndex if it has one.
func (l *Link) Finish(cfg Config, budget Budget, parts ...[Ranges][]byte) (file, spanIndex []byte, _ error) {
	build, err := mergeAll(cfg, parts, &spanIndex)
	if err == nil {
		err = l.Fit(budget, func(budget Budget) (_ *Model, err error) {
			if file, err = build(budget); err != nil {
				return nil, err
			}
			return OpenAt(int64(len(file)), inMemory(file).read)
		})
	}
	return file, spanIndex, err
}

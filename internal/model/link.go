package model

import (
	"cmp"
	"math"
	"sync"

	"tracefold/internal/base/background"
	"tracefold/internal/model/text"
	"tracefold/internal/span"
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
	firstNames, last := sync.OnceValues(first.Names), first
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
			budget.cached = c.cached
			last, err = build(budget)
		}
		if err != nil {
			return err
		}
	}
	if last, err = budget.hold(last, build); err != nil {
		return err
	}
	lastNames := last.Names
	if last == first {
		lastNames = firstNames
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

// hold builds a model again while it passes Most, or its attributes take it past the budget. A plan prices those by the values
// that it keeps, which is far too little if the bytes go to saying which keys each span has.
// So it first charges the large services what they took, and then leaves ever less Room.
func (b Budget) hold(m *Model, build func(Budget) (*Model, error)) (*Model, error) {
	room, link := cmp.Or(b.Room, math.MaxInt64), cmp.Or(b.Hard+b.Hard/4, math.MaxInt64/2) // a small miss is not worth a build
	tooLarge := func() bool {
		return m.size > min(room, link) && int64(m.summary.Bytes["attributes"]) >= m.size/2 || b.Most > 0 && m.size > b.Most
	}
	for try := 0; b.Room != 1 && tooLarge(); try++ {
		names, err := m.Names()
		if err != nil {
			return nil, err
		}
		limit := min(room, link+int64(nameBytes(names)))
		if m.size <= limit {
			break
		}
		if try == 0 {
			b.measured = m.attributesOver(limit / 4)
		}
		if try > 0 || len(b.measured) == 0 {
			step := float64(limit) / float64(m.size) * (0.8 - 0.3*float64(try))
			b.Room = max(int64(step*float64(min(cmp.Or(b.Room, limit), limit))), 1)
		}
		if m, err = build(b); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// attributesOver returns the bytes of each service's attributes that take more than so many, by its hash.
func (m *Model) attributesOver(least int64) map[uint64]uint64 {
	sizes := map[uint64]uint64{}
	for s, err := range m.services("") {
		if err == nil && s.attrBlob.size > least {
			sizes[span.NewOp(s.Name, "", 0).ServiceHash] = uint64(s.attrBlob.size)
		}
	}
	return sizes
}

// nameBytes returns the bytes of a model's names and symbols.
func nameBytes(names Names) int { return names.Size - names.RestBytes(0, names.Size) }

// crossing is what a model takes on the link, and the share of its names that does not cross.
type crossing struct {
	bytes  int64
	cached float64
}

func crossingOf(base, names Names) (crossing, error) {
	diff, err := text.Diff(base, names)
	all := nameBytes(names)
	saved := max(all-len(diff), 0)
	return crossing{int64(names.Size - saved), min(float64(saved)/float64(max(all, 1)), usuallyCached)}, err
}

// FitFile is Fit for models that are built in memory. It returns the last one's file, even if that is damaged, for the caller's check to report.
func (l *Link) FitFile(budget Budget, build func(Budget) ([]byte, error)) (file []byte, built error) {
	_ = l.Fit(budget, func(budget Budget) (*Model, error) { // its other errors are those of reading the file
		if file, built = build(budget); built != nil {
			return nil, built
		}
		return OpenAt(int64(len(file)), inMemory(file).read)
	})
	return file, built
}

// Finish is Fit in one process. It returns the model's file, and that of its SpanIndex if it has one.
func (l *Link) Finish(cfg Config, budget Budget, parts ...[Ranges][]byte) (file, spanIndex []byte, _ error) {
	build, err := mergeAll(cfg, parts, &spanIndex)
	if err == nil {
		file, err = l.FitFile(budget, build)
	}
	return file, spanIndex, err
}

package attrs

import (
	"math/bits"

	"tracefold/internal/model/entropy"
)

// keyContexts is how many keys of a table learn their own odds.
const keyContexts = 24

var (
	colClasses   = entropy.NewColumn("attributes/classes", 5)
	colKeys      = entropy.NewColumn("attributes/keys", 5)
	colWords     = entropy.NewColumn("attributes/word numbers", 4)
	colResources = entropy.NewColumn("attributes/resources", 17)
	colForms     = entropy.NewColumn("attributes/pile forms", 8*numForms)
	colFixed     = entropy.NewColumn("attributes/fixed values", keyContexts+1)
	colValues    = entropy.NewColumn("attributes/pile values", 10)
	colCounts    = entropy.NewColumn("attributes/pile counts", 16)
	colRules     = entropy.NewColumn("attributes/rules", 3)
	colOdds      = entropy.NewColumn("attributes/cause odds", 3)
	colCauses    = entropy.NewColumn("attributes/causes", 35)
)

// The forms of a class's subset.
const (
	formAbsent = iota // no span has the key
	formShared
	formFixed  // all spans have one value
	formRepeat // the same one as in the last class that has a fixed value
	formOwn
	numForms
)

// forms predicts a class's form from the class before and from the key before.
type forms struct {
	last    uint64
	fixed   uint32
	present []bool // by class: whether it has the key before
}

func (f *forms) column(c int, class *class) entropy.Column {
	context := 2*int(f.last) + int(class.status)
	context *= 4
	if f.present[c+1] {
		context++
	}
	if f.present[c] {
		context += 2
	}
	return colForms.In(context)
}

// walk calls fn for each class. fn codes the class's form and returns it.
func (f *forms) walk(t *Table, fn func(c int, col entropy.Column) uint64) {
	if f.present == nil {
		f.present = make([]bool, len(t.classes)+1)
	}
	f.last, f.fixed = formAbsent, absent
	present := make([]bool, len(t.classes)+1)
	for c := range t.classes {
		f.last = fn(c, f.column(c, &t.classes[c]))
		present[c+1] = f.last != formAbsent
	}
	f.present = present
}

// smallDomain is the most values for which a fixed value is written as it is, and not as a step.
const smallDomain = 16

// gapContext and countContext are the sizes that the next value count's gap and count are likely to have.
func gapContext(size int, next uint32, valueCounts int) entropy.Column {
	return colValues.In(1 + bits.Len(uint(4*max(size-int(next)-valueCounts, 0)/valueCounts)))
}

func countContext(previous, total uint32, valueCounts int) entropy.Column {
	mean := total / uint32(valueCounts)
	if previous > 0 {
		mean = (mean + previous) / 2
	}
	return colCounts.In(bits.Len32(mean) - 1)
}

// evenSteps is about evenOdds in steps. It uses whole numbers, so that every CPU agrees.
func (q *quota) evenSteps() int {
	steps := func(n uint64) int {
		n <<= 2
		return 4*bits.Len64(n) + int(n>>(bits.Len64(n)-3)&3)
	}
	return steps(4*uint64(q.n)) - steps(4*uint64(q.of-q.n)+1)
}

// lean is how far a quota's odds are from even, which changes little from cell to cell.
func (q *quota) lean() int {
	if q.n == 0 {
		return 0
	}
	return int(q.odds) - q.evenSteps()
}

// quotaColumns returns the columns of a quota's two counts, given the last quota with the same two bits.
func quotaColumns(last quota) (n, rest entropy.Column) {
	return colCauses.In(2 + min(bits.Len32(last.n), 15)), colCauses.In(18 + min(bits.Len32(last.of-last.n), 15))
}

package values

// allowance is memory that the services of a slot share. One may take four fifths of what the others leave, and
// is always sure of a little, so that a few costly services leave enough for the rest. The zero value has no limit.
type allowance struct{ limit, taken int64 }

// left returns how much more a service that has some may take.
func (a *allowance) left(own int64) int64 {
	if a.limit == 0 {
		return 1 << 60
	}
	return max((a.limit-a.taken+own)/5*4, a.limit/128) - own
}

func (a *allowance) take(own *int64, bytes int64) { *own, a.taken = *own+bytes, a.taken+bytes }

// About what these take of an Owner's memory until their service is counted. A chunk says each in far fewer bytes.
const (
	keyCost   = 2000
	valueCost = 150
	formCost  = 250
	attrCost  = 12  // of a form
	nodeCost  = 100 // of a bundler
)

// spanCost is the same of one span of a form: its cells, its row's columns, and its pairs that have no column of their own.
func spanCost(s *segment) int64 {
	return int64(4*s.width + 4*min(len(s.attrs), maxColumns) + 16*max(len(s.attrs)-maxColumns, 0))
}

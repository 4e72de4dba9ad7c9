package stitch

// TopEnd is when the top span of an anchor's piece ended, in steps of 131 µs on a dial that goes round in 8.6 s. It is 0 if that is
// not known. A model keeps most trees' times only to 2.5 s, which cannot show whether a fragment ended after its parent's root.
type TopEnd uint16

const topStepBits = 17

// TopStep is the unit of a TopEnd, in nanoseconds.
const TopStep = 1 << topStepBits

// topEnd returns that of an exact stamp.
func (s Stamp) topEnd() TopEnd {
	return max(TopEnd(s%dial<<(nearStepBits-1)|s>>(DialBits+2)%(1<<(nearStepBits-1))), 1)
}

// Near returns the time, in Unix nanoseconds, that is nearest to a guess.
func (t TopEnd) Near(guess int64) int64 {
	steps := guess >> topStepBits
	return (steps+int64(int16(t-TopEnd(steps))))<<topStepBits + 1<<(topStepBits-1)
}

// These bits of a stored key say that its end has a Top, and that it is Unshared.
const (
	topped   = 1 << 61
	unshared = 1 << 60
)

func hasTop(e End) bool { return e.Top != 0 }

package entropy

// Stream writes or reads a block, so that one function describes a part of a format in both directions. It has one of W and R.
// Each method that codes a value returns it: the one given when writing, and the one found when reading.
type Stream struct {
	W *Writer
	R *Reader
}

// Reading reports whether the stream has a Reader.
func (s Stream) Reading() bool { return s.R != nil }

// Failed reports whether it has one that has failed.
func (s Stream) Failed() bool { return s.R != nil && s.R.err != nil }

// Check fails a reader unless ok. It reports whether coding can go on.
func (s Stream) Check(ok bool, what string) bool {
	if !ok {
		s.R.Fail(what)
	}
	return !s.Failed()
}

// Bool codes a flag.
func (s Stream) Bool(c Column, v bool) bool {
	if s.R != nil {
		return s.R.Bool(c)
	}
	s.W.Bool(c, v)
	return v
}

// Below codes a number from 0 to n-1, which takes no room if n is 1.
func (s Stream) Below(c Column, v, n int) int {
	switch {
	case n == 1:
		return 0
	case s.R != nil:
		return s.R.Below(c, n)
	case uint(v) < direct:
		s.W.symbol(&s.W.contexts.get(c).first, uint(v))
	default:
		s.W.Uint(c, uint64(v))
	}
	return v
}

// Count codes the number of items that follow. See Writer.Count.
func (s Stream) Count(c Column, n int) int {
	if s.R != nil {
		return s.R.Count(c)
	}
	s.W.Count(c, n)
	return n
}

// Int codes a signed number.
func (s Stream) Int(c Column, v int64) int64 {
	if s.R != nil {
		return s.R.Int(c)
	}
	s.W.Int(c, v)
	return v
}

// Bits codes the low n bits of v as they are.
func (s Stream) Bits(c Column, v uint64, n int) uint64 {
	if s.R != nil {
		return s.R.Bits(c, n)
	}
	s.W.Bits(c, v, n)
	return v & (1<<n - 1)
}

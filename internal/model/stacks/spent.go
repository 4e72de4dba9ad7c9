package stacks

import "fmt"

// A pprof refers to its strings, functions and locations by number, so its size does not say what it costs to read.
// These limits are for all the profiles of a request together. Past them it is refused.
const (
	maxRequestFrames = 32 * MaxFrames
	maxRequestNodes  = 8 * MaxStacks
	maxRequestText   = 512 << 20 // each use of a string counts its bytes, and useBytes
	maxProfileText   = 128 << 20 // likewise, of one profile
	maxDropSteps     = 1 << 28

	useBytes = 32
)

var (
	errRequestFrames = fmt.Errorf("%w: the request's stacks have more than %d frames in all; send fewer profiles at once", ErrTooLarge, maxRequestFrames)
	errRequestNodes  = fmt.Errorf("%w: the request's call trees have more than %d nodes in all; send fewer profiles at once", ErrTooLarge, maxRequestNodes)
	errTooMuchText   = fmt.Errorf("%w: its names and files, counted at each use, are over %d MiB, or the request's are over %d MiB", ErrTooLarge, maxProfileText>>20, maxRequestText>>20)
	errCostlyPattern = fmt.Errorf("%w: drop_frames and keep_frames may take %d steps for a request; simplify them", ErrTooLarge, maxDropSteps)
)

// Spent is the work that a request's profiles have taken so far. The zero value is none.
type Spent struct {
	// Stopped, if set, is asked from time to time. An error ends the reading.
	Stopped func() error

	frames, nodes, text, steps int
	held                       int                    // bytes, in droppers
	droppers                   map[[2]string]*dropper // by drop_frames and keep_frames, which a request's profiles mostly share
}

// Held is about the bytes of memory that s keeps.
func (s *Spent) Held() int { return s.held }

// addStacks counts one pass over a profile's stacks.
func (s *Spent) addStacks(frames, nodes int) error {
	s.frames, s.nodes = s.frames+frames, s.nodes+nodes
	switch {
	case s.frames > maxRequestFrames:
		return errRequestFrames
	case s.nodes > maxRequestNodes:
		return errRequestNodes
	}
	return s.stopped(s.frames, frames)
}

// stopped asks Stopped whenever some count, which has just grown by more, passes another 65,536.
func (s *Spent) stopped(count, more int) error {
	if s.Stopped == nil || count>>16 == (count-more)>>16 {
		return nil
	}
	return s.Stopped()
}

// takeSteps counts work for drop_frames and keep_frames, and reports whether it may be done.
func (s *Spent) takeSteps(n int) bool {
	s.steps += n
	if s.stopped(s.steps, n) != nil {
		s.steps += maxDropSteps
	}
	return s.steps <= maxDropSteps
}

// useText counts one use of some bytes of the profile's strings, and reports whether reading may go on.
func (p *parser) useText(bytes int) bool {
	if p.spent.text += bytes + useBytes; p.spent.text > p.mostText {
		p.fail(errTooMuchText)
	}
	p.fail(p.spent.stopped(p.spent.text, bytes+useBytes))
	return p.err == nil
}

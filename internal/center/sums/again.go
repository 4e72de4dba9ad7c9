package sums

import (
	"time"

	disk "tracefold/internal/base/scratch"
	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// Joined is what other files show of a model's lost sums. Stored joins withdraw
// rows of those, so new sums must have the same, whatever the center has learnt since.
type Joined struct {
	targets       map[likeCalls]node
	withoutUnseen bool // they were from before version 6, and had no calls from CallerNotSeen
	withoutExact  bool // they were from before version 8, or their model cannot give exact counts
}

// Again makes a model's sums anew.
func Again(m *model.Model, region string, start time.Time, known Memory, joined Joined) (File, error) {
	finish, _, err := begin(m, region, start, known, joined, new(disk.File))
	if err != nil {
		return File{}, err
	}
	return finish(), nil
}

// AddLater takes in the index of a file that was written after the lost one.
func (j *Joined) AddLater(x *Index) {
	j.withoutUnseen, j.withoutExact = j.withoutUnseen || x.stored <= Timeline, j.withoutExact || !x.HasExactCounts()
}

// AddParents takes in what Claims.Encode wrote.
func (j *Joined) AddParents(b []byte) error {
	l, err := OpenEnds(int64(len(b)), InMemory(b), false, time.Time{})
	if err != nil {
		return err
	}
	return j.AddCallers(l)
}

// AddCallers takes in whom the open calls of a list were counted for, and which receive spans counted as messages.
func (j *Joined) AddCallers(l *Ends) error {
	if j.targets == nil {
		j.targets = map[likeCalls]node{}
	}
	return l.eachSide(func(s *side) {
		if s.Open || s.message {
			j.targets[s.like()] = s.target
		}
	})
}

func (j Joined) target(s model.End) (node, bool) {
	if len(j.targets) == 0 {
		return node{}, false
	}
	like := likeCalls{nodeOf(s.Row), s.Row.Op.Name, call.Of(s.Row).To, s.Window.UnixMilli(), s.Status == span.StatusError}
	to, ok := j.targets[like]
	if like.operation = ""; !ok { // which a list of version 3 may lack
		to, ok = j.targets[like]
	}
	return to, ok
}

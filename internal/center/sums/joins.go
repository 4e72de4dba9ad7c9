package sums

import (
	"maps"
	"slices"
	"time"

	"tracefold/internal/model"
)

// Joins adds up what one region learns when both ends of cut calls are found: the calls
// that its callees got, and which of its open calls were answered after all.
type Joins struct {
	// Keep reports whether the region's spans of a window count.
	Keep    func(window time.Time) bool
	calls   calls
	earlier File
}

func (j *Joins) keeps(s *side) bool {
	if j.calls == nil {
		j.calls = calls{}
	}
	return j.Keep(time.UnixMilli(s.window))
}

func (j *Joins) addCall(callee, caller *side, bucket uint16, callerRegion string) {
	if caller.name == callee.name || !j.keeps(callee) {
		return
	}
	v, marks := callee.value(bucket), failure(caller.flags&sideFailed != 0, callee.flags&sideFailed != 0)
	v.Errors |= uint64(caller.flags & sideFailed)
	v.Coarsened = v.Coarsened || caller.flags&sideCoarsened != 0
	j.calls.add(call{callee.window, caller.node, callee.node, callee.sampling.With(CallerRegion, callerRegion), marks}, &v)
}

// Called adds the region's callees whose parents are among some callers. Their region is empty if it is the same.
// Callers that came before the answer with the number first are left out, here and in Answered.
func (j *Joins) Called(callees, callers *Ends, first int64, callerRegion string) error {
	return callees.match(callers, first, func(callee, caller *side, bucket uint16) { j.addCall(callee, caller, bucket, callerRegion) })
}

// Claimed adds the region's callees that have claims, given the caller of each if it was found.
func (j *Joins) Claimed(callees *Ends, callers []model.End) error {
	for i, caller := range callers {
		callee, bucket, err := callees.end(callees.claimed[i*endBytes:])
		if err != nil {
			return err
		}
		if caller.Row != nil {
			j.addCall(callee, new(new(graph).sideOf(caller, callFailed(caller))), bucket, "")
		}
	}
	return nil
}

// Answered withdraws the region's open calls whose children are among some callees.
// The callers' spans move to the service that answered, if that is not the one they were counted for.
func (j *Joins) Answered(callers, callees *Ends, first int64) error {
	return callers.match(callees, first, func(caller, callee *side, bucket uint16) {
		if caller.flags&sideOpen == 0 || !j.keeps(caller) {
			return
		}
		v, moves := caller.value(bucket), caller.target != callee.node
		if caller.target.name != "" {
			j.calls.addOpen(call{caller.window, caller.node, caller.target, caller.sampling, Withdrawn}, v, moves)
		}
		if moves && callee.name != caller.name {
			j.calls.add(call{caller.window, caller.node, callee.node, caller.sampling, CallerSide}, &v)
		}
	})
}

// Empty reports whether there are no calls.
func (j *Joins) Empty() bool { return len(j.calls) == 0 }

// Merge adds the calls of one file that Finish made.
func (j *Joins) Merge(f File) { j.earlier = f }

// Finish returns a sums file of the calls, and their windows in order.
func (j *Joins) Finish(start time.Time) (File, []time.Time, error) {
	w, windows := newWriter(start), map[int64]time.Time{}
	for c := range j.calls {
		windows[c.window] = time.UnixMilli(c.window).UTC()
	}
	for _, r := range j.calls.rows(new(scratch)) {
		w.addCall(r)
	}
	if f := j.earlier; f.Data != nil {
		x, err := f.index()
		for i := 0; err == nil && i < x.Len(); i++ {
			var rows []byte
			if rows, err = Unpack(f.Data[x.Offset(Calls, i):x.Offset(Calls, i+1)]); err == nil {
				err = x.Scan(rows, new(Row), func(time.Time) bool { return true }, func(r *Row) {
					windows[r.Window.UnixMilli()] = r.Window
					w.addCall(callRow{x.Service(i), r.Window, r.Key(), appendValue(nil, r.Value(true))})
				})
			}
		}
		if err != nil {
			return File{}, nil, err
		}
	}
	return w.finish(), slices.SortedFunc(maps.Values(windows), time.Time.Compare), nil
}

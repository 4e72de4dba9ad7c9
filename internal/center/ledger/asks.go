package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/link"
	"tracefold/internal/model/stitch"
)

// A fragment's parent may be in any region's model. Each region keeps a span index for each of its models, and the ledger
// asks it to look up the keys of all fragments. For each parent that it finds, the region returns an anchor: the key, and
// the parent's place in the model. The ledger stores those beside the model, which never changes. Each answer that brings
// new anchors gets a number, so that the region's owner joins them exactly once.

const (
	// roundWait is how long a region's poll waits for work.
	roundWait = 25 * time.Second
	// answerWait covers the wait for other regions, and a round at the full rate.
	answerWait = 20 * time.Second
	// replyLimit is the longest that a reply is worked on.
	replyLimit = 10 * time.Minute
)

// asked is how far a region has answered.
type asked struct {
	Cursor  link.Cursor
	Answers uint32 // the number of the last
	// Missed is the windows, of any region, with fragments whose parents may have been in a reserve or a model of its own that was gone.
	Missed missed `json:",omitempty"`
}

func (r *Record) asks() bool { return r.Sums.Callees > 0 }

// asksWith reports whether the ask of one of r's Records has any key.
func (r *Region) asksWith(rec *Record) bool {
	return slices.ContainsFunc(r.comingWith(rec), (*Record).asks)
}

// reach is how far apart two windows may start, and have their ends joined.
func (r *Region) reach() time.Duration { return stitch.Reach + r.Length }

// within returns the records that start in [from, to).
func within(records []*Record, from, to time.Time) []*Record {
	at := func(t time.Time) int {
		i, _ := slices.BinarySearchFunc(records, t, func(r *Record, t time.Time) int { return r.Start.Compare(t) })
		return i
	}
	return records[min(at(from), at(to)):at(to)]
}

// unanswered returns the first window, of any region, that has asks or a reserve which r has yet to put together.
func (v *View) unanswered(r *Region) (first time.Time, found bool) {
	note := func(t time.Time) {
		if !found || t.Before(first) {
			first, found = t, true
		}
	}
	if fresh := within(r.withheld, r.asked.Cursor[r.Name], r.Next); len(fresh) > 0 {
		note(fresh[0].Start)
	}
	for _, second := range r.unaskedSeconds() {
		if second.With.Before(r.Next) {
			note(second.With)
		}
	}
	for i := 0; i < len(v.Regions) && len(r.withheld) > 0; i++ {
		other := v.Regions[i]
		from, to := r.withheld[0].Start.Add(-r.reach()), r.withheld[len(r.withheld)-1].Start.Add(r.reach()+1)
		fresh := within(other.Records, clock.Later(from, r.asked.Cursor[other.Name]), to)
		if at := slices.IndexFunc(fresh, other.asksWith); at >= 0 {
			note(fresh[at].Start)
		}
	}
	return first, found
}

// unaskedSeconds returns the second models whose reserves are new. The cursor passes one with the window that it came with.
func (r *Region) unaskedSeconds() []*Record {
	return slices.DeleteFunc(slices.Clone(r.seconds), func(rec *Record) bool { return !rec.Withheld || rec.With.Before(r.asked.Cursor[r.Name]) })
}

// askAgain has a round put every ask in reach to the reserve of a window.
func (v *View) askAgain(r *Region, round *link.Round, window time.Time) {
	insert := func(windows []time.Time, w time.Time) []time.Time {
		if i, found := slices.BinarySearchFunc(windows, w, time.Time.Compare); !found {
			return slices.Insert(windows, i, w)
		}
		return windows
	}
	round.SpanIndexes, round.Again = insert(round.SpanIndexes, window), insert(round.Again, window)
	for _, by := range v.askers(r, &link.Reply{To: round.To}, window) {
		round.Asks[by.region.Name] = insert(round.Asks[by.region.Name], by.ask)
	}
}

// round returns r's next work: what is new in the few windows from the first that is.
func (v *View) round(r *Region) *link.Round {
	first, due := v.unanswered(r)
	round := &link.Round{Region: r.Name, Release: r.Next, Needed: v.needed(r)}
	if due {
		round.Release = first
		round.From, round.To, round.Asks = r.asked.Cursor, link.Cursor{}, map[string][]time.Time{}
		end := first.Add(joinBatch * r.Length)
		starts := func(records []*Record, of *Region, has func(*Record) bool) (windows []time.Time) {
			for _, rec := range within(records, first.Add(-r.reach()), clock.Earlier(round.To[of.Name], end.Add(r.reach()))) {
				if has(rec) {
					windows = append(windows, rec.Start)
				}
			}
			return windows
		}
		for _, other := range v.Regions {
			round.To[other.Name] = clock.Later(round.From[other.Name], clock.Earlier(other.Next, end))
			round.Asks[other.Name] = starts(other.Records, other, other.asksWith)
		}
		round.SpanIndexes = starts(r.withheld, r, func(*Record) bool { return true })
	}
	for _, other := range v.Regions {
		round.Release = clock.Earlier(round.Release, other.Next)
	}
	for _, second := range r.unaskedSeconds() {
		if second.With.Before(round.To[r.Name]) {
			v.askAgain(r, round, second.Start)
		}
		round.Release = clock.Earlier(round.Release, second.Start)
	}
	round.Release = clock.Later(round.Release, clock.Later(r.Next.Add(-patience), time.Unix(0, 0))).Add(-r.reach())
	return round
}

// inTouch reports whether a region was heard from just now.
func (r *Region) inTouch() bool {
	return r.Heartbeat != nil && r.now().Sub(r.Heartbeat.At) < 6*time.Second
}

// silent reports whether a region has missed more heartbeats than a busy link or a new leader explains.
func (r *Region) silent() bool {
	return r.Heartbeat != nil && r.now().Sub(r.Heartbeat.At) > 20*time.Second
}

// Round implements link.Asker. A round costs a region about as much for one other region's keys as for those of all. So
// it waits up to a sixth of a window for the regions that are connected and one window behind.
func (l *Ledger) Round(ctx context.Context, region string) (*link.Round, error) {
	v, err := l.View(ctx)
	for timeout, held := time.After(roundWait), false; err == nil; v, err = l.Cached(), ctx.Err() {
		round := new(link.Round)
		if r := v.Region(region); r != nil {
			if round = v.round(r); round.To != nil && !v.delivering() {
				return round, nil
			}
			if round.To != nil && !held {
				timeout, held = time.After(min(r.Length/6, answerWait/2)), true
			}
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
		case <-timeout:
			return round, nil
		}
	}
	return nil, err
}

// delivering reports whether a region that is in touch is one window behind the newest.
func (v *View) delivering() bool {
	newest := slices.MaxFunc(v.Regions, func(a, b *Region) int { return a.Next.Compare(b.Next) }).Next
	return slices.ContainsFunc(v.Regions, func(r *Region) bool { return r.inTouch() && r.Next.Add(r.Length).Equal(newest) })
}

// AwaitAnswers waits a while for the regions that are in touch to answer what bears on the windows before a time, or on any if that is zero.
func (l *Ledger) AwaitAnswers(ctx context.Context, before time.Time) {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	for v, err := l.View(ctx); err == nil; v, err = l.Cached(), ctx.Err() {
		if !slices.ContainsFunc(v.Regions, func(r *Region) bool {
			first, due := v.unanswered(r)
			return due && (before.IsZero() || first.Before(before.Add(r.Length))) && r.inTouch()
		}) {
			return
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
		}
	}
}

// Ask implements link.Asker.
func (l *Ledger) Ask(ctx context.Context, region string, window time.Time, byTrace bool) (stitch.Ask, error) {
	packed, err := l.made.once(fmt.Sprint(key(region, kindWindow, timeName(window)), byTrace), func() ([]byte, error) {
		a := &stitch.Asking{ByTrace: byTrace}
		err := l.askFor(ctx, a, region, window)
		return a.Ask().Pack(), err
	})
	return stitch.UnpackAsk(packed), err
}

// askFor adds the keys of the fragments that came with a window to an ask.
func (l *Ledger) askFor(ctx context.Context, a *stitch.Asking, region string, window time.Time) error {
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	rec := r.Record(window)
	if rec == nil {
		return errors.New("no such window")
	}
	for _, by := range r.comingWith(rec) {
		ends, err := l.openEnds(ctx, r, by)
		if err == nil {
			err = ends.Callees.AskFor(a)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Reply implements link.Asker. On a busy node, one answer can take longer than the region waits, and the region then sends it again.
// So the work goes on without the caller, and no other reply of that region is taken beside it.
func (l *Ledger) Reply(ctx context.Context, region string, reply *link.Reply) error {
	for {
		taken := l.replying.DoChan(region, func() (any, error) {
			ctx, cancel := context.WithTimeout(l.life, replyLimit)
			defer cancel()
			return reply, l.takeReply(ctx, region, reply)
		})
		select {
		case done := <-taken:
			if done.Val == reply {
				return done.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takeReply moves the cursor last, so a reply that fails halfway is sent again.
func (l *Ledger) takeReply(ctx context.Context, region string, reply *link.Reply) error {
	var misses missed
	for _, a := range reply.Answers {
		more, err := l.takeAnswer(ctx, region, reply, a)
		if err == nil {
			err = l.takeForSeconds(ctx, region, reply, a)
		}
		if err != nil {
			return err
		}
		misses = append(misses, more...)
	}
	for {
		r, err := l.region(ctx, region)
		if err != nil || r.Epoch == 0 || !maps.EqualFunc(r.asked.Cursor, reply.From, time.Time.Equal) {
			return err
		}
		c := &change{region: region}
		c.put(kindAsked, "", asked{reply.To, r.asked.Answers, r.missedWith(misses)})
		if done, err := l.edit(ctx, r, c, r.Horizon); done || err != nil {
			return err
		}
	}
}

// takeAnswer stores what is new in an answer. If keys or their model are gone, it returns the windows that may lack calls for that.
func (l *Ledger) takeAnswer(ctx context.Context, region string, reply *link.Reply, a link.Answer) (missed, error) {
	for {
		v, err := l.View(ctx)
		if err != nil || v.Region(region) == nil {
			return nil, err
		}
		r := v.Region(region)
		rec, askers := r.Record(a.Window), v.askers(r, reply, a.Window)
		ofFirst := func(a link.Answer) bool { return rec != nil && a.ModelHash != "" && a.ModelHash == rec.ModelHash }
		if !ofFirst(a) && slices.ContainsFunc(reply.Answers, func(other link.Answer) bool { return other.Window.Equal(a.Window) && ofFirst(other) }) {
			return nil, nil // the window has two reserves
		}
		if second := r.withModel(a.Window, a.ModelHash); second != nil && second.second() {
			a = link.Answer{Window: a.Window}
		}
		if rec != nil && !rec.Withheld && r.notes["answers-"+rec.Hash] == nil && len(within(r.withheld, a.Window, a.Window.Add(1))) > 0 {
			return nil, nil // it was asked for a second model only
		}
		if rec != nil && a.ModelHash == "" && rec.SpanIndex.Name != "" {
			if err := l.answerFor(ctx, rec, askers, &a); err != nil {
				return nil, err
			}
		}
		thinned, err := l.missedByThinning(ctx, r, askers, a)
		if err != nil {
			return nil, err
		}
		switch {
		case a.ModelHash == "" || rec != nil && (!rec.Withheld || rec.ModelHash != a.ModelHash):
			return r.missedKeys(askers, a.Window, mark.KeysGone), nil
		case len(a.Anchors) == 0:
			return thinned, nil
		case rec == nil || rec.joinModel().Name == "":
			more, err := l.missedAnchors(ctx, r, rec, askers, a.Anchors)
			return append(thinned, more...), err
		}
		if done, err := l.takeAnchors(ctx, r, rec, a.Anchors); done || err != nil {
			return thinned, err
		}
	}
}

// takeForSeconds is takeAnswer for the window's second models. Their windows have a mark already.
func (l *Ledger) takeForSeconds(ctx context.Context, region string, reply *link.Reply, given link.Answer) error {
	for taken := map[string]bool{}; ; {
		v := l.Cached()
		r := cmp.Or(v.Region(region), new(Region))
		i := slices.IndexFunc(r.seconds, func(rec *Record) bool {
			return rec.Start.Equal(given.Window) && rec.Withheld && rec.joinModel().Name != "" && !taken[rec.name]
		})
		if i < 0 {
			return nil
		}
		var err error
		rec, a := r.seconds[i], given
		if rec.ModelHash != a.ModelHash {
			if a.Anchors = nil; rec.SpanIndex.Name != "" {
				err = l.answerFor(ctx, rec, v.askers(r, &link.Reply{To: reply.To}, a.Window), &a)
			}
		}
		if taken[rec.name] = len(a.Anchors) == 0; err == nil && len(a.Anchors) > 0 {
			if taken[rec.name], err = l.takeAnchors(ctx, r, rec, a.Anchors); err == nil {
				_, err = l.View(ctx)
			}
		}
		if err != nil {
			return err
		}
	}
}

// asker is a model with fragments.
type asker struct {
	region *Region
	*Record
	ask time.Time // the window whose ask has its keys
}

// askers returns the models whose asks a reply has put to r's reserve of a window.
func (v *View) askers(r *Region, reply *link.Reply, window time.Time) (askers []asker) {
	for _, other := range v.Regions {
		from := window.Add(-r.reach())
		if window.Before(reply.From[r.Name]) {
			from = clock.Later(from, reply.From[other.Name])
		}
		for _, rec := range within(other.Records, from, clock.Earlier(reply.To[other.Name], window.Add(r.reach()+1))) {
			for _, by := range other.comingWith(rec) {
				if by.asks() {
					askers = append(askers, asker{other, by, rec.Start})
				}
			}
		}
	}
	return askers
}

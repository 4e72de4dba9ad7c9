package leader

import (
	"context"

	"tracefold/internal/base/codec"
	"tracefold/internal/edge/merge"
	"tracefold/internal/node/coord"
)

// tries counts the leaders whose first merge was of one window. A merge may crash its leader, for example by running out
// of memory. The next leader begins with the same merge, and must know of the earlier tries to make it coarser.
type tries struct {
	Window  int64 `json:"window"`
	Leaders int   `json:"leaders"`
}

const triesKey = "merge/tries"

var triesFormat = codec.Format{Name: "record of tries", Magic: "TFMT", Version: 1}

// firstMerge is how far a leader has come with its first window.
type firstMerge struct{ begun, ended bool }

// beginMerge counts this leader in the tries of its first window, and tells merges of those before it.
func (l *leader) beginMerge(ctx context.Context, window int64, merges *merge.Merges) error {
	if l.first.begun {
		return nil
	}
	e, err := l.Cluster.Get(ctx, triesKey)
	if err != nil {
		return err
	}
	var t tries
	if triesFormat.UnwrapJSON(e.Value, &t) != nil || t.Window != window { // one that is missing or damaged counts as none
		t = tries{Window: window}
	}
	merges.Inherit(window, t.Leaders)
	t.Leaders++
	l.first.begun, err = l.Cluster.Txn(ctx, []coord.Cond{l.fence}, coord.Put(triesKey, triesFormat.WrapJSON(t)))
	return err
}

// endMerge clears the count once a model is made and checked. If this leader crashes later, the merge was not the cause.
func (l *leader) endMerge(ctx context.Context) {
	if !l.first.ended {
		l.first.ended, _ = l.Cluster.Txn(ctx, []coord.Cond{l.fence}, coord.Delete(triesKey)) // or the next window's does
	}
}

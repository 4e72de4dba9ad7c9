package leader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/merge"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/node/peer"
)

const (
	// failingOwner is how long a node may fail to deliver an assignment's work before it is replaced.
	failingOwner = 20 * time.Second
	// mostDeputies is how many nodes one attempt asks to answer for a checkpoint. Each gets twice as long as the last.
	mostDeputies = 6
)

// errOtherGrace refuses a tenure's work. A commit records that every tenure has read up to the leader's seal.
var errOtherGrace = errors.New("it was not sealed with the present grace")

// question asks about one assignment's work on a window.
type question[T any] func(shard.Ref, context.Context, *peer.Node) (T, error)

// askAssignments returns each assignment's answer about the next window.
func askAssignments[T any](ctx context.Context, l *leader, snap *position.Snapshot, ask question[T]) ([]T, error) {
	answers := make([]T, len(snap.State.Assignments))
	g, ctx := errgroup.WithContext(ctx)
	for i, t := range snap.State.Assignments {
		g.Go(func() (err error) {
			answers[i], err = askAssignment(ctx, l, snap.State, t, ask)
			return err
		})
	}
	return answers, g.Wait()
}

// askAssignment asks an assignment's node, and excludes that if it keeps failing. Once a checkpoint stands in, another node answers.
func askAssignment[T any](ctx context.Context, l *leader, st *position.State, t position.Assignment, ask question[T]) (answer T, err error) {
	standsIn := func(s *position.Snapshot) bool { return s.StandsIn(t.ID) }
	alive, stop := l.View.Until(ctx, standsIn)
	defer stop()
	for failing := (time.Time{}); ctx.Err() == nil; clock.Sleep(alive, position.Every/4) {
		now := l.View.Current()
		if standsIn(now) {
			return askForCheckpoint(ctx, l, shard.Ref{Assignment: t.ID, Window: st.Next, FromCheckpoint: true}, ask)
		}
		m, ok := l.roster.owner(t.Session)
		if alive.Err() != nil || !ok && now.Checkpoint(t.ID) == nil {
			return answer, errWait
		} else if !ok { // the checkpoint is about to stand in
			continue
		}
		answer, err = ask(shard.Ref{Addr: m.Addr, Assignment: t.ID, Window: st.Next}, alive, l.Peer)
		if err == nil || errors.Is(err, shard.ErrNoRoom) && !st.NoRoom {
			return answer, err
		}
		if failing = cmp.Or(failing, time.Now()); time.Since(failing) > failingOwner && alive.Err() == nil {
			l.roster.exclude(m, err)
			return answer, fmt.Errorf("%s: %w", t.Node, err)
		}
	}
	return answer, ctx.Err()
}

// askForCheckpoint has some node answer for a checkpoint, and turns to the next if that fails or goes.
// A result's fingerprints are read and stored again, which for many checkpoints is too much for one node.
func askForCheckpoint[T any](ctx context.Context, l *leader, ref shard.Ref, ask question[T]) (answer T, err error) {
	var asked []merge.Worker
	for patience := failingOwner; len(asked) < mostDeputies && ctx.Err() == nil; patience *= 2 {
		owners := l.owners()
		if others := slices.DeleteFunc(slices.Clone(owners), func(o merge.Worker) bool { return slices.Contains(asked, o) }); len(others) > 0 {
			owners = others
		}
		node := deputy(owners, ref.Assignment)
		asked, ref.Addr = append(asked, node), node.Addr
		call, stop := context.WithTimeout(ctx, patience)
		go func() {
			defer stop()
			for clock.Sleep(call, position.Every) {
				if !slices.ContainsFunc(l.owners(), func(o merge.Worker) bool { return o.Session == node.Session }) {
					return
				}
			}
		}()
		answer, err = ask(ref, call, l.Peer)
		if stop(); err == nil || errors.Is(err, shard.ErrCheckpoint) || errors.Is(err, shard.ErrNoRoom) || errors.Is(err, errOutdated) {
			break
		}
	}
	return answer, cmp.Or(ctx.Err(), err)
}

// deputy returns the node that answers for a tenure's checkpoint. It hardly depends on who else is up, so another leader finds the answer there.
func deputy(nodes []merge.Worker, tenure uint64) merge.Worker {
	return slices.MinFunc(nodes, func(a, b merge.Worker) int {
		return cmp.Compare(xxh3.HashStringSeed(a.Addr, tenure), xxh3.HashStringSeed(b.Addr, tenure))
	})
}

// shareOf asks for an assignment's part of the list of chunks. That of a checkpoint is in its record.
func (l *leader) shareOf(ref shard.Ref, ctx context.Context, p *peer.Node) (share shard.Share, err error) { //nolint:revive // it is a question
	sealAt := l.Schedule.SealAt(ref.Window)
	if !ref.FromCheckpoint {
		if share, err = ref.AwaitShare(ctx, p); err == nil && share.SealAt != sealAt {
			err = errOtherGrace
		}
		return share, err
	}
	switch c := l.View.Current().Checkpoint(ref.Assignment); {
	case c == nil:
		return share, errOutdated
	case c.SealAt != sealAt:
		return share, shard.GiveUp(ctx, l.Cluster, errOtherGrace, c)
	default:
		return shard.ShareOf(c), nil
	}
}

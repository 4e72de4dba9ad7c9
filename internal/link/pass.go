package link

import (
	"log/slog"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/link/spool"
)

// While one region is cut off, the others keep their reserves for its asks. One that runs out of room passes
// its oldest to the center, which then answers for it. If it cannot, they pile up until intake pushes back.

// keepWithin frees reserves while they take more than their room, until the lane's session ends.
func (a *answerer) keepWithin(lane *Lane, room func() int64) {
	for pause := time.Second; clock.Sleep(lane.s.ctx, pause); {
		if a.spool.ReserveBytes() <= room() {
			continue
		}
		if err := a.free(lane, room()); err == nil {
			pause = time.Second
		} else if lane.s.ctx.Err() == nil {
			slog.Warn("cannot pass keys to the center yet", "err", err)
			pause = min(2*pause, 16*time.Second)
		}
	}
}

// free deletes the oldest reserves that are past the room, each once the center has it or does without it.
func (a *answerer) free(lane *Lane, room int64) error {
	kept, err := a.spool.Reserves(lane.s.ctx)
	for _, r := range kept {
		room -= r.Bytes
	}
	for i := 0; err == nil && room < 0; i++ {
		r, needed := kept[i], a.needed.Load()
		if needed == nil {
			return nil
		}
		if !r.Start.Before(*needed) {
			// The center keeps a reserve with its model, so that goes first.
			if waiting, _, err := a.spool.Find(lane.s.ctx, r.Start); err != nil || waiting != nil {
				return err
			}
			if err := a.pass(lane, r); err != nil {
				return err
			}
		}
		room, err = room+r.Bytes, a.spool.Release(lane.s.ctx, kept[i:i+1], r.Start.Add(1))
	}
	return err
}

func (a *answerer) pass(lane *Lane, r spool.Reserve) error {
	file, err := a.spool.ReadReserve(lane.s.ctx, r)
	if Useless(err) {
		return nil
	} else if err != nil {
		return err
	}
	name, err := packJSON(Answer{Window: r.Start, ModelHash: r.ModelHash})
	if err == nil {
		_, err = lane.Bulk(routeReserve, append(codec.AppendBytes(nil, name), file...))
	}
	return err
}

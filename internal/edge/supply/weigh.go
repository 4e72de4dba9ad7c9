package supply

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"tracefold/internal/edge/ring"
	"tracefold/internal/link"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/cost"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

const weighPath = "/real/weigh"

// weighRequest asks a node for ring.Ring.Weigh. The answer is a ring.Weighed, with its services in JSON as the one piece.
type weighRequest struct {
	cost.Weighing
	DropKeys []string // besides those that the node knows of
}

func (n *Node) serveWeigh(ctx context.Context, w weighRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, w.Within)
	defer cancel()
	weighed, err := n.ring.Weigh(ctx, w.From, w.To, link.RegionDrops(n.cluster, slices.Concat(n.cfg.Ring.DropKeys, w.DropKeys)), n.pacer.run)
	if err != nil {
		return nil, err
	}
	services, err := json.Marshal(weighed.Services)
	return exact.PackPlain(weighed, []exact.Piece{{OTLP: services}}), err
}

// weigh does a region's part of a cost.Weighing. It holds every node's list of services, so it takes the place of a large count.
func (t *tasks) weigh(ctx context.Context, w cost.Weighing, send func(search.Report, []exact.Piece)) error {
	waiting, cancel := context.WithTimeout(ctx, w.Within)
	defer cancel()
	leave, err := enter(waiting, t.large)
	if err != nil {
		return errors.New("too many counts are running in it")
	}
	defer leave()
	request := weighRequest{w, link.RegionDrops(t.cluster, t.cfg.Ring.DropKeys)}
	var tally cost.Tally
	var sum cost.Weighed
	found := haul{gaps: []exact.Gap{{}}}
	for _, r := range gatherWithin[ring.Weighed](ctx, w.Within+scanSlack, t.Node, weighPath, func(coord.Member, int) any { return request }) {
		var services []cost.Service
		if r.err != nil || len(r.pieces) != 1 || json.Unmarshal(r.pieces[0].OTLP, &services) != nil {
			found.gaps = append(found.gaps, t.roll.silent(r.member))
			continue
		}
		found.note(r.member, r.header.Since, r.header.Gaps)
		tally.Merge(services)
		sum.Requests, sum.Read = sum.Requests+r.header.Requests, sum.Read+r.header.Read
	}
	sum.List = w.List(tally.Services(cost.ShownKeys, 1))
	text, err := json.Marshal(sum)
	if err == nil {
		send(search.Report{Gaps: fewer(append(found.gaps, t.roll.departed(found.gaps[0].To)...))}, []exact.Piece{{OTLP: text}})
	}
	return err
}

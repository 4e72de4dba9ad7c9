package intake

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// Earlier releases gave a profile other digests and routes. A resend that straddles an upgrade must still find what they stored.

// isFresh reports whether a profile has only just ended. A region knows so early a resend by its fingerprint, which is the same in
// all releases. So its former digests, which cover the bytes that each release would have stored, are not worked out.
func isFresh(end int64) bool { return time.Since(time.Unix(0, end)).Abs() <= time.Minute }

func (g *gathered) addFormerDigests(p record.Profile, c stacks.Compacted, u upload) {
	if g.anyFresh = g.anyFresh || c.AsSent == nil; g.anyFresh {
		return
	}
	p.Body = c.AsSent
	if g.former[2].AddFormerProfile(p); u.otlp != nil || u.isJFR { // which no release before 0ab53f81 took
		return
	}
	readAgain := func() {
		meta := u.meta.Without(append(slices.Clip(g.dropKeys), stacks.OperationLabel))
		meta.Spent, meta.WantsAsSent = nil, func(int64) bool { return true } // the same work has just been within the limits
		if was, err := u.compact(u.data, meta); err == nil {
			p.Service, p.Body = was.Service, was.AsSent
		}
	}
	if c.HasOperations {
		readAgain()
	}
	g.former[1].AddFormerProfile(p)
	if !u.meta.StoresAlike(u.formerLabels) {
		u.meta.Labels = u.formerLabels
		readAgain()
	}
	p.Identity = p.Identities()[len(p.Former)]
	g.former[0].AddFormerProfile(p)
}

// setFormerRoutes keeps a profile in the partition that it had in c298602d, and notes any other that it had before.
func setFormerRoutes(p *record.Profile, u upload) {
	service := stacks.Meta{Labels: u.formerLabels}.Service()
	if service != p.Service {
		p.Route = xxh3.HashString(service)
	}
	if sent := span.Shorten(u.sentService, span.MaxKeyBytes); sent != "" && sent != service {
		p.Unblanked = xxh3.HashString(sent)
	}
}

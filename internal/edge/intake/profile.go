package intake

import (
	"cmp"
	"errors"

	"github.com/zeebo/xxh3"

	"tracefold/internal/edge/intake/topprof"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span/record"
)

// Limits on profiles.
const (
	MaxProfileBytes   = topprof.MaxBytes // of one profile, decompressed
	MaxPushedProfiles = 10_000           // in one request
	MaxLabels         = 256
)

var errNoTime = malformed.errorf("the profile has no time, so a resend could not be told from the next profile: " +
	"give /ingest the parameter until, as a Unix time, or give the pprof a time or the push an ID")

// A compactor is stacks.Compact, stacks.ParseFolded or a jfrCompactor.
type compactor func([]byte, stacks.Meta) (stacks.Compacted, error)

// gathered is the profiles of one request.
type gathered struct {
	*call
	profiles []record.Profile
	uploads  int // that those came from
	size     int // decompressed
	spent    stacks.Spent
	former   record.FormerDigests
	anyFresh bool // so that former is not whole, and not needed
}

// batch returns what there is to store. Collectors put many senders' profiles into one request, and never send
// a refused one again. So an unknown profile that shows no sign of time has its request refused only if that costs no other.
func (g *gathered) batch() (*record.Batch, error) {
	if g.passed.unknown > 0 && len(g.profiles) == 0 {
		return nil, unreadable(g.passed.why)
	}
	ignoredProfiles.Add(float64(g.passed.profiles))
	b := record.ProfileBatch(g.profiles...)
	if !g.anyFresh {
		b.SetFormerDigests(g.former)
	}
	return b, nil
}

// upload is one profile as it was sent.
type upload struct {
	data    []byte // may be gzipped
	compact compactor
	meta    stacks.Meta
	// formerLabels is meta.Labels as c298602d had them.
	formerLabels map[string]string
	sentService  string // before any blanking
	// scopes has a hash of the labels, and of the times that came with the profile; and then any others that earlier releases made of them.
	scopes []uint64
	sender uint64           // a hash of the labels alone
	id     []byte           // the push id, if there is one
	otlp   *topprof.Profile // if it came as one
	// other is set if the sender says that it is of neither CPU nor wall time.
	other bool
	// until and from are the times that came with the profile, or 0.
	until, from int64
	// isJFR is set if the sender says so. jfrLabels may be gzipped.
	isJFR     bool
	jfrLabels []byte
}

// end returns when the profile ended, given what it says itself.
func (u *upload) end(own int64) int64 { return cmp.Or(u.until, own, u.from) }

// add compacts a profile. Its identity is its push id or else its content,
// within its scope: hosts that send equal labels for one second all count. A shard adds the rest: see stacks.Fingerprint.
// If it has a push id and nothing says when it was, its end is 0, so that a resend has the same end.
func (g *gathered) add(u upload) error {
	switch {
	case g.uploads+g.passed.profiles == MaxPushedProfiles:
		return tooLarge.errorf("the request has over %d profiles", MaxPushedProfiles)
	case u.other:
		return g.ignore()
	}
	if err := g.takeTurns(); err != nil {
		return err
	}
	data := u.data
	if isGzip(data) {
		var err error
		if data, err = g.decompress(Gzip, data, MaxProfileBytes); err != nil {
			return err
		}
		defer g.free(data)
	}
	switch g.size += len(data); {
	case len(data) > MaxProfileBytes:
		return tooLarge.errorf("a profile is over %d MiB", MaxProfileBytes>>20)
	case g.size > MaxRequestBytes:
		return errTooLarge
	case u.isJFR || topprof.IsJFR(data):
		if isGzip(u.jfrLabels) {
			var err error
			if u.jfrLabels, err = g.decompress(Gzip, u.jfrLabels, MaxProfileBytes); err != nil {
				return err
			}
		}
		u.isJFR, u.compact = true, jfrCompactor(u.jfrLabels)
	}
	u.meta.Spent, g.spent.Stopped = &g.spent, g.turn.abandoned
	meta := u.meta.Without(g.dropKeys)
	meta.TotalsOnly, meta.WantsAsSent = g.slim, func(end int64) bool { return !isFresh(u.end(end)) }
	c, err := u.compact(data, meta)
	switch {
	case err != nil && g.turn.abandoned() != nil:
		return g.turn.abandoned()
	case errors.Is(err, stacks.ErrNotCPU):
		return g.ignore()
	case errors.Is(err, stacks.ErrNoSignOfTime):
		g.passed.unknown, g.passed.why = g.passed.unknown+1, err
		return g.ignore()
	case err != nil:
		return unreadable(err)
	}
	end, whole := u.end(c.End), data
	if len(u.id) > 0 {
		data = u.id
	} else if end == 0 {
		return errNoTime
	}
	p := record.Profile{Service: c.Service, Identity: xxh3.HashSeed(data, u.scopes[0]), End: end, Body: c.Body, Sent: len(whole), VersionLabels: uint8(meta.VersionLabel())}
	for _, scope := range u.scopes[1:] {
		p.Former = append(p.Former, xxh3.HashSeed(data, scope))
	}
	u.data = whole
	g.uploads++
	g.addFormerDigests(p, c, u)
	setFormerRoutes(&p, u)
	parts := []record.Profile{p}
	if u.otlp != nil {
		p.Route = routeOf(u.otlp.Resource)
		parts, err = otlpParts(p, c, u.otlp)
	} else if u.isJFR {
		parts, err = jfrParts(p, c, u, meta)
	}
	if err != nil {
		return cmp.Or(g.turn.abandoned(), unreadable(err))
	}
	for _, p := range parts {
		p.Fingerprint = stacks.Fingerprint(p.Identity, p.End, p.Body)
		g.profiles = append(g.profiles, p)
	}
	return nil
}

// unreadable is the refusal of a profile that its reader has failed on.
func unreadable(err error) error {
	if errors.Is(err, stacks.ErrTooLarge) {
		return tooLarge.errorf("%v", err)
	}
	return malformed.errorf("%v", err)
}

// takeTurns lets other requests go first once this one's turn is over. What it has gathered is charged while it waits.
func (g *gathered) takeTurns() error {
	if !g.turn.isOver() {
		return nil
	}
	held := g.spent.Held()
	for _, p := range g.profiles {
		held += len(p.Body)
	}
	if err := g.charge(held); err != nil {
		return err
	}
	if err := g.turn.giveWay(); err != nil {
		return err
	}
	return g.charge(-held)
}

// ignore passes over a profile of another type. SDKs send those of memory and locks to the
// same place by default, and would log an error for each one refused.
func (g *gathered) ignore() error {
	g.passed.profiles++
	return nil
}

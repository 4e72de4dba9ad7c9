package model

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// A proxy may make a span id and send no span. No key then ties its client to its server, but their trace, names and times do.
// The proxy's spans may also just be late, so the shard only proposes the client, and the center takes it while the parent is missing.
// Two lost spans look the same, so a pair counts only where it recurs. Its anchor has a duration if the shard itself has seen that.

// directPaths says of callers and addresses whether their calls have lately been answered with no proxy between.
type directPaths map[uint64]pathSeen

type pathSeen struct {
	windows uint8 // for which this is still believed
	direct  bool
	pairs   uint8  // how many traces have had a client and a server that a proxy may have parted
	last    uint64 // the last of those
}

const directWindows, maxDirectPaths = 10, 1 << 15

// PairsByChance is the most traces in which lost spans are taken to look like one proxy.
const PairsByChance = 2

func (d directPaths) next() directPaths {
	next := make(directPaths, len(d))
	for path, seen := range d {
		if seen.windows--; seen.windows > 0 {
			next[path] = seen
		}
	}
	return next
}

func (d directPaths) set(path uint64, seen pathSeen) {
	if seen.windows = directWindows; len(d) < maxDirectPaths || d[path].windows > 0 {
		d[path] = seen
	}
}

func (f *Fitter) pathOf(client *span.Skeleton) uint64 {
	return xxh3.HashStringSeed(f.layers.span(client).To, client.Service)
}

// noteDirect learns from the trace at hand.
func (f *Fitter) noteDirect(spans []span.Skeleton) {
	for i, p := range f.linker.Parent {
		if p >= 0 && spans[i].Kind == span.KindServer && !f.layers.gist(&spans[p]).direct && f.layers.span(&spans[p]).MayName(f.layers.span(&spans[i])) {
			f.layers.gist(&spans[p]).direct = true
			f.direct.set(f.pathOf(&spans[p]), pathSeen{direct: true})
		}
	}
}

// usualSkew is how far the clocks of two hosts may differ, in nanoseconds, unless something shows that they differ by more.
const usualSkew = 100e6

// gap returns by how much a server began outside another span's time.
func gap(other, server *span.Skeleton) int64 {
	return max(other.Start-server.Start, server.Start-other.End, 0)
}

// recurs notes that a trace has a pair with some client, and reports whether its path has had more than chance explains, and no direct answer.
func (f *Fitter) recurs(trace uint64, client *span.Skeleton) bool {
	path := f.pathOf(client)
	seen := f.direct[path]
	if !seen.direct && seen.last != trace {
		seen.pairs, seen.last = min(seen.pairs, PairsByChance)+1, trace
		f.direct.set(path, seen)
	}
	return seen.pairs > PairsByChance
}

// openClient is one that nothing in its piece answers, and the top of that piece.
type openClient struct {
	place, top int32
	answer     *span.Skeleton // the top of a fragment that it has been given
}

// openClients returns those of the trace at hand in order of start, by the first label of their peer.
func (f *Fitter) openClients(spans []span.Skeleton) map[string][]openClient {
	open, top := map[string][]openClient{}, int32(0)
	for _, i := range f.linker.Order {
		if f.linker.Parent[i] < 0 {
			top = i
		}
		if s := f.layers.span(&spans[i]); s.Kind == span.KindClient && s.To != "" && !s.Stores() && f.unanswered(spans, i) {
			service := firstLabel(s.To)
			open[service] = append(open[service], openClient{place: i, top: top})
		}
	}
	for _, clients := range open {
		slices.SortStableFunc(clients, func(a, b openClient) int { return cmp.Compare(spans[a.place].Start, spans[b.place].Start) })
	}
	return open
}

func firstLabel(name string) string {
	label, _, _ := strings.Cut(name, ".")
	return label
}

// callerAmong returns the client that most likely called a server, and notes that it has one.
func (f *Fitter) callerAmong(clients []openClient, spans []span.Skeleton, server int32) (int32, bool) {
	s := &spans[server]
	if s.Kind != span.KindServer {
		return 0, false
	}
	const reach = 64 // clients on either side, so that the work is not quadratic
	after := sort.Search(len(clients), func(i int) bool { return spans[clients[i].place].Start > s.Start })
	var best *openClient
	var least [4]int64
	for i := max(after-reach, 0); i < min(after+reach, len(clients)); i++ {
		c, first := &spans[clients[i].place], clients[i].answer
		noRetry := first != nil && (first.Op != s.Op && !failed(first) && !f.layers.endAlike(first, s) || gap(c, s) > 0) // a proxy repeats only the same request, while its client waits
		if clients[i].top == server || noRetry || !f.inTime(c, &spans[clients[i].top], s) || !f.layers.mayReach(c, s) {
			continue
		}
		cost := [...]int64{int64(bit(first != nil)), gap(c, s), int64(bit(failed(c) != failed(s))), max(c.End-s.End, s.End-c.End) + s.Start - c.Start}
		if best == nil || slices.Compare(cost[:], least[:]) <= 0 {
			best, least = &clients[i], cost
		}
	}
	if best == nil {
		return 0, false
	}
	best.answer = s
	return best.place, true
}

// inTime reports whether a server's start lets a client have called it, given the top of the client's piece.
// A client that failed otherwise than the server may never have arrived, so it must have been running then. Any other may have a clock that is off:
// by a little, or by so much that no other span can have made the call either. On a path that has had direct answers, those above the piece count too.
func (f *Fitter) inTime(client, top, server *span.Skeleton) bool {
	status := func(s *span.Skeleton) string { return f.batch.Row(s.Row).Value(span.DimHTTPStatus) }
	switch off := gap(client, server); {
	case off == 0:
		return true
	case off <= usualSkew:
		return !failed(client) || failed(server) || status(client) == cmp.Or(status(server), "none")
	}
	return !failed(client) && gap(top, server) > 0 && (top.Parent == 0 || called(top) && !f.direct[f.pathOf(client)].direct)
}

// mayReach reports whether a client's request may be the one that a server got. A proxy changes no method or procedure. If it rewrites a path,
// the end of that or the spans' durations must still agree. Outside hosts begin with "api" or "auth" too,
// so a name in a domain needs a like request, and one with more than a namespace needs a sign that it is the same.
func (l *layers) mayReach(client, server *span.Skeleton) bool {
	c, s := l.span(client), l.span(server)
	same, other := l.compareRequests(client, server)
	takesMost := 2*server.Duration() > client.Duration()
	if !c.Names(s) {
		return c.MayName(s) && call.Crosses(c, s) && !other && (same || strings.Count(c.To[len(s.Service):], ".") == 1 || takesMost)
	}
	procedures := l.attrOf(client, "rpc.method") != nil && l.attrOf(server, "rpc.method") != nil
	return !other || !l.twoMethods(client, server) && (l.endAlike(client, server) || takesMost && !procedures)
}

// endAlike reports whether two spans state paths with the same last part.
func (l *layers) endAlike(a, b *span.Skeleton) bool {
	p, q := l.path(a), l.path(b)
	return p != "" && q != "" && lastPart(p) == lastPart(q)
}

func failed(s *span.Skeleton) bool { return s.Status == span.StatusError }

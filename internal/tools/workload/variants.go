package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// applyVariant changes the calibrated reference system into the variant.
func (b *builder) applyVariant() {
	switch v := b.cfg.Variant; v {
	case Fat:
		b.writeCorpus()
	case Incident:
		b.plant()
	case Cardinality:
		for _, quirk := range []Variant{Names, Values, Keys, Shapes} {
			b.addOffender(quirk)
		}
	case Names, Values, Keys, Shapes:
		b.addOffender(v)
	case Giant:
		b.addGiant()
	case Hot:
		s := b.addService("token-check", "session", 0)
		b.addFlow(b.op(s, "GET /api/v2/tokens/verify", classHTTP, s.name), 0.9)
	}
}

// addFlow gives an entry point a share of the spans, which it takes from the ordinary traffic.
func (b *builder) addFlow(entry *op, share float64) {
	f := &flow{entries: []*op{entry}}
	size, _ := b.trial(f, 2000)
	f.perTick = share * b.cfg.SpansPerSecond / size / float64(ticksPerSecond)
	b.flows[0].perTick *= 1 - share
	b.flows = append(b.flows, f)
}

// addOffender adds a service that blows up. It calls ordinary services, whose
// paths it therefore multiplies too.
func (b *builder) addOffender(quirk Variant) {
	s := b.addService("runaway-"+string(quirk), "order", 0)
	s.quirk, s.deps = quirk, b.byTier[tiers-1]
	b.offenders = append(b.offenders, s.name)
	entry := b.op(s, "GET /api/v2/orders/{id}", classHTTP, s.name)
	step := func(o *op, chance float64) {
		entry.stages = append(entry.stages, []call{{op: o, chance: chance, repeat: 1}})
	}
	step(b.query(s), 1)
	step(b.op(s, "OrderHandler.Render", classInternal, s.noun), 1)
	if quirk == Shapes {
		for i := range 48 {
			step(b.op(s, fmt.Sprintf("Rule.%s%s", verbs[i%len(verbs)], facets[i/len(verbs)]), classInternal, s.noun), 0.5)
		}
	}
	callee := b.callee(s)
	step(b.op(s, callee.name, classClient, callee.service.name), 0.3)
	entry.stages[len(entry.stages)-1][0].callee = callee
	entry.measure()
	own := entry.size - 0.3*callee.size
	b.addFlow(entry, entry.size/own/29) // at the reference rate, just over a million spans a minute are its own
}

func (b *builder) addGiant() {
	s := b.addService("runaway-giant", "ledger", 0)
	b.offenders = append(b.offenders, s.name)
	entry := b.op(s, "POST /api/v2/ledgers/rebuild", classHTTP, s.name)
	part, row := b.op(s, "LedgerHandler.RebuildPartition", classInternal, s.noun), b.query(s)
	entry.failChance, part.failChance, row.median, row.slowChance = 0, 0, 2e6, 0
	part.stages = [][]call{{{op: row, chance: 1, repeat: 999}}}
	entry.stages = [][]call{{{op: part, chance: 1, repeat: 500, fanOut: true}}}
	b.flows = append(b.flows, &flow{entries: []*op{entry}, everyTicks: 60 * ticksPerSecond})
}

// planted is a Cause as the simulator tests it.
type planted struct {
	Cause
	matches func(*event) bool
}

func (p *planted) hits(g *Generator, e *event) bool {
	return p.matches(e) && (g.cfg.Onset.IsZero() || e.start >= g.cfg.Onset.UnixNano())
}

// plant puts the causes in busy services that have callers, so that each also shows upstream.
func (b *builder) plant() {
	busy := slices.DeleteFunc(slices.Clone(b.services), func(s *service) bool { return s.tier == 0 })
	slices.SortStableFunc(busy, func(x, y *service) int { return cmp.Compare(y.share, x.share) })
	pick := b.Perm(min(len(busy), max(3, len(busy)/100)))
	add := func(s *service, c Cause, matches func(*event) bool) {
		c.Service = s.name
		s.cause, b.causes = &planted{c, matches}, append(b.causes, c)
	}
	s, zone, tenant := busy[pick[0]], b.IntN(zones), uint8(3+b.IntN(5))
	s.canary = true
	add(s, Cause{Key: keyVersion, Value: b.version(s, s.instances), FailRate: 0.35, Slowdown: 1},
		func(e *event) bool { return int(e.instance) == s.instances })
	add(busy[pick[1]], Cause{Key: keyZone, Value: zoneName(zone), Slowdown: 8},
		func(e *event) bool { return int(e.instance)%zones == zone })
	add(busy[pick[2]], Cause{Key: keyTenant, Value: tenantName(int(tenant)), FailRate: 0.25, Slowdown: 5, HotFunction: "kestrelway/quota.RebuildTenantIndex"},
		func(e *event) bool { return e.tenant == tenant })
}

// writeCorpus makes the JSON-like text from which Fat cuts its payloads.
func (b *builder) writeCorpus() {
	var w strings.Builder
	for w.Len() < 1<<20 {
		fmt.Fprintf(&w, `{"%s%s":"%s %s","%s":%d},`, b.word(nouns), b.word(facets), b.word(verbs), b.word(nouns), b.word(roles), b.IntN(1000))
	}
	b.corpus = w.String()
}

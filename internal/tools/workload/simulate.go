package workload

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tracefold/internal/span"
)

const (
	tenants     = 60
	users       = 2_000_000
	maxLoop     = 2000
	maxOwnTime  = 3e9
	callTimeout = int64(2 * time.Second)
)

// request is what every span of a trace inherits from its root.
type request struct {
	trace    span.TraceID
	user     uint32
	weight   float32 // how much work it asks for; 1 is typical
	tenant   uint8
	platform uint8
	flag     uint8
	staging  bool
	sampled  bool
}

// event is one simulated span. It holds no pointers, since millions wait in
// batches. Its attributes are a function of it; see fields.go.
type event struct {
	request
	id, parent uint64
	start, end int64 // by the host's clock, once the trace is finished
	ready      int64 // the true time at which its sender has it
	op         int32
	region     uint8
	instance   uint8
	peer       uint8 // the instance that it called
	attempt    uint8
	refused    uint8 // the place of its 4xx answer in httpCodes, or 0
	linked     bool  // parent is a link to another trace
	failed     bool
	timedOut   bool
	slow       bool // it ran in its operation's second mode
	remote     bool // its parent is in another process
	// These describe its parent, if that is of another service.
	caller       uint16 // the service's index + 1
	callerRegion uint8
	callerLag    int8 // whole seconds from ready to the parent's
}

// place is the process in which a span runs.
type place struct {
	hop      int // index into plan.regions
	instance uint8
}

// simulator runs programs. Every duration follows from own times, network delays and
// the children awaited, and every error from a local failure or a child's.
type simulator struct {
	*Generator
	*rand.Rand
	source  *rand.PCG
	plan    plan
	request request
	crossed bool
	events  []event
	calls   [][2]int // the indices of a client span and its server's
}

func newSimulator(g *Generator) *simulator {
	source := rand.NewPCG(0, 0)
	return &simulator{Generator: g, Rand: rand.New(source), source: source}
}

// run returns the spans of a trace, parents first. They are valid until the next call.
func (m *simulator) run(p plan) []event {
	m.source.Seed(p.seed, 2)
	m.plan, m.crossed = p, false
	m.newRequest()
	// Only some calls can leave a region, so a trace that is to cross tries entry points until it does.
	for try, u := 0, p.entry; try == 0 || p.hops > 0 && !m.crossed && try < 50; try, u = try+1, m.Float64() {
		m.events, m.calls = m.events[:0], m.calls[:0]
		e := p.flow.entry(u)
		m.request.sampled = e.service.sampled
		m.execute(e, m.enter(e.service, 0), 0, p.start)
	}
	m.observe()
	return m.events
}

func (m *simulator) newRequest() {
	r := &m.request
	binary.LittleEndian.PutUint64(r.trace[:], m.Uint64())
	binary.LittleEndian.PutUint64(r.trace[8:], m.Uint64())
	r.tenant, r.user = uint8(zipf(m.Float64(), tenants)), uint32(m.IntN(users))
	// A tenant has a favourite platform and a typical size of request.
	habit := hash(m.cfg.Seed, uint64(r.tenant))
	r.platform = uint8(habit % uint64(len(platforms)))
	if m.Float64() < 0.3 {
		r.platform = uint8(m.IntN(len(platforms)))
	}
	r.flag = uint8(zipf(unit(hash(uint64(r.user))), len(flagVariants)))
	r.weight = float32(math.Exp(0.6*(unit(habit)-0.5) + 0.25*m.NormFloat64()))
	r.staging = m.cfg.Variant == Fleet && m.Float64() < stagingShare
}

// enter picks the instance that serves a request.
func (m *simulator) enter(s *service, hop int) place {
	if m.request.staging {
		return place{hop, uint8(s.stagingInstance())}
	}
	if s.canary && m.Float64() < 0.01 {
		return place{hop, uint8(s.instances)}
	}
	return place{hop, uint8(m.IntN(s.instances))}
}

// open starts a span, and returns its index and the time that it needs for itself.
func (m *simulator) open(o *op, at place, parent uint64, start int64) (int, int64) {
	i := len(m.events)
	m.events = append(m.events, event{request: m.request, id: max(m.Uint64(), 1), parent: parent, start: start, op: o.index,
		region: m.plan.regions[at.hop], instance: at.instance})
	e := &m.events[i]
	own := o.median * math.Exp(o.sigma*m.NormFloat64()) * float64(e.weight) * m.host(o.service, e.region, e.instance).slowness
	if u := m.Float64(); u < o.slowChance {
		e.slow = true
		own *= o.slowFactor
	} else if u > 0.998 { // a pause or a lock: a Pareto tail
		own *= 4 * math.Pow(1-m.Float64(), -1/1.3)
	}
	fail := o.failChance * m.failScale
	if c := o.service.cause; c != nil && c.hits(m.Generator, e) {
		own *= c.Slowdown
		if kindOf[o.class] == span.KindServer {
			fail += c.FailRate
		}
	}
	e.failed = m.Float64() < fail
	return i, int64(min(own, maxOwnTime))
}

// execute runs an operation's program and returns the index of its span.
func (m *simulator) execute(o *op, at place, parent uint64, start int64) int {
	i, own := m.open(o, at, parent, start)
	id, failed, stages := m.events[i].id, m.events[i].failed, o.stages
	if failed && m.Float64() < 0.5 { // refused at once, as opposed to failing at the end
		stages = nil
		own /= 4
	}
	if m.cfg.Variant == Fleet && o.class == classHTTP && !failed {
		if m.events[i].refused = m.refusal(); m.events[i].refused != 0 {
			stages, own = nil, own/4
		}
	}
	now := start
	for k, stage := range stages {
		// Each operation has its own habit of dividing its time among the gaps.
		gap := int64(float64(own) * (0.1 + 0.5*unit(hash(uint64(o.index), uint64(k)))) * (0.7 + 0.6*m.Float64()))
		own -= gap
		now += gap
		launch, fatal := now, false
		for c := range stage {
			end, broke := m.perform(&stage[c], at, id, launch)
			now, fatal, launch = max(now, end), fatal || broke, launch+m.stagger()
		}
		if fatal {
			failed = true
			break
		}
	}
	m.events[i].end, m.events[i].failed = now+own, failed
	return i
}

// stagger is the time that it takes to launch one of several parallel calls.
func (m *simulator) stagger() int64 { return 3000 + m.Int64N(20_000) }

func (m *simulator) repeats(c *call) int {
	if c.repeat > 0 {
		return c.repeat
	}
	return int(min(math.Pow(1-m.Float64(), -1/1.45), maxLoop))
}

// perform makes a call with its repeats, and returns when the caller can go on and whether it must fail.
func (m *simulator) perform(c *call, at place, parent uint64, start int64) (end int64, fatal bool) {
	if c.nextVersion && !c.op.service.runsNextVersion(int(at.instance)) {
		return start, false
	}
	if c.chance < 1 && m.Float64() >= c.chance {
		if c.orElse == nil {
			return start, false
		}
		return m.perform(c.orElse, at, parent, start)
	}
	end = start
	for range m.repeats(c) {
		done, failed := m.once(c, at, parent, start)
		end = max(end, done)
		fatal = fatal || failed
		if !c.fanOut {
			if fatal && c.repeat > 0 {
				break
			}
			start = done
		}
		start += m.stagger()
	}
	return end, fatal
}

// once makes a call, with its retry and what a cache miss leads to.
func (m *simulator) once(c *call, at place, parent uint64, start int64) (end int64, fatal bool) {
	i := m.attempt(c, at, parent, start)
	if m.events[i].failed && c.retry {
		i = m.attempt(c, at, parent, m.events[i].end+5e6+m.Int64N(20e6))
		m.events[i].attempt = 1
	}
	e := &m.events[i]
	if c.onMiss != nil && e.slow {
		return m.perform(c.onMiss, at, parent, e.end+m.stagger())
	}
	return e.end, e.failed && c.fatal
}

// attempt makes the child span of a call, and the remote work behind it.
func (m *simulator) attempt(c *call, at place, parent uint64, start int64) int {
	if c.callee == nil {
		return m.execute(c.op, at, parent, start)
	}
	i, own := m.open(c.op, at, parent, start)
	m.events[i].end = start + own
	if m.events[i].failed { // it never reached the other side
		return i
	}
	hop := at.hop
	if c.global && hop < m.plan.hops {
		hop++
		m.crossed = true
	}
	there := m.enter(c.callee.service, hop)
	arrival := start + own/2 + m.network(at, there)
	if c.op.class == classProducer {
		arrival += m.queueing()
	}
	trace, linked := m.request.trace, c.op.class == classProducer && c.callee.service.linked
	if linked {
		m.request.trace = linkedTrace(trace, m.events[i].id)
	}
	j := m.execute(c.callee, there, m.events[i].id, arrival)
	m.request.trace = trace
	client, server := &m.events[i], &m.events[j]
	client.peer = there.instance
	if server.remote, server.linked = !linked, linked; !linked {
		m.calls = append(m.calls, [2]int{i, j})
	}
	if c.op.class == classClient {
		client.end, client.failed = server.end+m.network(there, at)+own/2, server.failed
		if client.end-start > callTimeout { // the server carries on, and outlives its parent
			client.end, client.failed, client.timedOut = start+callTimeout+own, true, true
		}
	}
	return i
}

// network is a one-way delay.
func (m *simulator) network(from, to place) int64 {
	delay := 1e5
	if a, b := m.plan.regions[from.hop], m.plan.regions[to.hop]; a != b {
		delay = 15e6 + 60e6*unit(hash(uint64(min(a, b)), uint64(max(a, b))))
		return int64(delay * (1 + 0.03*m.ExpFloat64()))
	} else if from.instance%zones != to.instance%zones {
		delay = 4e5
	}
	return int64(delay * (0.7 + 0.3*m.ExpFloat64()))
}

// queueing is how long a message waits for its consumer.
func (m *simulator) queueing() int64 {
	if m.cfg.Variant == Messy && m.Float64() < 0.03 {
		return m.Int64N(int64(3 * time.Minute))
	}
	return int64(min(8e6*math.Exp(1.3*m.NormFloat64()), 2e9))
}

// observe turns true times into what each host reports, and drops the spans that get lost.
func (m *simulator) observe() {
	for i := range m.events {
		e := &m.events[i]
		h := m.host(m.ops[e.op].service, e.region, e.instance)
		e.ready = e.end + h.delay
		e.start += h.skew
		e.end += h.skew
		if h.coarse {
			e.start -= e.start % 1e6
			e.end -= e.end % 1e6
		}
		if m.cfg.Variant == Messy {
			switch u := m.Float64(); {
			case u < 0.005:
				e.id = 0
			case u < 0.0055: // the clock stepped back during the span
				e.start = e.end + m.Int64N(5e6)
			}
		}
	}
	for _, call := range m.calls {
		client, server := &m.events[call[0]], &m.events[call[1]]
		if s := m.ops[client.op].service; s.name != m.ops[server.op].service.name {
			server.caller, server.callerRegion = uint16(s.index+1), client.region
			server.callerLag = int8(min(max((client.ready-server.ready)/1e9, math.MinInt8), LostCaller-1))
			if client.id == 0 {
				server.callerLag = LostCaller
			}
		}
	}
	if m.cfg.Variant == Messy {
		m.events = slices.DeleteFunc(m.events, func(e event) bool { return e.id == 0 })
	}
}

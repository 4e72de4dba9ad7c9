package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

const (
	fillTimeout = time.Minute
	maxRepairs  = 4
	retryAfter  = 2 * time.Second
)

var errAwaited = errors.New("too few of its holders answer")

// mend is one attempt to close or repair a segment. It works on a snapshot,
// outside the Repairer's lock.
type mend struct {
	*env
	fence coord.Cond
	record
	id        ID
	reported  int64                // the most that this Repairer has called its Length
	present   []coord.Member       // holders that answer
	copies    map[string]copyState // theirs
	gone      []string             // holders that will never answer
	others    []coord.Member       // nodes that could take a copy
	strays    []coord.Member       // those of the others that have one
	unheard   bool                 // a stray has not answered
	everyCopy bool                 // see hasEveryCopy
	least     int                  // copies without which it cannot be closed
	// witnesses is how many nodes must answer before a segment that has lost its record is closed. Any node may have been
	// a holder, so the longest copy is sure to have all that was acknowledged only if the others are too few for a quorum.
	witnesses int
}

// tend starts to close or repair t, if that is due.
func (k *Repairer) tend(t *tracked) {
	if t.busy || k.clock < t.retry || k.waits(t) {
		return
	}
	switch {
	case !t.Closed && k.orphaned(t):
		k.start(t, (*mend).close)
	case t.Closed && !t.Ruined && k.repairs < maxRepairs && k.needsRepair(t):
		k.repairs++
		k.start(t, (*mend).repair)
	}
}

// orphaned reports whether t's writer has finished with it, restarted or fallen
// silent. A mistake is safe: a fenced writer moves to another segment.
func (k *Repairer) orphaned(t *tracked) bool {
	writer := k.node(t.Node)
	_, writing := writer.Writing[t.id]
	return t.Fenced || t.Abandoned || k.reachable(writer, t) && !writing ||
		k.silent(writer) && k.clock-t.tended >= silentFor
}

// needsRepair reports whether a closed segment has a bad copy, is beyond help,
// or is short of a copy that some node could take. A draining holder is about to go, so its copy is replaced.
func (k *Repairer) needsRepair(t *tracked) bool {
	good, leaving, awaited, briefly := 0, 0, 0, 0
	for _, id := range t.Holders {
		switch n := k.node(id); {
		case k.reachable(n, t) && (n.Copies[t.id].Intact < t.Length || n.Copies[t.id].Holed && !t.Lost):
			return true
		case k.reachable(n, t) && n.Draining:
			leaving++
		case k.reachable(n, t):
			good++
		case !k.gone(n, t):
			awaited++
			if k.clock-n.heard < k.opts.Patience/4 {
				briefly++
			}
		}
	}
	if good+leaving == 0 {
		return (awaited == 0 || len(k.strays(t)) > 0) && t.Length > 0
	}
	return t.Abandoned || good+briefly < copies && len(k.candidates(t)) > 0
}

// candidates returns the nodes that could take a new copy of t. One that is draining only helps to close it.
func (k *Repairer) candidates(t *tracked) []coord.Member {
	var members []coord.Member
	for id, n := range k.nodes {
		if k.reachable(n, t) && (!n.Draining || !t.Closed) && !slices.Contains(t.Holders, id) {
			members = append(members, n.Member)
		}
	}
	return members
}

// strays returns the nodes that have a copy of t and are not its holders, as after a change of identity.
func (k *Repairer) strays(t *tracked) []coord.Member {
	var members []coord.Member
	for id, n := range k.nodes {
		if k.reachable(n, t) && n.Copies[t.id].Claim > 0 && !slices.Contains(t.Holders, id) {
			members = append(members, n.Member)
		}
	}
	return members
}

func (k *Repairer) start(t *tracked, work func(*mend, context.Context) error) {
	m := &mend{
		env: k.env, fence: k.fence, record: t.record, id: t.id, reported: t.length,
		copies: map[string]copyState{}, others: k.candidates(t), strays: k.strays(t), least: min(t.quorum(), k.cluster.Size()),
	}
	for _, id := range t.Holders {
		switch n := k.node(id); {
		case k.reachable(n, t):
			m.present, m.copies[id] = append(m.present, n.Member), n.Copies[t.id]
		case k.gone(n, t):
			m.gone = append(m.gone, id)
		}
	}
	m.witnesses, m.everyCopy = k.witnesses(t), k.hasEveryCopy(t, m)
	repair := t.Closed
	t.busy = true
	k.spawn(func(ctx context.Context) {
		err := work(m, ctx)
		k.mu.Lock()
		defer k.mu.Unlock()
		if repair {
			k.repairs--
		}
		// Wait for a Poll that has seen the outcome.
		t.busy, t.retry = false, k.clock+1
		if err == nil || errors.Is(err, errChanged) || ctx.Err() != nil {
			return
		}
		if repair || !errors.Is(err, errAwaited) {
			t.retry = k.clock + retryAfter
		}
		if !errors.Is(err, errAwaited) && !t.warned {
			t.warned = true
			slog.Warn("cannot close or repair a segment yet", "segment", t.id, "error", err)
		}
	})
}

// awaited reports whether a holder that did not answer, or could not read its copy, may yet do so.
func (m *mend) awaited() bool {
	unread := slices.ContainsFunc(m.present, func(h coord.Member) bool { return m.copies[h.ID].Unread })
	return len(m.present)+len(m.gone) < len(m.Holders) || (unread || m.unheard) && !m.Abandoned
}

// adopt makes holders of the strays, so that their copies count.
func (m *mend) adopt(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	for _, h := range m.strays {
		if c, err := m.fenceCopy(ctx, h); err == nil {
			m.present, m.Holders, m.copies[h.ID] = append(m.present, h), append(slices.Clone(m.Holders), h.ID), c
		} else {
			m.unheard = true
		}
	}
}

func (m *mend) fenceCopy(ctx context.Context, h coord.Member) (copyState, error) {
	return peer.CallJSON[target, copyState](ctx, m.peers, h.Addr, fencePath, target{m.id, h.ID})
}

// hopeless returns nil if what spread could not find is gone for good.
func (m *mend) hopeless(ctx context.Context, spread error) error {
	if spread != nil || m.awaited() {
		return cmp.Or(spread, errAwaited)
	}
	members, err := m.cluster.Members(ctx) // the Repairer went by a cache
	if !m.Abandoned && slices.ContainsFunc(members, func(h coord.Member) bool { return slices.Contains(m.gone, h.ID) }) {
		return errAwaited
	}
	return err
}

// close ends an open segment at its longest copy, which holds all that was
// acknowledged, or else marks it Lost.
func (m *mend) close(ctx context.Context) error {
	if length, ok := m.agreed(); ok && len(m.present) >= m.witnesses {
		return m.closeAt(ctx, length)
	}
	if err := m.fenceAll(ctx); err != nil {
		return err
	}
	bound := max(m.ackedAtMost(m.copies), m.reported) // the claims cannot grow now
	if bound == unbounded && m.awaited() {
		return errAwaited
	}
	m.adopt(ctx)
	if len(m.present)+len(m.others)-len(m.strays) < m.witnesses { // the strays that answered are present by now
		return errAwaited
	}
	length := m.longest()
	if bound != unbounded {
		length = max(length, bound)
	}
	err := m.spread(ctx, length, m.least) // so that what is there counts, even if the rest is awaited
	if m.longest() < bound {
		if err := m.hopeless(ctx, err); err != nil {
			return err
		}
		if err := m.bridge(ctx, unbounded); err != nil {
			return err
		}
		slog.Error("acknowledged data may be lost", "segment", m.id, "kept", m.longest(), "holders gone", m.gone)
		m.Lost = true
		return m.closeAt(ctx, m.longest())
	}
	if length > 0 && len(m.having(length)) < m.least && !m.Abandoned {
		return cmp.Or(err, errAwaited)
	}
	return m.closeAt(ctx, length)
}

// agreed returns the length of a segment that ended well: every copy is final,
// and they are equal. It needs no fence.
func (m *mend) agreed() (int64, bool) {
	length := m.longest()
	same := count(m.Holders, func(id string) bool {
		return m.copies[id] == copyState{Intact: length, Claim: length, Proven: true, Final: true}
	})
	return length, same == len(m.Holders) && length >= m.reported && len(m.strays) == 0
}

func (m *mend) longest() (length int64) {
	for _, c := range m.copies {
		length = max(length, c.Intact)
	}
	return length
}

func (m *mend) having(length int64) []coord.Member {
	return slices.DeleteFunc(slices.Clone(m.present), func(h coord.Member) bool { return m.copies[h.ID].Intact < length })
}

// counted returns how many copies of that length count as made. That of a draining holder only helps to close the segment.
func (m *mend) counted(length int64) int {
	return count(m.having(length), func(h coord.Member) bool { return !h.Draining || !m.Closed })
}

// fenceAll fences the record and then the holders. Those that fail to answer
// are no longer present.
func (m *mend) fenceAll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	if !m.Fenced {
		m.Fenced = true
		err := m.put(ctx, m.cluster, m.fence)
		if err == nil {
			err = m.reload(ctx)
		}
		if err != nil {
			return err
		}
		fencings.Inc()
	}
	states, errs := make([]copyState, len(m.present)), make([]error, len(m.present))
	var wg sync.WaitGroup
	for i, h := range m.present {
		wg.Go(func() { states[i], errs[i] = m.fenceCopy(ctx, h) })
	}
	wg.Wait()
	asked := m.present
	m.present, m.copies = nil, map[string]copyState{}
	for i, h := range asked {
		if errs[i] == nil {
			m.present, m.copies[h.ID] = append(m.present, h), states[i]
		} else if m.Abandoned {
			m.gone = append(m.gone, h.ID)
		}
	}
	return nil
}

// reload learns the revision of the record just written.
func (m *mend) reload(ctx context.Context) error {
	r, err := getRecord(ctx, m.cluster, m.id)
	if errors.Is(err, errNoRecord) || err == nil && (r.Closed || r.Abandoned != m.Abandoned) {
		return errChanged
	}
	m.rev = r.rev
	return err
}

// spread brings copies to length until there are enough: first the holders',
// longest first, and then new ones. Its error is about those that it could not
// finish trying.
func (m *mend) spread(ctx context.Context, length int64, enough int) error {
	var failures error
	holders := slices.Clone(m.present)
	slices.SortStableFunc(holders, func(a, b coord.Member) int { return cmp.Compare(m.copies[b.ID].Intact, m.copies[a.ID].Intact) })
	for _, h := range holders {
		if m.copies[h.ID].Intact < length && m.counted(length) < enough {
			failures = errors.Join(failures, m.fill(ctx, h, fillRequest{Length: length}))
		}
	}
	if length == 0 || len(m.having(length)) == 0 {
		return failures
	}
	good := m.having(length)
	drainingLast := func(h coord.Member) int {
		if h.Draining {
			return 1
		}
		return 0
	}
	for _, h := range place(good, m.others, len(good)+copies, drainingLast)[len(good):] {
		if m.counted(length) >= enough {
			break
		}
		failures = errors.Join(failures, m.fill(ctx, h, fillRequest{Length: length}))
		if m.copies[h.ID].Intact >= length {
			m.present, m.Holders = append(m.present, h), append(slices.Clone(m.Holders), h.ID)
		}
	}
	return failures
}

func (m *mend) fill(ctx context.Context, h coord.Member, req fillRequest) error {
	ctx, cancel := context.WithTimeout(ctx, fillTimeout)
	defer cancel()
	req.target, req.Closing = target{m.id, h.ID}, !m.Closed
	for _, s := range m.present {
		if !m.Abandoned || !m.copies[s.ID].Unread {
			req.Sources = append(req.Sources, source{s.ID, s.Addr})
		}
	}
	c, err := peer.CallJSON[fillRequest, copyState](ctx, m.peers, h.Addr, fillPath, req)
	if err != nil {
		return fmt.Errorf("fill the copy on %s: %w", h.Name, err)
	}
	if c.Intact >= req.Length || slices.Contains(m.Holders, h.ID) {
		m.copies[h.ID] = c
	}
	return nil
}

// closeAt records the final length, or forgets a segment that holds nothing.
func (m *mend) closeAt(ctx context.Context, length int64) error {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	if key := recordKey(m.id); length == 0 && !m.Lost {
		return commit(ctx, m.cluster, []coord.Cond{m.fence, coord.Unchanged(key, m.rev)}, coord.Delete(key))
	}
	// The operator gave up on the holders that were away then, not on any that leave later.
	m.Closed, m.Length, m.Abandoned, m.Lost = true, length, false, m.Lost || m.holed()
	return m.put(ctx, m.cluster, m.fence)
}

// repair brings a closed segment back to three copies, or marks it Ruined. A
// holder that is away stays listed, since it may return with its copy.
func (m *mend) repair(ctx context.Context) error {
	before := len(m.Holders)
	m.adopt(ctx)
	err := m.spread(ctx, m.Length, copies)
	if len(m.having(m.Length)) == 0 {
		if err := m.hopeless(ctx, err); err != nil {
			return err
		}
		if err := m.bridge(ctx, m.Length); err != nil {
			return err
		}
		slog.Error("acknowledged data is lost", "segment", m.id, "kept", m.longest(), "of", m.Length, "holders gone", m.gone)
		m.Lost, m.Ruined = true, m.longest() < m.Length
	} else if len(m.Holders) == before && !m.Abandoned && (m.Lost || !m.holed()) {
		return err
	}
	return errors.Join(err, m.closeAt(ctx, m.Length))
}

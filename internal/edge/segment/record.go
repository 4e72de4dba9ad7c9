package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"tracefold/internal/node/coord"
)

const (
	keyPrefix = "segments/"
	copies    = 3 // holders of a segment, where there are that many nodes
	quorum    = 2 // synced copies that acknowledge a frame
)

// record is a segment's entry in etcd. The writer creates it, each holder adds itself
// to Started, and otherwise only the Repairer changes it.
type record struct {
	Writer  string   `json:"writer"`
	Seq     uint64   `json:"seq"`
	Node    string   `json:"node"` // the writer's Member.ID
	Holders []string `json:"holders"`
	// Started has the holders that may have confirmed frames. So one whose file is gone cannot pass for one that never had it.
	Started []string `json:"started,omitempty"`

	Fenced    bool  `json:"fenced,omitempty"` // no holder may start a copy for the writer
	Closed    bool  `json:"closed,omitempty"`
	Length    int64 `json:"length,omitempty"`    // once closed
	Abandoned bool  `json:"abandoned,omitempty"` // holders that do not answer count as gone
	Lost      bool  `json:"lost,omitempty"`      // data past Length may have been acknowledged
	Ruined    bool  `json:"ruined,omitempty"`    // no holder has all of Length any more

	GivenUp bool  `json:"given_up,omitempty"` // it was once dropped as Lost; see givenup.go
	Spent   bool  `json:"spent,omitempty"`    // it is dropped, and the record stays only to say that Length was read
	Counted int64 `json:"counted,omitempty"`  // see State.Counted

	Since   int64    `json:"since,omitempty"`   // see State.Since
	Dropped []string `json:"dropped,omitempty"` // see Options.Dropped

	rev int64
}

func (r record) id() ID { return ID(fmt.Sprintf("%s-%d", r.Writer, r.Seq)) }

// quorum is how many holders acknowledge a frame of the segment while it is open.
func (r record) quorum() int { return min(quorum, len(r.Holders)) }

// ackedAtMost bounds what was acknowledged of an open segment, since such a frame is in the claims
// of a quorum. It takes the holders that answered.
func (r record) ackedAtMost(answers map[string]copyState) int64 {
	var claims []int64
	for _, id := range r.Holders {
		c, answered := answers[id]
		if !answered || !c.Proven && slices.Contains(r.Started, id) {
			c.Claim = unbounded
		}
		claims = append(claims, c.Claim)
	}
	return largest(claims, r.quorum())
}

func recordKey(id ID) string { return keyPrefix + string(id) }

func parseRecord(e coord.Entry) (record, error) {
	r := record{rev: e.Rev}
	if err := recordFormat.UnwrapJSON(e.Value, &r); err != nil {
		return r, fmt.Errorf("%s: %w", e.Key, err)
	}
	if len(r.Holders) == 0 || recordKey(r.id()) != e.Key {
		return r, fmt.Errorf("%s: not the record of that segment", e.Key)
	}
	return r, nil
}

var (
	errNoRecord = errors.New("the segment is not registered")
	errChanged  = errors.New("the segment's record has changed, or this node no longer leads")
)

func getRecord(ctx context.Context, kv coord.KV, id ID) (record, error) {
	e, err := kv.Get(ctx, recordKey(id))
	if err != nil {
		return record{}, err
	}
	if e.Rev == 0 {
		return record{}, errNoRecord
	}
	return parseRecord(e)
}

// put stores r if it is unchanged since it was read, or absent if it never was.
func (r record) put(ctx context.Context, kv coord.KV, conds ...coord.Cond) error {
	key := recordKey(r.id())
	return commit(ctx, kv, append(conds, coord.Unchanged(key, r.rev)), coord.Put(key, recordFormat.WrapJSON(r)))
}

func commit(ctx context.Context, kv coord.KV, conds []coord.Cond, ops ...coord.Op) error {
	ok, err := kv.Txn(ctx, conds, ops...)
	if err == nil && !ok {
		return errChanged
	}
	return err
}

// place adds members to chosen until it has n or they run out. It takes those
// of the lowest penalty, then those in a zone not yet used, then those that are not coord.Member.Dedicated, then any at random.
func place(chosen, members []coord.Member, n int, penalty func(coord.Member) int) []coord.Member {
	rest := slices.DeleteFunc(slices.Clone(members), func(m coord.Member) bool {
		return slices.ContainsFunc(chosen, func(c coord.Member) bool { return c.ID == m.ID })
	})
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	inZone := func(m coord.Member) int {
		return count(chosen, func(c coord.Member) bool { return c.Zone == m.Zone })
	}
	for len(chosen) < n && len(rest) > 0 {
		best := slices.MinFunc(rest, func(a, b coord.Member) int {
			return cmp.Or(cmp.Compare(penalty(a), penalty(b)), cmp.Compare(inZone(a), inZone(b)), coord.CompareDedicated(a, b))
		})
		chosen = append(chosen, best)
		rest = slices.DeleteFunc(rest, func(m coord.Member) bool { return m.ID == best.ID })
	}
	return chosen
}

func count[T any](items []T, match func(T) bool) int {
	n := 0
	for _, item := range items {
		if match(item) {
			n++
		}
	}
	return n
}

// largest returns the nth largest of values, which it sorts.
func largest(values []int64, n int) int64 {
	slices.Sort(values)
	return values[len(values)-n]
}

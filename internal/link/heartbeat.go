package link

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/version"
	"tracefold/internal/node/coord"
)

const (
	heartbeatInterval = 2 * time.Second

	// A link that is down returns no error, so a session ends after a time of silence. On a very slow link that would
	// happen again and again. So the time grows while sessions keep ending without a delivery.
	minPatience, maxPatience = 6 * time.Second, 48 * time.Second
)

// elsewhere ends the reply to a heartbeat if the region should use another center node.
const elsewhere = " elsewhere"

// clockAt comes before the center's clock, in Unix nanoseconds, at the very end of a reply.
const clockAt = " at "

// reading is the center's clock at some moment.
type reading struct {
	clock int64
	heard time.Time
}

// CenterClock returns the center's time in Unix nanoseconds, or 0 unless it has just answered this node.
func (s *Shipper) CenterClock() int64 {
	if r := s.reading.Load(); r != nil && time.Since(r.heard) < minPatience {
		return r.clock + int64(time.Since(r.heard))
	}
	return 0
}

var (
	errSilent    = errors.New("the center does not answer")
	errElsewhere = errors.New("another center node should take this region")
)

// chunkLimit is how long one connection may stall while others work.
func (t *term) chunkLimit() time.Duration { return 3 * time.Duration(t.patience.Load()) }

// heartbeat sends the region's status. The center answers, if it is in touch
// with its peers, with the hash of the last entry it has from the region.
func (s *session) heartbeat() (tip string, move bool, err error) {
	body, err := packJSON(s.status())
	if err != nil {
		return "", false, err
	}
	call, err := s.upload(&message{route: routeStatus, body: body}, nil)
	if err != nil {
		return "", false, err
	}
	body, err = call()
	tip, at, _ := strings.Cut(string(body), clockAt)
	if clock, err := strconv.ParseInt(at, 10, 64); err == nil {
		s.reading.Store(&reading{clock, time.Now()})
	}
	tip, move = strings.CutSuffix(tip, elsewhere)
	s.advised.Store(move)
	return tip, move, err
}

func (s *session) heartbeats() error {
	for {
		if !clock.Sleep(s.ctx, heartbeatInterval) {
			return s.ctx.Err()
		}
		_, move, err := s.heartbeat()
		if err != nil {
			return err
		}
		if s.seeksHome() {
			return errNotHome
		}
		if _, waiting := s.spool.Usage(); waiting > 0 {
			s.askIfBusy()
		} else if why := s.betweenWindows(move); why != nil {
			return why
		}
	}
}

func (s *session) watchSilence() error {
	for {
		patience := time.Duration(s.patience.Load())
		left := patience - s.silence()
		if left <= 0 {
			s.patience.Store(int64(min(2*patience, maxPatience)))
			return errSilent
		}
		if !clock.Sleep(s.ctx, min(left, minPatience)) {
			return s.ctx.Err()
		}
	}
}

// learnRestore reads Status.Restored, which is written before any node joins. It fails only if ctx ends.
func (s *Shipper) learnRestore(ctx context.Context) bool {
	for {
		if e, err := s.cluster.Get(ctx, coord.RestoredKey); err == nil {
			at, _ := time.Parse(time.RFC3339Nano, string(e.Value)) // zero if there was none
			s.restored.Store(&at)
			return true
		}
		if !clock.Sleep(ctx, heartbeatInterval/8) {
			return false
		}
	}
}

func (s *Shipper) status() Status {
	st := Status{
		Shipper: s.cluster.Self().Name, Size: s.cluster.Size(), Version: version.Group(),
		BitsPerSecond: s.cfg.BitsPerSecond, UsedBitsPerSecond: s.pacer.bitsPerSecond(), Nodes: Nodes(s.cluster),
	}
	st.DropKeys = RegionDrops(s.cluster, s.cfg.DropKeys)
	st.Confirmed, st.Since = s.spool.EverConfirmed().UTC(), *cmp.Or(s.since.Load(), new(time.Time))
	st.Restored = *cmp.Or(s.restored.Load(), new(time.Time))
	st.Size = max(st.Size, len(st.Nodes))
	st.SpoolBytes, st.SpoolWindows = s.spool.Usage()
	if s.cfg.SpoolLimit != nil {
		st.SpoolLimit = s.cfg.SpoolLimit()
	}
	if s.cfg.Clock != nil {
		st.Clock = s.cfg.Clock()
	}
	if s.cfg.OpenWindow != nil {
		st.OpenWindow = s.cfg.OpenWindow()
	}
	if !st.OpenWindow.IsZero() {
		st.History = strconv.FormatInt(s.cluster.Epoch(), 36)
	}
	if s.cfg.Detail != nil {
		st.Detail = s.cfg.Detail()
	}
	return st
}

// Nodes describes the members of a cluster. A voter that is no member shows as away.
func Nodes(cluster *coord.Cluster) []Node {
	var nodes []Node
	live := cluster.Live()
	for _, m := range cluster.Known() {
		up := slices.ContainsFunc(live, func(l coord.Member) bool { return l.ID == m.ID })
		nodes = append(nodes, Node{Name: m.Name, Zone: m.Zone, Up: up, Voter: m.Voter, Draining: m.Draining, Leaderless: cluster.Leaderless(m.Name)})
	}
	for _, v := range cluster.Voters() {
		if !slices.ContainsFunc(nodes, func(n Node) bool { return n.Name == v.Name }) {
			nodes = append(nodes, Node{Name: v.Name, Voter: true})
		}
	}
	return nodes
}

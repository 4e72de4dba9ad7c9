// Package alerts posts the changes that package analysis detects to Alertmanager, so that each incident pages once.
// docs/reference/alerting.md describes the alerts, and journal/pages-for-changes.md the choices behind them.
//
// The analysis judges afresh at each window, so a change's start, regions and cause can move, and a slight one comes
// and goes. Alertmanager knows an alert only by its labels. So the sender keeps a list of incidents, matches each
// new verdict against it (incident.go), and fixes an incident's labels when it first fires.
//
// The list is in etcd, and is stored under the role's fence before anything is posted. So a node that
// takes over, or starts again, goes on under the same labels.
package alerts

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/notify"
	"tracefold/internal/center/query"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
)

const (
	// tick is the time between looks for a new window.
	tick = 500 * time.Millisecond
	// repeat is the longest time between posts. An Alertmanager that starts again has forgotten its alerts.
	repeat = 30 * time.Second
	// retry is the time after a failure to judge or to post.
	retry = 5 * time.Second
	// postTime is how long an Alertmanager has to answer.
	postTime = 10 * time.Second
)

// IncidentsKey has the alerts that fire, in etcd.
const IncidentsKey = "notify/incidents"

var incidentsFormat = codec.Format{Name: "list of incidents", Magic: "TFAI", Version: 1}

var errDeposed = errors.New("another node has taken over")

// Sources is what a sender reads.
type Sources struct {
	Engine *query.Engine
	// Analysis answers /tracefold/v1/changes and causes. So an alert says what the pages and the API do, and shares their work.
	Analysis http.Handler
	// RealTraces is archive.Archive.Search, with the right to use it.
	RealTraces func(context.Context, archive.Query) (*archive.Results, error)
}

// Sender is one node's sender. Only the one that holds the role posts.
type Sender struct {
	Sources
	cfg     config.Alertmanager
	client  *http.Client
	cluster *coord.Cluster
}

// New returns a sender to the Alertmanagers of cfg, which must have a CenterURL.
func New(cfg config.Alertmanager, from Sources, cluster *coord.Cluster) (*Sender, error) {
	client, err := notify.NewClient(cfg.Receiver, postTime)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", notify.Alertmanager, err)
	}
	return &Sender{from, cfg, client, cluster}, nil
}

// Run posts whenever this node holds the role, until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	s.cluster.Lead(ctx, notify.Alertmanager, func(ctx context.Context, fence coord.Cond) {
		t := s.newTerm(fence)
		defer t.close()
		for !errors.Is(t.round(ctx), errDeposed) && clock.Sleep(ctx, tick) {
			continue
		}
	})
}

// term is one node's time in the role.
type term struct {
	*Sender
	fence  coord.Cond
	health []*notify.Reporter // by URL

	list    *list  // nil until it is read
	stored  []byte // as etcd has it
	judged  progress
	failure error // of the last try to judge

	judgeAfter, postAfter time.Time
}

func (s *Sender) newTerm(fence coord.Cond) *term {
	t := &term{Sender: s, fence: fence}
	for _, url := range s.cfg.URLs {
		t.health = append(t.health, notify.NewReporter(s.cluster, fence, s.Engine.Now, notify.Alertmanager, url))
	}
	return t
}

func (t *term) close() {
	for _, h := range t.health {
		h.Close()
	}
}

// round judges if a window has come, and posts if it has judged or it is time to.
func (t *term) round(ctx context.Context) error {
	regions, err := query.Read(ctx, t.Engine, func(_ context.Context, s *query.Snapshot) ([]*ledger.Region, error) { return s.Regions, nil })
	if err == nil && t.list == nil {
		err = t.load(ctx)
	}
	if err != nil {
		for _, h := range t.health {
			h.Report(ctx, err, nil)
		}
		return err
	}
	began, now := t.Engine.Now(), progressOf(regions)
	if t.list.obey(regions) {
		t.judged, t.postAfter = progress{}, began
	}
	if !began.Before(t.judgeAfter) && !maps.EqualFunc(now.next, t.judged.next, time.Time.Equal) {
		// Each region's delivery could start a new verdict on all services. Those may take a third of the time.
		t.failure = t.judge(ctx, now)
		t.judgeAfter, t.postAfter = t.Engine.Now().Add(2*t.Engine.Now().Sub(began)), began
		if t.failure == nil {
			t.judged = now
		} else {
			t.judgeAfter = t.judgeAfter.Add(retry)
		}
	}
	if t.Engine.Now().Before(t.postAfter) {
		return nil
	}
	if err := t.store(ctx); err != nil {
		return err
	}
	t.postAll(ctx)
	return nil
}

// postAll gives every Alertmanager all the alerts, since those of a cluster do not pass them on.
func (t *term) postAll(ctx context.Context) {
	now := t.Engine.Now()
	alerts, firing := t.render(now)
	failures := make([]error, len(t.cfg.URLs))
	var posting sync.WaitGroup
	for i, url := range t.cfg.URLs {
		posting.Go(func() {
			failure := t.post(ctx, url, alerts)
			if failures[i] = failure; failure == nil && t.failure != nil {
				failure = fmt.Errorf("cannot look for changes: %w", t.failure)
			}
			t.health[i].Report(ctx, failure, func(h *notify.Health) { h.Firing = firing })
		})
	}
	posting.Wait()
	allKnow := errors.Join(failures...) == nil
	t.list.Incidents = slices.DeleteFunc(t.list.Incidents, func(in *incident) bool {
		return in.State == resolved && (allKnow || now.Sub(in.Resolved) > validity)
	})
	if t.postAfter = now.Add(repeat); !allKnow {
		t.postAfter = t.Engine.Now().Add(retry)
	}
}

func (t *term) load(ctx context.Context) error {
	entry, err := t.cluster.Get(ctx, IncidentsKey)
	l := new(list)
	if err == nil && entry.Rev != 0 {
		err = incidentsFormat.UnwrapJSON(entry.Value, l)
	}
	if err == nil {
		t.list, t.stored = l, entry.Value
	}
	return err
}

// store also makes sure of the role, so that a node which was paused does not fire what its successor has resolved.
func (t *term) store(ctx context.Context) error {
	var ops []coord.Op
	value := incidentsFormat.WrapJSON(t.list)
	if !slices.Equal(value, t.stored) {
		ops, t.stored = append(ops, coord.Put(IncidentsKey, value)), nil
	}
	done, err := t.cluster.Txn(ctx, []coord.Cond{t.fence}, ops...)
	if err != nil {
		return err
	} else if !done {
		return errDeposed
	}
	t.stored = value
	return nil
}

package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	pollEvery    = time.Second
	queryTimeout = 20 * time.Second
	routes       = "/tracefold/v1/"
)

// errUnavailable is the only failure that a center is allowed: no answer, or "ask another".
var errUnavailable = errors.New("unavailable")

// watch polls one center. It asks about each window that changed, and then takes chance looks.
func (a *Audit) watch(ctx context.Context, center string) {
	seen := map[cell]string{}
	for sleep(ctx, pollEvery) {
		poll, err := a.list(ctx, center)
		if err != nil {
			continue
		}
		var questions []Question
		for _, w := range slices.Backward(poll.Windows) {
			if state := fmt.Sprint(w); seen[w.cell()] != state && w.State != "pending" {
				seen[w.cell()] = state
				questions = append(questions, about(w.Region, w.Start, w.Start.Add(a.cfg.Window), operationsView, profileView)...)
			}
		}
		for _, q := range append(questions, a.chanceLooks()...) {
			answers, err := a.ask(ctx, center, q)
			if errors.Is(err, errUnavailable) {
				clear(seen)
				break
			}
			poll.Answers = append(poll.Answers, answers...)
		}
		a.update(func(r *Record) { r.Polls = append(r.Polls, poll) })
	}
}

// chanceLooks asks some view about any window, about one near the last delivery, and about the whole run.
// They do not depend on what a center lists, since it may have forgotten windows.
func (a *Audit) chanceLooks() []Question {
	var questions []Question
	region, age := pick(a.regions), now().Sub(a.began)
	for _, back := range []time.Duration{age, min(age, 3*a.cfg.Window+a.cfg.Grace)} {
		start := a.cfg.windowOf(now().Add(-rand.N(back)))
		questions = append(questions, pick(about(region, start, start.Add(a.cfg.Window),
			operationsView, rowsView, profileView, totalsView, edgesView, promView, searchView, exportView)))
	}
	return append(questions, pick(about(region, a.cfg.windowOf(a.began), a.cfg.windowOf(now()).Add(a.cfg.Window),
		operationsView, rowsView, profileView, totalsView, edgesView, promView)))
}

func pick[T any](from []T) T { return from[rand.IntN(len(from))] }

func about(region string, from, to time.Time, views ...string) []Question {
	var questions []Question
	for _, service := range services {
		for _, view := range views {
			questions = append(questions, Question{view, region, service, from, to})
		}
	}
	return questions
}

// decided reports whether a center has applied or lost the window that starts at last, in every region.
func (a *Audit) decided(ctx context.Context, center string, last time.Time) bool {
	poll, _ := a.list(ctx, center)
	done := slices.DeleteFunc(poll.Windows, func(w Window) bool { return !w.Start.Equal(last) || w.State == "pending" })
	return len(done) == len(a.regions)
}

// finalPoll asks for every view of every window of a region, and of all together. It begins with the counts of the newest
// windows. The watch may have stopped before it saw those, and their age would otherwise include all the slower questions.
func (a *Audit) finalPoll(ctx context.Context, center, region string, end time.Time) {
	var counts, questions []Question
	first := a.cfg.windowOf(a.began)
	for start := first; start.Before(end); start = start.Add(a.cfg.Window) {
		counts = append(about(region, start, start.Add(a.cfg.Window), operationsView), counts...)
		questions = append(questions, about(region, start, start.Add(a.cfg.Window), rowsView, profileView, totalsView)...)
		for _, view := range []string{exportView, edgesView, searchView} {
			questions = append(questions, pick(about(region, start, start.Add(a.cfg.Window), view)))
		}
	}
	questions = slices.Concat(counts, questions, about(region, first, end, operationsView, profileView, totalsView, edgesView, promView),
		[]Question{{operationsView, region, skewed, first, end}})
	// Even when the time is up, what the center says is worth a look.
	late := context.WithoutCancel(ctx)
	poll, err := a.list(late, center)
	for errors.Is(err, errUnavailable) && sleep(ctx, time.Second) {
		poll, err = a.list(late, center)
	}
	for i := 0; err == nil && i < len(questions); i++ {
		var answers []Answer
		if answers, err = a.ask(late, center, questions[i]); err == nil {
			poll.Answers = append(poll.Answers, answers...)
		} else if errors.Is(err, errUnavailable) && sleep(ctx, time.Second) {
			i, err = i-1, nil
		}
	}
	if err != nil {
		a.problem("%s did not answer after the faults: %v", center, err)
	}
	poll.Final = true
	a.update(func(r *Record) { r.Polls = append(r.Polls, poll) })
}

// list fetches the windows of the audited regions since the audit began.
func (a *Audit) list(ctx context.Context, center string) (Poll, error) {
	poll := Poll{Center: center, Asked: now()}
	query := url.Values{"region": a.regions, "from": {a.cfg.windowOf(a.began).Format(time.RFC3339)}}
	err := a.get(ctx, center, routes+"windows", query, func(_ reply, body []byte) error { return json.Unmarshal(body, &poll) })
	poll.Answered = now()
	return poll, err
}

// ask returns one answer, but for PromQL one for each step, and for an export two.
func (a *Audit) ask(ctx context.Context, center string, q Question) (answers []Answer, err error) {
	asked := now()
	route, query := q.request(a.cfg.Window)
	err = a.get(ctx, center, route, query, func(r reply, body []byte) (err error) {
		answers, err = q.read(a.cfg.Window, r.Header, body)
		return err
	})
	if err != nil {
		return nil, err
	}
	for i := range answers {
		answers[i].Asked, answers[i].Answered = asked, now()
	}
	if q.View == promView && q.To.Sub(q.From) > a.cfg.Window {
		return a.finishGraph(ctx, center, q, asked, answers)
	}
	return answers, nil
}

func (a *Audit) get(ctx context.Context, center, route string, query url.Values, read func(reply, []byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	address := a.web.scheme + center + route + "?" + query.Encode()
	r, body, err := a.web.fetch(ctx, http.MethodGet, address, a.cfg.QueryToken, "", nil)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", errUnavailable, err)
	case r.StatusCode == http.StatusServiceUnavailable:
		return fmt.Errorf("%w: %s", errUnavailable, body)
	case r.StatusCode == http.StatusNotFound && route == searchRoute && namesGap(r.Header): // it is judged as an empty answer
		err = read(r, body)
	case r.StatusCode != http.StatusOK && (r.StatusCode != http.StatusNotFound || !strings.HasPrefix(route, realTraces)):
		err = fmt.Errorf("%s: %s", r.Status, body)
	default:
		err = read(r, body)
	}
	if err != nil {
		a.problem("%s: %v", address, err)
	}
	return err
}

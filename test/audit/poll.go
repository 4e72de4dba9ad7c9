package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/google/pprof/profile"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

const (
	pollEvery    = time.Second
	queryTimeout = 20 * time.Second
)

// errUnavailable is the only failure that a center is allowed: no answer, or "ask another".
var errUnavailable = errors.New("unavailable")

// watch polls one center. It asks about each window that changed, one other, and the whole run.
func (a *Audit) watch(ctx context.Context, center string) {
	type place struct {
		region string
		start  int64
	}
	seen := map[place]string{}
	for sleep(ctx, pollEvery) {
		poll, err := a.list(ctx, center)
		if err != nil || len(poll.Windows) == 0 {
			continue
		}
		var questions []Question
		for _, w := range poll.Windows {
			if at, state := (place{w.Region, w.Start.UnixNano()}), fmt.Sprint(w); seen[at] != state && w.State != "pending" {
				seen[at] = state
				questions = append(questions, about(w.Region, w.Start, w.Start.Add(a.cfg.Window))...)
			}
		}
		w := poll.Windows[rand.IntN(len(poll.Windows))]
		one := about(w.Region, w.Start, w.Start.Add(a.cfg.Window))
		all := about(w.Region, a.cfg.windowOf(a.began), a.cfg.windowOf(now()))
		for _, q := range append(questions, one[rand.IntN(len(one))], all[rand.IntN(len(all))]) {
			if !q.From.Before(q.To) {
				continue
			}
			answer, err := a.ask(ctx, center, q)
			if errors.Is(err, errUnavailable) {
				clear(seen)
				break
			}
			if err == nil {
				poll.Answers = append(poll.Answers, answer)
			}
		}
		a.update(func(r *Record) { r.Polls = append(r.Polls, poll) })
	}
}

func about(region string, from, to time.Time) []Question {
	var questions []Question
	for _, service := range services {
		questions = append(questions, Question{operationsView, region, service, from, to}, Question{profileView, region, service, from, to})
	}
	return questions
}

// decided reports whether a center has applied or lost the window that starts at last, in every region.
func (a *Audit) decided(ctx context.Context, center string, last time.Time) bool {
	poll, _ := a.list(ctx, center)
	done := slices.DeleteFunc(poll.Windows, func(w Window) bool { return !w.Start.Equal(last) || w.State == "pending" })
	return len(done) == len(a.regions)
}

// finalPoll asks for every view of every window, and of all together.
func (a *Audit) finalPoll(ctx context.Context, center string, end time.Time) {
	var questions []Question
	for _, region := range a.regions {
		for start := a.cfg.windowOf(a.began); start.Before(end); start = start.Add(a.cfg.Window) {
			questions = append(questions, about(region, start, start.Add(a.cfg.Window))...)
			questions = append(questions, Question{exportView, region, services[rand.IntN(len(services))], start, start.Add(a.cfg.Window)})
		}
		questions = append(questions, about(region, a.cfg.windowOf(a.began), end)...)
	}
	// Even when the time is up, what the center says is worth a look.
	late := context.WithoutCancel(ctx)
	poll, err := a.list(late, center)
	for errors.Is(err, errUnavailable) && sleep(ctx, time.Second) {
		poll, err = a.list(late, center)
	}
	for i := 0; err == nil && i < len(questions); i++ {
		var answer Answer
		if answer, err = a.ask(late, center, questions[i]); err == nil {
			poll.Answers = append(poll.Answers, answer)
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
	err := a.get(ctx, center, "windows", query, func(_ reply, body []byte) error { return json.Unmarshal(body, &poll) })
	poll.Answered = now()
	return poll, err
}

func (a *Audit) ask(ctx context.Context, center string, q Question) (Answer, error) {
	answer := Answer{Question: q, Asked: now()}
	query := url.Values{"region": {q.Region}, "service": {q.Service},
		"from": {q.From.Format(time.RFC3339)}, "to": {q.To.Format(time.RFC3339)}}
	err := a.get(ctx, center, q.View, query, func(r reply, body []byte) error {
		if q.View == operationsView {
			return json.Unmarshal(body, &answer)
		}
		if warnings := r.Header.Values("Tracefold-Warning"); warnings != nil {
			answer.Incomplete = []Run{{Start: q.From, End: q.To, Reason: fmt.Sprint(warnings)}}
		}
		if q.View == profileView {
			return answer.readProfile(body)
		}
		return answer.readExport(body)
	})
	answer.Answered = now()
	return answer, err
}

func (a *Audit) get(ctx context.Context, center, route string, query url.Values, read func(reply, []byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	address := "http://" + center + "/tracefold/v1/" + route + "?" + query.Encode()
	r, body, err := fetch(ctx, http.MethodGet, address, a.cfg.QueryToken, "", nil)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", errUnavailable, err)
	case r.StatusCode == http.StatusServiceUnavailable:
		return fmt.Errorf("%w: %s", errUnavailable, body)
	case r.StatusCode != http.StatusOK:
		err = fmt.Errorf("%s: %s", r.Status, body)
	default:
		err = read(r, body)
	}
	if err != nil {
		a.problem("%s: %v", address, err)
	}
	return err
}

func (a *Answer) readProfile(body []byte) error {
	p, err := profile.ParseData(body)
	if err != nil || len(p.Sample) == 0 {
		return err
	}
	column := slices.IndexFunc(p.SampleType, func(t *profile.ValueType) bool { return t.Unit == "count" })
	if column < 0 {
		return errors.New("the profile has no count of samples")
	}
	row := Row{Operation: samples}
	for _, s := range p.Sample {
		row.Count += s.Value[column]
	}
	a.Rows = []Row{row}
	return nil
}

// readExport measures the regenerated spans of the service that was asked for.
func (a *Answer) readExport(body []byte) error {
	byName := map[string][]*Item{}
	for line := range bytes.Lines(body) {
		traces, err := (&ptrace.JSONUnmarshaler{}).UnmarshalTraces(line)
		if err != nil {
			return err
		}
		for _, resource := range traces.ResourceSpans().All() {
			attrs := resource.Resource().Attributes().AsRaw()
			if attrs["tracefold.synthetic"] != true || attrs["cloud.region"] != a.Region {
				return fmt.Errorf("a regenerated resource is marked %v", attrs)
			}
			for _, scope := range resource.ScopeSpans().All() {
				for _, sp := range scope.Spans().All() {
					start, end := sp.StartTimestamp().AsTime(), sp.EndTimestamp().AsTime()
					if end.Before(a.From) || !end.Before(a.To) {
						return fmt.Errorf("a regenerated span ends outside the range, at %v", end)
					}
					if attrs["service.name"] == a.Service {
						item := &Item{Count: 1, Duration: end.Sub(start), Failed: sp.Status().Code() == ptrace.StatusCodeError}
						byName[sp.Name()] = append(byName[sp.Name()], item)
					}
				}
			}
		}
	}
	for name, items := range byName {
		a.Rows = append(a.Rows, measure(name, items))
	}
	return nil
}

// measure is the naive oracle: exact counts, and nearest-rank percentiles.
func measure(operation string, items []*Item) Row {
	row := Row{Operation: operation}
	var durations []time.Duration
	for _, item := range items {
		durations = append(durations, item.Duration)
		if row.Count += item.Count; item.Failed {
			row.Errors++
		}
	}
	slices.Sort(durations)
	row.P50, row.P99 = rank(durations, 50), rank(durations, 99)
	return row
}

func rank(sorted []time.Duration, percent int) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[(len(sorted)*percent+99)/100-1]
}

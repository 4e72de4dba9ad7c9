package prom

import (
	"slices"
	"strings"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// When a Collector writes span metrics to Prometheus, their label job is NAMESPACE/SERVICE, or the service alone if it has no
// namespace. Shared dashboards and alerts select by it. Here a series has that label only if the query names it, so that a query
// which drops the service with "without" still adds services up.
const labelJob = "job"

func jobOf(namespace, service string) string {
	if namespace == "" {
		return service
	}
	return namespace + "/" + service
}

// hasJob reports whether a metric's series have a job. An edge of the service graph belongs to two.
func (m *metric) hasJob() bool { return m.dialect != nil && !m.edges }

// byJob is how a selector that filters or groups by job reads the sums. They do not have that label, so
// the rows are kept apart by service and namespace, and are filtered and added up afterwards.
type byJob struct {
	takes func(job string) bool // nil takes any
	// Which of the three labels the series keep.
	job, service, namespace bool
}

// readJobs has r read what a selector needs for the label job.
func (r *rows) readJobs(s *selector) {
	j := &byJob{s.matchers.test(labelJob), s.keeps(labelJob), r.By&query.ByService != 0, slices.Contains(r.ByDimensions, span.DimNamespace)}
	if j.takes == nil && !j.job {
		return
	}
	if r.job, r.By = j, r.By|query.ByService; !j.namespace {
		r.ByDimensions = append(r.ByDimensions, span.DimNamespace)
	}
	if j.takes != nil && r.MatchDimensions[span.DimNamespace] == nil { // so that rows whose namespace is not known are set aside, with a warning
		r.MatchDimensions[span.DimNamespace] = func(string) bool { return true }
	}
}

// mayRunJob narrows a test of services by the job that a selector names. It returns the test as it is if that names none.
func (s *selector) mayRunJob(takes func(service string) bool) func(string) bool {
	job := s.matchers.only(labelJob)
	if job == "" {
		return takes
	}
	return func(service string) bool {
		return (job == service || strings.HasSuffix(job, "/"+service)) && (takes == nil || takes(service))
	}
}

// refuses reports whether a row is of another job than the selector's.
func (j *byJob) refuses(l query.Labels) bool {
	return j != nil && j.takes != nil && !l.Unjudged && !j.takes(jobOf(l.Dimensions.Value(span.DimNamespace), l.Service))
}

// series returns a row's labels with only what the selector keeps. The job is among the dimensions, under jobKey.
func (j *byJob) series(l query.Labels) query.Labels {
	if j == nil || l.Unjudged {
		return l
	}
	var kept sums.Dimensions
	for key, value := range l.Dimensions.All() {
		if key != span.DimNamespace || j.namespace {
			kept = kept.With(key, value)
		}
	}
	if j.job {
		kept = kept.With(jobKey, jobOf(l.Dimensions.Value(span.DimNamespace), l.Service))
	}
	if l.Dimensions = kept; !j.service {
		l.Service = ""
	}
	return l
}

// jobKey is no dimension's key, since it is not UTF-8.
const jobKey = "\xffjob"

package model

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// A database client under another is mostly a driver's span for a mapper's call, so the center counts the two as one.
// But a callback of the outer query may have made a query of its own. Only a shard has the times, libraries and
// statements that tell which it is. See journal/bugs/P17-callback-query-not-counted.md.

// nestedQuery is the places of a database client and of the nearest one above it in its service.
type nestedQuery struct{ inner, outer int32 }

// queryReach is how many spans may lie between those. Parents may form a cycle.
const queryReach = 64

// markQueries gives span.OwnQueryPair or span.UnsureQueryPair to those of a trace's spans that need one.
func markQueries(b *span.Batch, spans []span.Skeleton, parents []int32) {
	var nested []nestedQuery
	for i := range spans {
		if !isQuery(&spans[i]) {
			continue
		}
		for p, n := parents[i], 0; p >= 0 && n < queryReach && spans[p].Service == spans[i].Service && !spans[p].Kind.Serves(); p, n = parents[p], n+1 {
			if isQuery(&spans[p]) {
				nested = append(nested, nestedQuery{int32(i), p})
				break
			}
		}
	}
	if nested == nil {
		return
	}
	slices.SortFunc(nested, func(x, y nestedQuery) int {
		return cmp.Or(cmp.Compare(x.outer, y.outer), cmp.Compare(spans[x.inner].Start, spans[y.inner].Start), cmp.Compare(spans[x.inner].ID, spans[y.inner].ID))
	})
	j := queryJudge{b, spans, parents, -1}
	for _, q := range nested {
		if verdict := j.judge(q); verdict != nil {
			b.AddDimension(&spans[q.inner], verdict)
		}
	}
}

func isQuery(s *span.Skeleton) bool { return s.Database && s.Kind == span.KindClient }

// queryJudge takes one trace's nested queries, in order of their outer spans and then of time.
type queryJudge struct {
	batch   *span.Batch
	spans   []span.Skeleton
	parents []int32
	driven  int32 // the last outer span whose driver's span has been found
}

// judge returns the dimension that an inner span needs, or nil if the center's rule is right without one.
func (j *queryJudge) judge(q nestedQuery) *span.Pair {
	in, out := j.batch.Expand(&j.spans[q.inner]), j.batch.Expand(&j.spans[q.outer])
	inner, outer := call.Of(in.Row), call.Of(out.Row)
	above := call.Making[int32]{Span: &outer, Between: j.parents[q.inner] != q.outer}
	switch {
	case inner.Target != call.Database || !above.Has(&inner) && !above.AnsweredBy(&inner):
		return nil
	case outlasts(&in, &out):
		return span.OwnQueryPair
	case !above.Has(&inner):
		return nil
	}
	library, outerLibrary := scopeOf(in), scopeOf(out)
	oneLibrary, twoLibraries := library != "" && library == outerLibrary, differ(library, outerLibrary)
	leftLibraries := false // a span between them is from other code, such as the application's
	for p := j.parents[q.inner]; p != q.outer; p = j.parents[p] {
		between := scopeOf(j.batch.Expand(&j.spans[p]))
		leftLibraries = leftLibraries || differ(between, library) && differ(between, outerLibrary)
	}
	statement, outerStatement := statementOf(in), statementOf(out)
	switch {
	case oneLibrary && (leftLibraries || statement != outerStatement && isSQL(statement) && isSQL(outerStatement)):
		return span.OwnQueryPair
	case !above.Between && !twoLibraries: // a step of the outer call, such as preparing its statement
		return nil
	case j.driven == q.outer: // the outer span stands for only one of its driver's calls
		return span.OwnQueryPair
	}
	j.driven = q.outer
	if twoLibraries && !leftLibraries || statement != "" && statement == outerStatement {
		return nil
	}
	return span.UnsureQueryPair
}

// outlasts reports whether a span began and ended after another. Some SDKs, such as
// JavaScript's, round a start down to a millisecond, and add an exact duration to that.
func outlasts(in, out *span.Span) bool {
	var slack int64
	if ms := int64(time.Millisecond); in.Start%ms == 0 && out.Start%ms == 0 {
		slack = ms - 1
	}
	return in.Start > out.Start && in.End > out.End+slack && (in.Flags|out.Flags)&span.BadClock == 0
}

// statementOf returns the text of a span's query, if that is known.
func statementOf(s span.Span) string {
	return cmp.Or(valueOf(s, "db.query.text"), valueOf(s, "db.statement"))
}

func isSQL(statement string) bool {
	for word := range strings.FieldsSeq(statement) {
		return call.Verb(strings.ToUpper(word)) != 0
	}
	return false
}

package regen

import (
	"testing"

	"tracefold/internal/span"
)

func TestAResourceShowsADimensionWhoseValueWasNotKept(t *testing.T) {
	for _, key := range []string{span.DimEnvironment, "deployment.environment"} {
		s := span.Span{Op: span.NewOp("shop", "pay", span.KindServer), Resource: span.NewResource([]*span.Pair{span.NewPair(key, span.TypeString, "staging")})}
		s.Derive()
		assigned := span.NewResource([]*span.Pair{span.NewOpaquePair(key, span.TypeString), span.NewOpaquePair("pod", span.TypeString)})
		s.Resource = assigned
		new(opView).showRow(&s)
		if got := s.Resource.Attrs; got[0].Opaque || got[0].Value != "staging" || !got[1].Opaque || len(s.Attrs) > 0 {
			t.Errorf("%s: the resource has %+v and %+v, and the span %v", key, got[0], got[1], s.Attrs)
		}
		if !assigned.Attrs[0].Opaque {
			t.Error("the resource that other spans share was changed")
		}
	}
}

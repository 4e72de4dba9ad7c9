package model_test

import (
	"testing"

	"tracefold/internal/model"
	calls "tracefold/internal/model/call"
	"tracefold/internal/span"
)

func TestALateClientOfAnOldModelIsAnOpenCall(t *testing.T) {
	cfg := model.Config{CrossRegion: true}
	f := model.NewFitter(cfg)
	client := span.Span{ID: 2, Parent: 1, Start: 1e9, End: 2e9, Op: span.NewOp("shop", "pay", span.KindClient), Resource: span.NewResource(nil)}
	client.Derive()
	f.AddTrace(span.TraceID{1}, []span.Span{client})
	today, _ := finish(t, cfg, model.Budget{}, f.Seal())
	g, err := today.Group(0)
	if err != nil {
		t.Fatal(err)
	}
	verdicts := model.Judge(g.Group, func(int32) *calls.Span { return new(calls.Of(client.Row)) })
	for m, want := range map[*model.Model]bool{today: false, new(model.Model): true} { // the zero Model is of no later version
		if anchor := verdicts.Anchor(m, g.Blocks[0].Roots[0].Shape, 0, func(int32) model.Boundary { return model.Boundary{} }); anchor.Open != want {
			t.Errorf("the anchor is %+v; it should be open: %v", anchor.Facts, want)
		}
	}
}

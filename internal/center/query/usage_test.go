package query

import "testing"

func TestSmallWorkIsHeldBesideLargeQueriesButNotWithoutEnd(t *testing.T) {
	const limit = 6400
	e := New(nil, nil, Limits{MemoryBytes: limit})
	ctx, done := e.Answering(t.Context())
	defer done()
	for range 2 {
		if err := Hold(ctx).Add(10 * limit); err != nil {
			t.Fatal(err)
		}
	}
	small := 0
	for small < 1000 && Hold(ctx).Add(limit/64) == nil {
		small++
	}
	if small != 32 || e.taken.Load() != limit*5/2 {
		t.Errorf("%d small ones are held, and %d bytes in all", small, e.taken.Load())
	}
}

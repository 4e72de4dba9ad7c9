package model

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/scratch"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

func randomAnchors(n int) []stitch.End {
	random, anchors := rand.New(rand.NewPCG(1, 2)), make([]stitch.End, n)
	for i := range anchors {
		anchors[i] = stitch.End{Key: stitch.Key(random.Uint64N(1 << stitch.KeyBits)), Check: stitch.Check(random.Uint32N(1 << stitch.CheckBits)), Piece: uint32(i / 4), Node: uint32(i % 40), Stamp: stitch.Stamp(i % (1 << stitch.DialBits))}
		if i%4 > 0 {
			anchors[i].Key = anchors[i].Key&^0xffff | anchors[i-1].Key&0xffff
		}
		if i%7 == 0 {
			anchors[i].Stamp = stitch.AnchorStamp(span.KindProducer, random.Int64())
		}
	}
	return anchors
}

// encodeReserve returns the file of anchors in order of piece, as two slots would make it.
func encodeReserve(anchors []stitch.End) []byte {
	var file spanIndexWriter
	for part := range slices.Chunk(anchors, len(anchors)*2/3) {
		var w withheld
		first := part[0].Piece
		for _, a := range part {
			a.Piece -= first
			w.add(a, stitch.Thinning(a.Node%3))
		}
		encoded := slices.Concat(w.parts()...)
		file.add(codec.NewReader(encoded), scratch.Of(encoded), first)
	}
	joined, _ := file.file().join() // which is in memory
	return joined
}

// askFor returns an ask with every nth key of some anchors, and those anchors in order of key.
func askFor(anchors []stitch.End, nth int) (ask []byte, wanted []stitch.End) {
	for i := 0; i < len(anchors); i += nth {
		wanted = append(wanted, anchors[i])
	}
	stitch.SortByKey(wanted)
	var keys []stitch.Key
	for _, a := range wanted {
		keys = append(keys, a.Key)
	}
	return stitch.Ask(keys), wanted
}

func TestAReserveAnswersWhatIsAsked(t *testing.T) {
	all := randomAnchors(8*reservePage + 5)
	all[0].Key, all[1].Key = 0, 1<<stitch.KeyBits-1
	file := encodeReserve(all)
	strangers := stitch.Ask([]stitch.Key{5 << 40, 7 << 50})
	for _, nth := range []int{1, 2, 33, 5000} {
		ask, wanted := askFor(all, nth)
		answered, _, err := Exchange(file, ask, strangers, ask)
		if err != nil {
			t.Fatal(err)
		}
		if got, _, err := answered.Numbered(); err != nil || !slices.Equal(got, wanted) {
			t.Errorf("asked for %d anchors, got %d: %v", len(wanted), len(got), err)
		}
		got, err := answered.OfPieces(100, 2000)
		stitch.SortByKey(got)
		if wanted = slices.DeleteFunc(wanted, func(a stitch.End) bool { return a.Piece < 100 || a.Piece > 2000 }); err != nil || !slices.Equal(got, wanted) {
			t.Errorf("some pieces have %d anchors, not %d: %v", len(got), len(wanted), err)
		}
	}
	ask, _ := askFor(all, 1)
	for at := 0; at < len(file); at += len(file) / 20 {
		damaged := slices.Clone(file)
		damaged[at] ^= 1
		if _, _, err := Exchange(damaged, ask); err == nil {
			t.Errorf("a change to byte %d went unnoticed", at)
		}
	}
}

func TestAThinnedReserveAnswersWithWhatStays(t *testing.T) {
	all := randomAnchors(3*reservePage + 5)
	file := encodeReserve(all)
	foretold := ReserveFile{Head: file}.ThinnestBytes()
	ask, wanted := askFor(all, 1)
	for step := stitch.NoSpares; step <= stitch.Thinnest; step++ {
		r, err := OpenSpanIndex(int64(len(file)), inMemory(file).read)
		if err != nil || r.Lacking() != (step > stitch.NoSpares) {
			t.Fatalf("before step %d it says that it lacks keys: %v, %v", step, r.Lacking(), err)
		}
		if file, err = r.Thin(step); err != nil {
			t.Fatal(err)
		}
		answered, _, err := Exchange(file, ask)
		if err != nil {
			t.Fatal(err)
		}
		wanted = slices.DeleteFunc(wanted, func(a stitch.End) bool { return stitch.Thinning(a.Node%3) == step })
		if got, _, err := answered.Numbered(); err != nil || !slices.Equal(got, wanted) {
			t.Errorf("step %d leaves %d anchors, not %d: %v", step, len(got), len(wanted), err)
		}
	}
	if size := int64(len(file)); foretold < size*3/4 || foretold > size {
		t.Errorf("%d bytes are left, and %d were foretold", size, foretold)
	}
}

func TestCallsThatNeverCrossTakeNoKeysInAModel(t *testing.T) {
	cfg := Config{CrossRegion: true, Withhold: true}
	server, client := span.NewOp("front", "GET /", span.KindServer), span.NewOp("front", "GET", span.KindClient)
	var links []int
	for _, traces := range []int{10, 5000} {
		f := NewFitter(cfg)
		for i := range traces {
			spans := []span.Span{{ID: 1, Op: server, Start: 1, End: int64(time.Second)}, {ID: 2, Parent: 1, Op: client, Start: 2, End: 1e6}}
			spans[0].Derive()
			spans[1].Derive()
			f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, spans)
		}
		file, reserve, err := new(Link).Finish(cfg, Budget{}, f.Seal())
		if err != nil || len(reserve) < 8*traces {
			t.Fatalf("a reserve of %d bytes for %d calls: %v", len(reserve), traces, err)
		}
		m, err := Open(file)
		if err != nil {
			t.Fatal(err)
		}
		links = append(links, m.Summary().Bytes["links"])
	}
	if links[0] != links[1] {
		t.Errorf("links grow from %d to %d bytes", links[0], links[1])
	}
}

// BenchmarkReserve has the keys of a full-rate minute of the fleet workload, and the ask of one such model.
func BenchmarkReserve(b *testing.B) {
	all := randomAnchors(6_000_000)
	ask, wanted := askFor(all, 32)
	for i := range wanted {
		wanted[i].Key = stitch.Key(stitch.Mix(uint64(i)) >> (64 - stitch.KeyBits))
	}
	strangers, _ := askFor(wanted, 1)
	file := encodeReserve(all)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			encodeReserve(all)
		}
		b.ReportMetric(float64(len(file))/1e6, "MB")
	})
	for name, asks := range map[string][][]byte{"hits": {ask}, "misses": {strangers}, "misses-of-12": slices.Repeat([][]byte{strangers}, 12)} {
		b.Run(name, func(b *testing.B) {
			r, err := OpenSpanIndex(int64(len(file)), inMemory(file).read)
			for b.Loop() && err == nil {
				_, err = r.Answer(asks...)
			}
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(len(ask))/1e6, "MB-of-ask")
		})
	}
}

func TestAReserveKeepsItsStampsDetailsUntilItIsThinned(t *testing.T) {
	all := randomAnchors(300)
	for i := range all {
		all[i].Stamp = all[i].Stamp.Lasting(uint16(13*i)).Detailed(int64(i)<<18, uint64(i/2))
	}
	file := encodeReserve(all)
	ask, wanted := askFor(all, 1)
	answer := func(file []byte) []stitch.End {
		answered, _, err := Exchange(file, ask)
		if err != nil {
			t.Fatal(err)
		}
		got, _, err := answered.Numbered()
		if err != nil || len(got) == 0 {
			t.Fatalf("%d anchors: %v", len(got), err)
		}
		return got
	}
	if !slices.Equal(answer(file), wanted) {
		t.Error("the answer has other stamps")
	}
	r, err := OpenSpanIndex(int64(len(file)), inMemory(file).read)
	if err == nil {
		file, err = r.Thin(stitch.NoSpares)
	}
	if err != nil || slices.ContainsFunc(answer(file), func(a stitch.End) bool { return a.Stamp != a.Stamp.Plain() }) {
		t.Errorf("a thinned reserve has details: %v", err)
	}
}

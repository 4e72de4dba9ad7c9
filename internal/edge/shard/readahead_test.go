package shard

import (
	"fmt"
	"testing"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/span/record"
)

func TestAHolderPreparesWhatASmallReplayAsksNext(t *testing.T) {
	snap := new(position.Snapshot)
	for seq := range int64(12) { // the writer w moves to another segment at 4, and at 8 to one that another holder has first
		id, holders := segment.ID(fmt.Sprint("w-", seq/4)), [][]string{{"h", "x"}, {"h", "x"}, {"x", "h"}}[seq/4]
		snap.Positions = append(snap.Positions, &position.Position{Seq: uint64(seq), Ranges: []position.Range{
			{Segment: id, Writer: "w", Holders: holders, From: seq, To: seq + 1}, {Segment: "v-0", Writer: "v", Holders: []string{"h"}, From: seq, To: seq + 1}}})
	}
	ask := func(seq uint64, partitions int) sliceRequest {
		r := snap.Position(seq).Ranges[0]
		req := sliceRequest{Range: rangeKey{r.Segment, r.From, r.To}, Position: seq, Behind: true, Ahead: record.AllPartitions()}
		for p := range partitions {
			req.Partitions.Add(p)
		}
		return req
	}
	caughtUp := ask(1, 4)
	caughtUp.Ahead = record.PartitionSet{}
	for want, req := range map[string]sliceRequest{"[2 3 4 5]": ask(1, 4), "[6 7]": ask(5, 4), "[] in memory": ask(8, 4), "[] large": ask(1, 64), "[] no replay": caughtUp} {
		var got []uint64
		s := splits{kept: map[rangeKey]*split{}, most: 1 << 20}
		for _, next := range following(req, snap, "h") {
			got = append(got, next.Position)
			prepared := s.take(next, nil)
			if asked := s.take(ask(next.Position, 4), nil); asked == nil || asked != prepared || len(s.kept) > 0 {
				t.Errorf("the replay does not find what was prepared for position %d, or that is kept afterwards", next.Position)
			}
		}
		if text := fmt.Sprint(got); len(want) < len(text) || want[:len(text)] != text {
			t.Errorf("it prepares %s, want %s", text, want)
		}
	}
}

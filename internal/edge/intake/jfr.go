package intake

import (
	"tracefold/internal/edge/intake/topprof"
	"tracefold/internal/model/stacks"
)

// jfrCompactor reads a JFR recording, given the part "labels" that came with it, decompressed, or nil.
func jfrCompactor(labels []byte) compactor {
	return func(recording []byte, meta stacks.Meta) (stacks.Compacted, error) {
		pprof, err := topprof.JFR(recording, labels, meta.Period)
		if err != nil {
			return stacks.Compacted{}, err
		}
		return compactConverted(pprof, meta)
	}
}

// compactConverted reads the pprof that a recording became.
func compactConverted(pprof []byte, meta stacks.Meta) (stacks.Compacted, error) {
	meta.Units, meta.SampleTypes = "", nil // the recording says what each sample measures
	return stacks.Compact(pprof, meta)
}

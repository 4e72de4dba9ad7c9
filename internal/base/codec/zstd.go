package codec

import (
	"runtime"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// Zstd returns an encoder and a decoder for EncodeAll and DecodeAll, to be kept
// in package variables. The frames have no checksum of their own, and the
// decoder refuses one that holds more than most bytes.
func Zstd(level zstd.EncoderLevel, window int, most uint64) (*zstd.Encoder, *zstd.Decoder) {
	return ZstdWith(level, window, most, "")
}

// ZstdWith is Zstd with a dictionary of typical content, unless that is empty. The decoder also reads what was made without.
func ZstdWith(level zstd.EncoderLevel, window int, most uint64, dictionary string, more ...zstd.EOption) (*zstd.Encoder, *zstd.Decoder) {
	writing := []zstd.EOption{zstd.WithEncoderLevel(level), zstd.WithWindowSize(window),
		zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), 4))}
	reading := []zstd.DOption{zstd.WithDecoderMaxMemory(most), zstd.WithDecoderConcurrency(0)}
	if dictionary != "" {
		writing, reading = append(writing, zstd.WithEncoderDictRaw(1, []byte(dictionary))), append(reading, zstd.WithDecoderDictRaw(1, []byte(dictionary)))
	}
	e, err := zstd.NewWriter(nil, append(writing, more...)...)
	if err != nil {
		panic(err)
	}
	// The first use makes a channel, which must not belong to one test's synctest bubble.
	// It also takes up to 20 MB, which a short command should not pay for unless it compresses.
	if testing.Testing() {
		e.EncodeAll([]byte{0}, nil)
	}
	d, err := zstd.NewReader(nil, reading...)
	if err != nil {
		panic(err)
	}
	return e, d
}

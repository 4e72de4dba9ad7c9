package link

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/version"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

// Status is a region's heartbeat.
type Status struct {
	Shipper      string `json:"shipper"`
	SpoolBytes   int64  `json:"spool_bytes"`
	SpoolLimit   int64  `json:"spool_limit_bytes"`
	SpoolWindows int    `json:"spool_windows"`
	// BitsPerSecond is the link's rate, and UsedBitsPerSecond what the last 10 s took of it.
	BitsPerSecond     int64 `json:"link_bits_per_second"`
	UsedBitsPerSecond int64 `json:"link_used_bits_per_second"`

	// Clock is the region's time. It is zero while the region makes no cuts, and from releases up to 1672ed94.
	Clock time.Time `json:"clock,omitzero"`
	// OpenWindow is the start of the first window that is not committed, once the region has one.
	OpenWindow time.Time `json:"open_window,omitzero"`
	// History changes whenever the region's etcd may have lost data. It is set along with OpenWindow.
	History string `json:"history,omitempty"`

	// Confirmed is the start of the last window that a center confirmed. It is zero if the shipper's node has seen none go, and started with windows in the spool.
	Confirmed time.Time `json:"confirmed,omitzero"`
	// Restored is when the region last started from copies of its data. Releases up to 1672ed94 do not send it.
	Restored time.Time `json:"restored,omitzero"`
	// Since is the start of the first window that any center has listed for the region.
	Since time.Time `json:"since,omitzero"`

	// Version is the region's group version, in which the center must write to it. Releases up to 0ab53f81 do not send it.
	Version version.Number `json:"version,omitempty"`

	// DropKeys is RegionDrops. It is nil only from a release that did not send it.
	DropKeys []string `json:"drop_keys,omitzero"`

	Size   int             `json:"size"` // how many nodes the region is meant to have
	Nodes  []Node          `json:"nodes"`
	Detail json.RawMessage `json:"detail,omitempty"` // from Config.Detail
}

// Node is one edge node in a Status.
type Node struct {
	Name       string `json:"name"`
	Zone       string `json:"zone,omitempty"`
	Up         bool   `json:"up"`
	Voter      bool   `json:"voter,omitempty"`
	Draining   bool   `json:"draining,omitempty"`
	Leaderless bool   `json:"leaderless,omitempty"` // see coord.Cluster.Leaderless
}

// SentWindow is a window as the center gets it.
type SentWindow struct {
	spool.Entry
	Model     []byte // the one of Entry.ModelHash, perhaps without some keys; nil if the region lost every copy
	Coverage  []byte // its encoded coverage.Record, if it has one
	LinkBytes int64  // what the model took on the link
	Prepared  any    // what Receiver.Prepare made of these very bytes, if anything
}

// A delivery is a list of headings, then each one's payload.
type heading struct {
	spool.Entry
	Base string   `json:",omitempty"` // the hash of the model that the payload is a difference from
	Sent string   `json:",omitempty"` // the hash of the model as it is sent, if it has lost dropped keys since it was sealed
	Lost bool     `json:",omitempty"`
	Rest *restRef `json:",omitempty"` // if set, the payload has only the model's names

	Coverage []byte `json:",omitempty"`
}

// maxBatch is the most windows in one delivery.
const maxBatch = 256

var compressor, decompressor = codec.Zstd(zstd.SpeedDefault, 1<<18, 16<<20)

func packJSON(v any) ([]byte, error) {
	b, err := json.Marshal(v)
	return compressor.EncodeAll(b, nil), err
}

func unpackJSON(b []byte, v any) error {
	b, err := decompressor.DecodeAll(b, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(b, v)
}

func packDelivery(headings []heading, payloads [][]byte) ([]byte, error) {
	b, err := packJSON(headings)
	b = codec.AppendBytes(nil, b)
	for _, p := range payloads {
		b = codec.AppendBytes(b, p)
	}
	return b, err
}

// completer returns the model of a sent window whose rest is an upload of its own.
type completer func(p *SentWindow, base, names []byte, rest restRef) ([]byte, error)

// unpackDelivery rebuilds a delivery's models. It asks stored for a base that
// is not in the delivery itself.
func unpackDelivery(message []byte, stored func(hash string) ([]byte, error), complete completer) ([]SentWindow, error) {
	in := codec.NewReader(message)
	var headings []heading
	if err := unpackJSON(in.Bytes(), &headings); err != nil {
		return nil, fmt.Errorf("%w: a delivery's headings: %w", codec.ErrCorrupt, err)
	}
	if len(headings) > maxBatch {
		return nil, fmt.Errorf("a delivery of %d windows is past the limit of %d", len(headings), maxBatch)
	}
	models := map[string][]byte{"": nil}
	parcels := make([]SentWindow, len(headings))
	for i, h := range headings {
		payload := in.Bytes()
		if in.Err() != nil {
			return nil, in.Err()
		}
		if h.Length < time.Millisecond {
			return nil, fmt.Errorf("%w: a window of length %s", codec.ErrCorrupt, h.Length)
		}
		parcels[i] = SentWindow{Entry: h.Entry, Coverage: h.Coverage, LinkBytes: int64(len(payload))}
		if h.Lost {
			continue
		}
		base, ok := models[h.Base]
		var err error
		if !ok {
			if base, err = stored(h.Base); err != nil {
				return nil, fmt.Errorf("%w: %w", errNoBase, err)
			}
		}
		var file []byte
		if h.Rest == nil {
			file, err = model.Patch(base, payload)
		} else if file, err = complete(&parcels[i], base, payload, *h.Rest); err != nil {
			return nil, err
		}
		switch {
		case err == nil && spool.Hash(file) == cmp.Or(h.Sent, h.ModelHash):
			parcels[i].Model, models[h.ModelHash] = file, file
		case h.Base != "" || h.Rest != nil || err != nil:
			return nil, errNoBase
		default:
			return nil, fmt.Errorf("%w: the model of %s does not match its hash", codec.ErrCorrupt, h.Start)
		}
	}
	return parcels, nil
}

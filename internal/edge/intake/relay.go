package intake

import (
	"bytes"
	"context"
	"errors"
	"io"
)

// Relayed describes a request of spans that one node has another take. Its body goes beside it, as it came.
type Relayed struct {
	From     string `json:"from"` // see Ticket
	Encoding string `json:"encoding"`
	JSON     bool   `json:"json,omitempty"`
	Bytes    int64  `json:"bytes"`
}

// A Relay has another node take a request, and returns nil once that has made it durable. A RegionWide error is the
// sender's answer. After any other, the request is taken here. The Relay owns the body.
type Relay func(context.Context, Relayed, []byte) error

// relay reports whether a request has its answer from another node.
func (c *call) relay(ctx context.Context, to Relay, isJSON bool) (answered bool, err error) {
	if to == nil {
		return false, nil
	}
	if err := c.readBody(); err != nil {
		return true, err
	}
	size := len(c.wire)
	if c.charge(size) != nil {
		return false, nil
	}
	// A call that has failed may still read the body, so it cannot have a buffer that is used again.
	err = to(ctx, Relayed{c.ticket.From, c.encoding.String(), isJSON, int64(size)}, bytes.Clone(c.wire))
	_ = c.charge(-size) // fails only if all is given back already
	_, pushback := errors.AsType[RegionWide](err)
	return err == nil || pushback, err
}

// TakeRelayed takes a request whose sender another node has let in. It never relays it further.
func (s *Server) TakeRelayed(ctx context.Context, r Relayed, data io.Reader) error {
	c, err := s.open(callBytes)
	if err != nil {
		return err
	}
	defer c.release()
	decode := s.protobufTraces
	if r.JSON {
		decode = s.jsonTraces
	}
	return s.take(ctx, c, body{
		ticket: Ticket{From: r.From}, encoding: r.Encoding, relayed: true,
		read: func() error { return c.readAll(data, r.Bytes) }, cutOff: func() {}, // a node's call that stalls fails by itself
	}, decode)
}

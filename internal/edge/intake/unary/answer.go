package unary

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Failure is an answer other than success. It is sent with no headers before it, since
// Java's exporter retries only then.
type Failure struct {
	Code    uint32
	Message string
	Binary  map[string][]byte // more trailers, whose names end in "-bin"
	After   time.Duration     // it is held for about so long, which costs only a timer
	http    int
}

var (
	okHeaders    = encode(":status", "200", "content-type", "application/grpc")
	emptyMessage = make([]byte, Prefix)
	okTrailers   = encode("grpc-status", "0")
)

// encode makes a block of headers from names and values in turn. It uses no dynamic table, so it suits any connection.
func encode(fields ...string) []byte {
	var block bytes.Buffer
	e := hpack.NewEncoder(&block)
	e.SetMaxDynamicTableSize(0)
	for i := 0; i < len(fields); i += 2 {
		_ = e.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1]}) // a buffer takes all
	}
	return block.Bytes()
}

func (f *Failure) encode() []byte {
	const most = 1 << 10 // of a message and of a trailer, so that all fit one frame and any client's limit
	message := strings.ToValidUTF8(f.Message[:min(len(f.Message), most)], "")
	fields := []string{":status", strconv.Itoa(cmp.Or(f.http, http.StatusOK)), "content-type", "application/grpc",
		"grpc-status", strconv.Itoa(int(f.Code)), "grpc-message", strings.ReplaceAll(url.PathEscape(message), "%20", " ")}
	for name, value := range f.Binary {
		if len(value) <= most {
			fields = append(fields, name, base64.RawStdEncoding.EncodeToString(value))
		}
	}
	return encode(fields...)
}

func (call *Call) answer(failure *Failure) {
	c := call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if failure != nil && failure.After > 0 && !call.cutOff {
		call.cutOff = true // so its bytes are discarded
		call.free()
		const together = 100 * time.Millisecond // answers that are due at once share a write
		time.AfterFunc(time.Until(time.Now().Add(failure.After).Round(together)), func() { call.answer(failure) })
		return
	}
	for failure == nil && !call.abandoned && min(c.window, c.callWindow+call.granted) < int64(Prefix+len(call.Reply)) {
		call.await()
	}
	first := c.out.Len() == 0
	if call.finish(failure); first { // or whoever added to out will send it
		call.task.Run().Later(c.send) // with the other answers of the same commit
	}
}

func (call *Call) finish(failure *Failure) {
	c := call.conn
	delete(c.calls, call.id)
	call.cancel()
	if call.stalled != nil {
		call.stalled.Stop()
	}
	call.free()
	c.closeIfDrained()
	if call.abandoned {
		return
	}
	c.adaptWindow(failure, call.received)
	last := okTrailers
	if failure != nil {
		last = failure.encode()
	} else {
		_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: call.id, BlockFragment: okHeaders, EndHeaders: true})
		message := emptyMessage
		if len(call.Reply) > 0 {
			message = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(call.Reply))), call.Reply...)
		}
		_ = c.framer.WriteData(call.id, false, message)
		c.window -= int64(len(message))
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: call.id, BlockFragment: last, EndHeaders: true, EndStream: true})
	if !call.ended {
		_ = c.framer.WriteRSTStream(call.id, http2.ErrCodeNo)
	}
}

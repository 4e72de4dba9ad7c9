package peer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tracefold/internal/base/codec"
)

const (
	causeHeader = "Tracefold-Cause"

	// MaxMessage is the most bytes of one request or answer.
	MaxMessage = 1 << 30

	stalledFor = 10 * time.Second
)

// Error is a failure that the other node reported, so that node is alive.
// errors.Is matches it with the Sentinel or the full disk that the handler's error wrapped, and nothing else.
type Error struct{ message, code string }

func (e *Error) Error() string { return e.message }

// Is compares codes.
func (e *Error) Is(target error) bool { return e.code != "" && e.code == codeOf(target) }

type sentinel struct{ code, text string }

func (s *sentinel) Error() string { return s.text }

// Sentinel returns an error that a caller can recognise when a handler wraps it. The
// code is part of the protocol, and starts with the package's name.
func Sentinel(code, text string) error { return &sentinel{code, text} }

func codeOf(err error) string {
	if s, ok := errors.AsType[*sentinel](err); ok {
		return s.code
	}
	if errors.Is(err, syscall.ENOSPC) {
		return "disk-full"
	}
	return ""
}

func remote(err error) *Error { return &Error{err.Error(), codeOf(err)} }

// callHandler reads data, which has size bytes, as it comes.
type callHandler func(ctx context.Context, request []byte, data io.Reader, size int64) ([]byte, error)

func handle[Req any](n *Node, path string, fn func(context.Context, Req, io.Reader, int64) ([]byte, error)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.calls[path] = func(ctx context.Context, request []byte, data io.Reader, size int64) ([]byte, error) {
		var req Req
		if err := json.Unmarshal(request, &req); err != nil {
			return nil, err
		}
		return fn(ctx, req, data, size)
	}
}

// HandleData serves CallData at path. fn owns data, and its context ends when the
// caller gives up.
func HandleData[Req any](n *Node, path string, fn func(ctx context.Context, req Req, data []byte) ([]byte, error)) {
	handle(n, path, func(ctx context.Context, req Req, from io.Reader, size int64) ([]byte, error) {
		data, err := readBody(from, size)
		if err != nil {
			return nil, err
		}
		return fn(ctx, req, data)
	})
}

// HandleUpload is HandleData for data that is too large to hold. Reading it fails if the caller stalls.
func HandleUpload[Req any](n *Node, path string, fn func(ctx context.Context, req Req, data io.Reader) ([]byte, error)) {
	handle(n, path, func(ctx context.Context, req Req, data io.Reader, _ int64) ([]byte, error) { return fn(ctx, req, data) })
}

// HandleBytes serves CallBytes at path.
func HandleBytes[Req any](n *Node, path string, fn func(context.Context, Req) ([]byte, error)) {
	HandleData(n, path, func(ctx context.Context, req Req, _ []byte) ([]byte, error) { return fn(ctx, req) })
}

// HandleJSON serves CallJSON at path.
func HandleJSON[Req, Resp any](n *Node, path string, fn func(context.Context, Req) (Resp, error)) {
	HandleBytes(n, path, func(ctx context.Context, req Req) ([]byte, error) {
		resp, err := fn(ctx, req)
		if err != nil {
			return nil, err
		}
		return json.Marshal(resp)
	})
}

// CallJSON sends req to the node at addr, and decodes its answer.
func CallJSON[Req, Resp any](ctx context.Context, n *Node, addr, path string, req Req) (Resp, error) {
	var resp Resp
	b, err := CallBytes(ctx, n, addr, path, req)
	if err == nil {
		err = json.Unmarshal(b, &resp)
	}
	return resp, err
}

// CallBytes sends req as JSON, and returns the answer's bytes, which the caller owns.
func CallBytes(ctx context.Context, n *Node, addr, path string, req any) ([]byte, error) {
	return CallData(ctx, n, addr, path, req, nil)
}

// CallData is CallBytes with raw bytes beside the request. After an error, data may
// still be read for a moment, so it must not be reused.
func CallData(ctx context.Context, n *Node, addr, path string, req any, data []byte) ([]byte, error) {
	return CallUpload(ctx, n, addr, path, req, bytes.NewReader(data), int64(len(data)))
}

// CallUpload is CallData for so many bytes, which are too large to hold.
func CallUpload(ctx context.Context, n *Node, addr, path string, req any, data io.Reader, size int64) ([]byte, error) {
	return n.callAny(ctx, addr, path, req, data, size, func(int64) error { return nil })
}

// CallAdmitted is CallBytes for answers that may be large. It takes memory for one only if admit, given its size, returns nil.
func CallAdmitted(ctx context.Context, n *Node, addr, path string, req any, admit func(bytes int64) error) ([]byte, error) {
	return n.callAny(ctx, addr, path, req, http.NoBody, 0, admit)
}

func (n *Node) callAny(ctx context.Context, addr, path string, req any, data io.Reader, size int64, admit func(int64) error) ([]byte, error) {
	request, err := json.Marshal(req)
	if err != nil {
		return nil, err
	}
	var answer []byte
	if handler, _ := n.handlers(path); handler != nil && n.isSelf(addr, path) {
		answer, err = n.callSelf(ctx, handler, request, data, size, admit)
	} else {
		answer, err = n.call(ctx, addr, path, request, data, size, admit)
	}
	if err != nil {
		return nil, fmt.Errorf("%s%s: %w", addr, path, err)
	}
	return answer, nil
}

// callSelf behaves like a remote call: it shares no bytes, and returns when ctx ends
// even if the handler is stuck on its disk.
func (n *Node) callSelf(ctx context.Context, handler callHandler, request []byte, data io.Reader, size int64, admit func(int64) error) ([]byte, error) {
	if n.life.Err() != nil {
		return nil, net.ErrClosed
	}
	var answer []byte
	done := make(chan error, 1)
	go func() {
		b, err := handler(ctx, request, data, size)
		if err != nil {
			err = remote(err)
		} else if err = admit(int64(len(b))); err == nil {
			answer = bytes.Clone(b)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return answer, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *Node) newRequest(ctx context.Context, addr, path string, body io.Reader) (*http.Request, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+path, body)
	if err == nil {
		r.Header.Set(versionHeader, protocolVersion)
		r.Header.Set("User-Agent", "")
		if term := n.termFor(path); term != "" {
			r.Header.Set(termHeader, term)
		}
	}
	return r, err
}

func (n *Node) call(ctx context.Context, addr, path string, request []byte, data io.Reader, size int64, admit func(int64) error) ([]byte, error) {
	head := codec.AppendBytes(nil, request)
	var body io.Reader = bytes.NewReader(head) // net/http sends this type in one write with the header
	if size > 0 {
		body = io.MultiReader(body, data)
	}
	r, err := n.newRequest(ctx, addr, path, body)
	if err != nil {
		return nil, err
	}
	r.ContentLength = int64(len(head)) + size
	resp, err := n.client.Transport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, readError(resp)
	}
	if err := admit(max(resp.ContentLength, 0)); err != nil {
		return nil, err
	}
	return readBody(resp.Body, resp.ContentLength)
}

func readError(resp *http.Response) error {
	message, _ := io.ReadAll(io.LimitReader(resp.Body, 4096))
	text := strings.TrimSpace(string(message))
	return cmp.Or(asOtherRelease(resp.StatusCode, text), &Error{text, resp.Header.Get(causeHeader)})
}

func readBody(r io.Reader, length int64) ([]byte, error) {
	if length < 0 || length > MaxMessage {
		return nil, fmt.Errorf("a message must state its length, of at most %d bytes", MaxMessage)
	}
	b := make([]byte, length)
	_, err := io.ReadFull(r, b)
	return b, err
}

func (n *Node) serveCall(w http.ResponseWriter, r *http.Request, handler callHandler) {
	body, err := handler.decode(r.Context(), arrival{r.Body, http.NewResponseController(w)}, r.ContentLength)
	if err != nil {
		w.Header().Set(causeHeader, codeOf(err))
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Header()["Content-Type"], w.Header()["Date"] = nil, nil
	n.inTurn(r.Context(), len(body), func() {
		_ = together(r.Context().Value(connKey{}), func() error { // the caller sees a failure as a short answer
			_, _ = w.Write(body)
			return http.NewResponseController(w).Flush()
		})
	})
}

// decode reads all of body even if the handler does not, or the caller might not get to read the answer.
func (h callHandler) decode(ctx context.Context, body io.Reader, size int64) ([]byte, error) {
	r := bufio.NewReaderSize(body, 16)
	defer func() { _, _ = r.WriteTo(io.Discard) }()
	length, err := binary.ReadUvarint(r)
	if err != nil || length > uint64(size) {
		return nil, errors.Join(err, errors.New("a call does not start with its request"))
	}
	request, err := readBody(r, int64(length))
	if err != nil {
		return nil, err
	}
	return h(ctx, request, r, size-int64(len(binary.AppendUvarint(nil, length))+len(request)))
}

// arrival is a call's body, which fails once its caller has sent nothing for stalledFor.
type arrival struct {
	io.Reader
	conn *http.ResponseController
}

func (a arrival) Read(b []byte) (int, error) {
	_ = a.conn.SetReadDeadline(time.Now().Add(stalledFor)) // if it is closed, reading fails too
	defer func() { _ = a.conn.SetReadDeadline(time.Time{}) }()
	return a.Reader.Read(b)
}

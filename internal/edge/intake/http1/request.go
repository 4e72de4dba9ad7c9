package http1

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"time"
)

// body is a request's.
type body struct {
	conn    *conn
	from    io.Reader
	unasked bool // the client waits to be asked for it
	err     error
}

func (b *body) Read(p []byte) (n int, _ error) {
	if b.unasked {
		b.unasked, b.err = false, b.conn.write([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
	}
	if b.err == nil {
		n, b.err = b.from.Read(p)
	}
	return n, b.err
}

// finish reads what the handler left, if that is little, and reports whether the next request starts here.
func (b *body) finish() bool {
	if b.err == nil && !b.unasked {
		_ = b.conn.socket.SetReadDeadline(time.Now().Add(headersWithin))
		_, _ = io.CopyN(io.Discard, b, maxUnread)
	}
	return b.err == io.EOF //nolint:errorlint // as readers return it
}

// answer is an http.ResponseWriter that sends nothing until its handler has returned.
type answer struct {
	conn   *conn
	header http.Header
	status int
	body   bytes.Buffer
}

func (w *answer) Header() http.Header { return w.header }

func (w *answer) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *answer) Write(b []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	return w.body.Write(b)
}

// SetReadDeadline is for an http.ResponseController.
func (w *answer) SetReadDeadline(t time.Time) error { return w.conn.socket.SetReadDeadline(t) }

// send answers r, which is nil if it could not be read.
func (w *answer) send(r *http.Request, again bool) error {
	if _, set := w.header["Content-Type"]; !set && w.body.Len() > 0 {
		w.header.Set("Content-Type", http.DetectContentType(w.body.Bytes()))
	}
	w.header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	resp := http.Response{
		StatusCode: cmp.Or(w.status, http.StatusOK), ProtoMajor: 1, ProtoMinor: 1, Request: r, Header: w.header, Close: !again,
		ContentLength: int64(w.body.Len()), Body: io.NopCloser(&w.body),
	}
	var out bytes.Buffer
	if err := resp.Write(&out); err != nil {
		return err
	}
	return w.conn.write(out.Bytes())
}

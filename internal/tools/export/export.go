// Package export fetches regenerated traces from a center, and writes them out
// or sends them to an OTLP endpoint.
package export

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"tracefold/internal/center/api"
	"tracefold/internal/node/access"
)

// Stream is an export as OTLP/JSON lines. Reading it fails if it is cut short.
type Stream struct {
	// Warnings describe the windows of the range that are missing or incomplete.
	Warnings []string

	resp  *http.Response
	lines *bufio.Reader
	rest  []byte // of the line that is being read
	end   error
}

// Open starts an export from a center, with the parameters of /tracefold/v1/export.
func Open(ctx context.Context, center access.Client, params url.Values) (*Stream, error) {
	//nolint:bodyclose // the Stream does
	resp, err := center.Get(ctx, "/tracefold/v1/export?"+params.Encode(), http.Header{api.ResultLineHeader: {"1"}})
	if err != nil {
		return nil, err
	}
	return &Stream{Warnings: resp.Header[api.WarningHeader], resp: resp, lines: bufio.NewReader(resp.Body)}, nil
}

func (s *Stream) Read(p []byte) (int, error) {
	if len(s.rest) == 0 && s.end == nil {
		s.rest, s.end = s.nextLine()
	}
	n := copy(p, s.rest)
	s.rest = s.rest[n:]
	return n, s.end
}

// nextLine returns io.EOF only once the center has said that the export is whole.
func (s *Stream) nextLine() ([]byte, error) {
	line, err := s.lines.ReadBytes('\n')
	result, last := bytes.CutPrefix(line, []byte(api.ResultPrefix))
	switch result = bytes.TrimSpace(result); {
	case errors.Is(err, io.EOF):
		return nil, errors.New("the export was cut short, or the center is of an earlier release than this command")
	case err != nil:
		return nil, fmt.Errorf("the export was cut short: %v", err) //nolint:errorlint // it must not pass for the end of a file
	case !last:
		return line, nil
	case string(result) != api.ResultOK:
		return nil, fmt.Errorf("the export was cut short: %s", result)
	}
	return nil, io.EOF
}

// LastWarnings returns what the center found only as it made the traces. Call it once the export has been read.
func (s *Stream) LastWarnings() []string {
	_, _ = io.Copy(io.Discard, s.lines) // trailers come after the body's end
	return s.resp.Trailer[api.WarningHeader]
}

// Close ends the export.
func (s *Stream) Close() error { return s.resp.Body.Close() }

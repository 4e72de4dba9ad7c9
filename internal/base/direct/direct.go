// Package direct makes HTTP clients for commands, which must not take a gateway's page for an API's answer.
//
// A gateway that wants a sign-in often redirects to a page, or serves one, with status 200.
// Go's client follows most redirects of a POST with a GET that has no body, so the data is never sent.
package direct

import (
	"errors"
	"fmt"
	"mime"
	"net/http"
)

// ErrMisdirected means that a request did not reach the API. Sending it again would not help.
var ErrMisdirected = errors.New("check the address, and the sign-in of any gateway in front of it")

// Client follows only redirects that keep a request as it is, and fails if a successful answer is a web page.
func Client(transport http.RoundTripper) *http.Client {
	return &http.Client{Transport: noPages{transport}, CheckRedirect: checkRedirect}
}

func checkRedirect(next *http.Request, earlier []*http.Request) error {
	const most = 10
	switch first := earlier[0]; {
	case next.Method != first.Method:
		return fmt.Errorf("the answer is a redirect (%s), which would leave out the data: %w", next.Response.Status, ErrMisdirected)
	case first.URL.Scheme == "https" && next.URL.Scheme != "https":
		return fmt.Errorf("the answer is a redirect to an address without TLS: %w", ErrMisdirected)
	case len(earlier) >= most:
		return fmt.Errorf("there were %d redirects: %w", most, ErrMisdirected)
	}
	return nil
}

type noPages struct{ http.RoundTripper }

func (t noPages) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := t.RoundTripper.RoundTrip(r)
	if err == nil && resp.StatusCode/100 == 2 && MediaType(resp) == "text/html" {
		_ = resp.Body.Close() // the page is the error
		return nil, fmt.Errorf("the answer is a web page: %w", ErrMisdirected)
	}
	return resp, err
}

// CloseIdleConnections is what http.Client's method of that name calls.
func (t noPages) CloseIdleConnections() {
	(&http.Client{Transport: t.RoundTripper}).CloseIdleConnections()
}

// MediaType returns an answer's content type without its parameters, or "" if it has none.
func MediaType(resp *http.Response) string {
	name, _, _ := mime.ParseMediaType(resp.Header.Get("Content-Type"))
	return name
}

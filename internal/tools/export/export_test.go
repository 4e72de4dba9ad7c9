package export

import (
	"io"
	"net/http/httptest"
	"strings"
	"testing"

	"tracefold/internal/center/api"
	"tracefold/internal/node/access"
)

func TestAnExportWithUnpairedValuesWarnsOnce(t *testing.T) {
	for line, want := range map[string]int{`{"key":"tracefold.unpaired","value":{"boolValue":true}}`: 1, `{"key":"a","value":{"stringValue":"tracefold.unpaired"}}`: 0} {
		center := httptest.NewServer(answer("application/x-ndjson", strings.Repeat(line+"\n", 2)+api.ResultPrefix+api.ResultOK+"\n"))
		stream, err := Open(t.Context(), access.Client{URL: center.URL}, nil)
		if err != nil {
			t.Fatal(err)
		}
		warnings := 0
		stream.Warn = func(string) { warnings++ }
		if _, err := io.Copy(io.Discard, stream); err != nil || warnings != want {
			t.Errorf("%s gave %d warnings: %v", line, warnings, err)
		}
		center.Close()
	}
}

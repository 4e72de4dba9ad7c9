// Package pyroscope serves the querier of Grafana's Pyroscope from the center's profiles, on the Connect handler of Pyroscope's own API module.
// docs/reference/grafana.md describes it. It keeps no state.
package pyroscope

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	querierv1 "github.com/grafana/pyroscope/api/gen/proto/go/querier/v1"
	"github.com/grafana/pyroscope/api/gen/proto/go/querier/v1/querierv1connect"

	"tracefold/internal/center/api"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/query"
)

const maxRequestBytes = 64 << 10

type server struct {
	querierv1connect.UnimplementedQuerierServiceHandler
	data grafana.Source
}

// Mount adds the routes to mux, under /querier.v1.QuerierService/.
func Mount(mux *http.ServeMux, data grafana.Source) {
	path, h := querierv1connect.NewQuerierServiceHandler(&server{data: data},
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
			return func(ctx context.Context, r connect.AnyRequest) (connect.AnyResponse, error) {
				ctx, cancel := grafana.Limited(query.OneSnapshot(ctx))
				defer cancel()
				answer, err := next(ctx, r)
				if err != nil && connect.CodeOf(err) == connect.CodeUnknown {
					err = connect.NewError(codeOf(err), err)
				}
				return answer, err
			}
		})))
	mux.Handle("POST "+path, api.Answering(data.Engine, h))
}

func codeOf(err error) connect.Code {
	switch query.HTTPStatus(err) {
	case http.StatusBadRequest:
		return connect.CodeInvalidArgument
	case http.StatusNotFound:
		return connect.CodeNotFound
	case http.StatusUnprocessableEntity:
		return connect.CodeResourceExhausted
	case http.StatusServiceUnavailable:
		return connect.CodeUnavailable
	}
	return connect.CodeInternal
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", query.ErrInvalid, fmt.Sprintf(format, args...))
}

func unsupported(why string) error {
	return connect.NewError(connect.CodeUnimplemented, errors.New(why))
}

const noIDs = "tracefold merges each window's profiles, so it cannot select by the id of a span, a trace or a profile; select a span's name with the label span_name"

// respond returns an answer with a header for each thing that it lacks.
func respond[T any](message *T, warnings []string, err error) (*connect.Response[T], error) {
	if err != nil {
		return nil, err
	}
	answer := connect.NewResponse(message)
	for _, line := range warnings {
		answer.Header().Add(api.WarningHeader, api.Printable(line))
	}
	return answer, nil
}

func (*server) SelectMergeSpanProfile(
	context.Context, *connect.Request[querierv1.SelectMergeSpanProfileRequest],
) (*connect.Response[querierv1.SelectMergeSpanProfileResponse], error) {
	return nil, unsupported(noIDs)
}

func (*server) SelectHeatmap(context.Context, *connect.Request[querierv1.SelectHeatmapRequest]) (*connect.Response[querierv1.SelectHeatmapResponse], error) {
	return nil, unsupported("tracefold merges each window's profiles, so it has no heatmap of single ones")
}

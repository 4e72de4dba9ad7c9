package prom

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"
)

// The engine looks at its context once for each series, but a function over a long range can take minutes
// for one series' steps. So each such function looks too, at every step. It finds the context by its arguments.

// contexts has the context of each call in a running query, by the address of the call's first argument.
var contexts sync.Map

func init() {
	for name, f := range parser.Functions {
		inner := promql.FunctionCalls[name]
		if !slices.Contains(f.ArgTypes, parser.ValueTypeMatrix) || inner == nil {
			continue
		}
		promql.FunctionCalls[name] = func(v []promql.Vector, m promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
			if ctx, ok := contexts.Load(&args[0]); ok && ctx.(context.Context).Err() != nil {
				panic(ctx.(context.Context).Err()) // the engine's own way to end with an error
			}
			return inner(v, m, args, h)
		}
	}
}

// execute runs a query until ctx ends.
func execute(ctx context.Context, q promql.Query) *promql.Result {
	var calls []*parser.Expr
	parser.Inspect(q.Statement().(*parser.EvalStmt).Expr, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && len(call.Args) > 0 {
			calls = append(calls, &call.Args[0])
			contexts.Store(&call.Args[0], ctx)
		}
		return nil
	})
	defer func() {
		for _, call := range calls {
			contexts.Delete(call)
		}
	}()
	return q.Exec(ctx)
}

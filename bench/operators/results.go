package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
	"time"
)

// outcome is what became of one request.
type outcome struct {
	took  time.Duration
	moves int
	empty bool
	err   error
}

// row adds up outcomes. Failed requests count in its times too.
type row struct {
	took                 []time.Duration
	moves, empty, errors int
	firstError           error
}

// results has a row for each route and choice of services, and one for each class.
type results struct {
	mu   sync.Mutex
	rows map[[2]string]*row
	each bool // print every outcome too
}

// total sorts the rows of classes after those of routes.
const total = "~ "

func (r *results) add(asked route, which string, o outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.each {
		fmt.Printf("%s\t%s\t%s\t%s\t%d\t%v\n", time.Now().UTC().Format(time.TimeOnly), asked.class, asked.name, which, o.took.Milliseconds(), o.err)
	}
	for _, key := range [][2]string{{asked.name, which}, {total + string(asked.class), "all"}} {
		sum := cmp.Or(r.rows[key], new(row))
		r.rows[key] = sum
		sum.took = append(sum.took, o.took)
		sum.moves += o.moves
		if o.err != nil {
			sum.errors++
			sum.firstError = cmp.Or(sum.firstError, o.err)
		} else if o.empty {
			sum.empty++
		}
	}
}

// print writes the table, and returns an error if any request failed.
func (r *results) print(w io.Writer) (failure error) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "route\tservice\trequests\tp50 ms\tp99 ms\tmax ms\tempty\tmoves\terrors\tthe first error")
	for _, key := range slices.SortedFunc(maps.Keys(r.rows), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		sum, why := r.rows[key], ""
		slices.Sort(sum.took)
		percentile := func(p int) int64 { return sum.took[(len(sum.took)*p+99)/100-1].Milliseconds() }
		if sum.firstError != nil {
			why, failure = sum.firstError.Error(), fmt.Errorf("some requests failed, such as %w", sum.firstError)
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%s\n",
			key[0], key[1], len(sum.took), percentile(50), percentile(99), percentile(100), sum.empty, sum.moves, sum.errors, why)
	}
	return cmp.Or(table.Flush(), failure)
}

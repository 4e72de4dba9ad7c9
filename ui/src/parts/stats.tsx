// Table columns for rate, errors and percentiles.
import type { Change, Stats } from "../answers";
import { duration, errorRate, percent, rate, whole } from "../format";
import { Badge } from "./panel";
import type { Column } from "./table";

/** A figure, after what it was before if that is much different. */
export function Figure({ now, before, show }: { now: number; before?: number; show: (n: number) => string }) {
  if (before === undefined || (now <= 1.5 * before && before <= 1.5 * now)) return <>{show(now)}</>;
  return (
    <>
      <span class="muted">{show(before)} → </span>
      <b class={now > before ? "up" : "down"}>{show(now)}</b>
    </>
  );
}

const measures = {
  errors: ["error rate", percent],
  rate: ["traffic", rate],
  p50: ["p50", duration],
  p90: ["p90", duration],
  p99: ["p99", duration],
} as const;

export function Shifts({ change }: { change: Change }) {
  return (
    <>
      {change.shifts.map(({ measure, before, after }) => {
        const [name, show] = measures[measure];
        return (
          <span class="spaced">
            {name} {show(before)} → <b class={measure === "rate" ? "" : "up"}>{show(after)}</b>{" "}
          </span>
        );
      })}
      <span class="muted">
        {[change.served && "of requests served", change.region && change.regions.length > 1 && `in ${change.region}`]
          .filter(Boolean)
          .join(" ")}
      </span>
    </>
  );
}

export function where({ regions }: Change): string {
  return regions.length > 4 ? `${regions.length} regions` : regions.join(", ") || "all regions together";
}

/** Fewer spans than this say too little to be compared. */
const enough = 20;

export function statsColumns<T extends Stats>(before: (row: T) => Stats | undefined = () => undefined): Column<T>[] {
  const column = (title: string, of: (s: Stats) => number, show: (n: number) => string): Column<T> => ({
    title,
    by: of,
    cell(row) {
      if (row.count === 0 && title !== "Rate") return "–";
      const old = before(row);
      const comparable = old && (title === "Rate" ? old.count + row.count : Math.min(old.count, row.count)) >= enough;
      return <Figure now={of(row)} before={comparable ? of(old) : undefined} show={show} />;
    },
  });
  return [
    { title: "Spans", by: (r) => r.count, cell: (r) => (r.may_be_low ? "≥ " : "") + whole(r.count) },
    { ...column("Rate", (s) => s.rate, rate), hint: "Spans a second, over the windows that were delivered" },
    { title: "Errors", by: (r) => r.errors, cell: (r) => whole(r.errors) },
    column("Error rate", errorRate, percent),
    column("p50", (s) => s.p50_ns, duration),
    column("p99", (s) => s.p99_ns, duration),
  ];
}

export function Coarsened({ stats }: { stats: Stats }) {
  const title = `The model gave up detail. Percentiles are within ${percent(stats.error ?? 0)}.`;
  return stats.coarsened ? <Badge kind="coarsened" title={title} /> : null;
}

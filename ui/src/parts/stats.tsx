// Table columns for rate, errors and percentiles.
import type { Change, Stats } from "../answers";
import { duration, errorRate, few, percent, rate, whole } from "../format";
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
      {change.region && change.regions.length > 1 && <span class="muted">in {change.region} </span>}
    </>
  );
}

export function where({ regions }: Change): string {
  return few(regions) || "all regions together";
}

type Counts = Pick<Stats, "count" | "errors">;

/** Each returns the baseline, unless it has too few spans for the figure to differ by more than chance. */
export const fair = {
  errors<T extends Counts>(now: Counts, before?: T) {
    if (!before?.count) return undefined;
    const pooled = (now.errors + before.errors) / (now.count + before.count);
    const noise = Math.sqrt(pooled * (1 - pooled) * (1 / now.count + 1 / before.count));
    return Math.abs(now.errors / now.count - before.errors / before.count) > 4 * noise ? before : undefined;
  },
  p50: <T extends Counts>(now: Counts, before?: T) =>
    Math.min(now.count, before?.count ?? 0) >= 30 ? before : undefined,
  p99: <T extends Counts>(now: Counts, before?: T) =>
    Math.min(now.count, before?.count ?? 0) >= 250 ? before : undefined,
  rate: <T extends Counts>(now: Counts, before?: T) =>
    Math.max(now.count, before?.count ?? 0) >= 100 ? before : undefined,
};

export function statsColumns<T extends Stats>(before: (row: T) => Stats | undefined = () => undefined): Column<T>[] {
  const column = (
    title: string,
    kind: keyof typeof fair,
    of: (s: Stats) => number,
    show: (n: number) => string,
  ): Column<T> => ({
    title,
    by: of,
    cell(row) {
      if (row.count === 0 && kind !== "rate") return "–";
      const old = fair[kind](row, before(row));
      return <Figure now={of(row)} before={old && of(old)} show={show} />;
    },
  });
  return [
    { title: "Spans", by: (r) => r.count, cell: (r) => (r.may_be_low ? "≥ " : "") + whole(r.count) },
    { ...column("Rate", "rate", (s) => s.rate, rate), hint: "Spans a second, over the windows that were delivered" },
    { title: "Errors", by: (r) => r.errors, cell: (r) => whole(r.errors) },
    column("Error rate", "errors", errorRate, percent),
    column("p50", "p50", (s) => s.p50_ns, duration),
    column("p99", "p99", (s) => s.p99_ns, duration),
  ];
}

export function Coarsened({ stats }: { stats: Stats }) {
  const title = `The model gave up detail. Percentiles are within ${percent(stats.error ?? 0)}.`;
  return stats.coarsened ? <Badge kind="coarsened" title={title} /> : null;
}

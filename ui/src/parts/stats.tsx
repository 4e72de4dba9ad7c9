// Table columns for rate, errors and percentiles. The center decides what has changed, and these only show it.
import type { Change, Measure, Row, Shift, Stats } from "../answers";
import { clock, duration, few, percent, rate, seconds, whole } from "../format";
import { Badge } from "./panel";
import type { Column } from "./table";

/** A figure, after what it was before if it is among the shifts. */
export function Figure(props: { now: number; of: Measure; shifts?: Shift[]; show: (n: number) => string }) {
  const { now, of, shifts, show } = props;
  const shift = shifts?.find((s) => s.measure === of);
  if (!shift) return <>{show(now)}</>;
  return (
    <>
      <span class="muted">{show(shift.before)} → </span>
      <b class={shift.after > shift.before ? "up" : "down"}>{show(now)}</b>
    </>
  );
}

export const isLatency = (s: Shift) => s.measure.startsWith("p");

const shares: Partial<Record<Measure, string>> = { errors: "error rate", refused: "turned away" };

export function Shifts({ shifts }: { shifts: Shift[] }) {
  return (
    <>
      {shifts.map(({ measure, before, after }) => {
        const show = measure === "rate" ? rate : shares[measure] ? percent : duration;
        return (
          <span class="spaced">
            {measure === "rate" ? "traffic" : (shares[measure] ?? measure)} {show(before)} →{" "}
            <b class={measure === "rate" ? "" : "up"}>{show(after)}</b>{" "}
          </span>
        );
      })}
    </>
  );
}

export function What({ change: c }: { change: Change }) {
  return (
    <>
      <Shifts shifts={c.shifts} />
      <span class="muted">
        {c.region && c.regions.length > 1 && `in ${c.region} `}
        {c.cause && `where ${c.cause.key} = ${c.cause.value} `}
        {c.operation ? `of ${c.operation}` : !c.served && "of all its spans"}
      </span>
    </>
  );
}

export function Where({ change: { regions, unknown } }: { change: Change }) {
  return (
    <>
      {few(regions) || "all regions together"}{" "}
      {unknown.length > 0 && (
        <Badge kind="incomplete" title="Too little was delivered to say">
          unknown in {few(unknown)}
        </Badge>
      )}
    </>
  );
}

export function When({ change: c }: { change: Change }) {
  return (
    <>
      {c.roughly && "by "}
      <time dateTime={c.start}>{clock(seconds(c.start))}</time>
      {c.end && `, over at ${clock(seconds(c.end))}`}
    </>
  );
}

export const aboutEstimates =
  "Some spans were sampled before they were sent. Rates and percentiles count each as all that it stands for.";

export function statsColumns<T extends Row>(counts = true): (Column<T> | false)[] {
  const column = (title: string, of: Measure, value: (r: T) => number | null, show: (n: number) => string) => ({
    title,
    by: (r: T) => value(r) ?? -1,
    cell(r: T) {
      const now = value(r);
      if (now === null || (r.count === 0 && of !== "rate")) return "–";
      return (
        <>
          {r.estimated && <span title={aboutEstimates}>≈ </span>}
          <Figure now={now} of={of} shifts={r.shifts} show={show} />
        </>
      );
    },
  });
  const count = (r: T, n: number) => (r.rate === null && r.count === 0 ? "–" : whole(n));
  return [
    counts && { title: "Spans", by: (r) => r.count, cell: (r) => (r.may_be_low ? "≥ " : "") + count(r, r.count) },
    { ...column("Rate", "rate", (r) => r.rate, rate), hint: "Spans a second, in the windows that are complete" },
    counts && { title: "Errors", by: (r) => r.errors, cell: (r) => count(r, r.errors) },
    column("Error rate", "errors", (r) => r.error_share, percent),
    column("p50", "p50", (r) => r.p50_ns, duration),
    column("p99", "p99", (r) => r.p99_ns, duration),
  ];
}

/** What to know about a row's figures. */
export function Flags({ row: r }: { row: Row }) {
  const moved = r.shifts?.some((s) => s.measure === "rate");
  return (
    <>
      <Coarsened stats={r} />
      {r.rate === null && (
        <Badge kind="pending" title="No window of this range is complete">
          not delivered
        </Badge>
      )}
      {moved && r.count === 0 && <Badge kind="pending">gone</Badge>}
      {moved && r.before?.count === 0 && <Badge kind="new" />}
    </>
  );
}

function Coarsened({ stats }: { stats: Stats }) {
  const title = `The model gave up detail. Percentiles are within ${percent(stats.error ?? 0)}.`;
  return stats.coarsened ? <Badge kind="coarsened" title={title} /> : null;
}

/** Puts first the rows whose change hurt most spans, and then the busiest. */
export const byHarm = (rows: Row[]) => rows.toSorted((a, b) => (b.harmed ?? 0) - (a.harmed ?? 0) || b.count - a.count);

/** Says which regions an answer leaves out. */
export const lacking = (answer?: { without: string[] }) =>
  answer?.without.length ? `without ${few(answer.without)}, which delivered too little` : "";

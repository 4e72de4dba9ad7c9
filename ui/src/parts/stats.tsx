// Table columns for rate, errors and percentiles. The center decides what has changed, and these only show it.
import type { Change, Lacks, Measure, Row, Shift, Stats } from "../answers";
import { clock, duration, few, percent, rate, seconds, valueText, whole } from "../format";
import type { View } from "../view";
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

interface ShiftsProps {
  shifts: Shift[];
  /** Gives the words that follow a measure's figures. */
  after?: (measure: Measure) => string;
  /** Whether there was nothing before them. */
  fromStart?: boolean;
}

export function Shifts({ shifts, after: words, fromStart }: ShiftsProps) {
  return (
    <>
      {shifts.map(({ measure, before, after }) => {
        const show = measure === "rate" ? rate : shares[measure] ? percent : duration;
        return (
          <span class="shift spaced">
            {measure === "rate" ? "traffic" : (shares[measure] ?? measure)} {!fromStart && `${show(before)} → `}
            <b class={measure === "rate" ? "" : "up"}>{show(after)}</b>{" "}
            {words?.(measure) && <span class="muted">{words(measure)} </span>}
          </span>
        );
      })}
    </>
  );
}

/** A link names a change by its start. If another of its service has that start too, it takes the change's regions as well. */
export const tellApart = (c: Change, all: Change[]) =>
  c.regions.length > 0 &&
  all.some((o) => o !== c && o.service === c.service && o.start === c.start) && { region: c.regions.join() };

export const pair = ({ key, value }: { key: string; value: string }) => `${key} = ${valueText(value)}`;

/** The shift that a change's cause explains. */
export const causedShift = ({ shifts }: Change) =>
  shifts.find((s) => s.measure === "errors") ?? shifts.find((s) => s.measure !== "rate") ?? shifts[0];

export function What({ change: c }: { change: Change }) {
  const caused = causedShift(c);
  const scope = (measure: Measure) => {
    const regional = c.regional.includes(measure);
    return [
      c.cause && measure === caused?.measure && `${measure === "errors" ? "where" : "with"} ${pair(c.cause)}`,
      c.new && "since its first requests",
      measure === "rate" && c.latest && (c.end ? "before it ended" : "in its last windows"),
      regional && c.regions.length > 1 && `in ${c.region}`,
      !regional && c.without && `without ${few(c.without)}`,
    ]
      .filter(Boolean)
      .join(" ");
  };
  return (
    <>
      <Shifts shifts={c.shifts} after={scope} fromStart={c.new} />
      <span class="muted">{c.operation ? `of ${c.operation}` : !c.served && "of all its spans"}</span>
    </>
  );
}

/** Says that no region has delivered enough to tell, or is empty. To report no change then would be a false all-clear. */
export const allUnknown = ({ regions }: View, unknown: string[] = []) =>
  regions.length > 0 && regions.every((r) => unknown.includes(r.name)) ? `Unknown in ${few(unknown)}` : "";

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

const aboutShort = "Some of it is of a region whose windows are missing or incomplete, so there may have been more.";

export function statsColumns<T extends Row>(counts = true): (Column<T> | false)[] {
  const column = (title: string, of: Measure, value: (r: T) => number | null, show: (n: number) => string) => ({
    title,
    by: (r: T) => value(r) ?? -1,
    cell(r: T) {
      const now = value(r);
      if (now === null || (r.count === 0 && of !== "rate") || (r.untimed === 1 && of.startsWith("p"))) return "–";
      return (
        <>
          {r.short && of === "rate" && <span title={aboutShort}>≥ </span>}
          {r.estimated && <span title={aboutEstimates}>≈ </span>}
          <Figure now={now} of={of} shifts={r.shifts} show={show} />
        </>
      );
    },
  });
  const count = (r: T, n: number) => (r.rate === null && r.count === 0 ? "–" : whole(n));
  return [
    counts && {
      title: "Spans",
      minor: true,
      by: (r) => r.count,
      cell: (r) => (r.may_be_low || r.short ? "≥ " : "") + count(r, r.count),
    },
    { ...column("Rate", "rate", (r) => r.rate, rate), hint: "Spans a second, in the windows that are complete" },
    counts && { title: "Errors", minor: true, by: (r) => r.errors, cell: (r) => count(r, r.errors) },
    column("Error rate", "errors", (r) => r.error_share, percent),
    { ...column("p50", "p50", (r) => r.p50_ns ?? null, duration), minor: true },
    column("p99", "p99", (r) => r.p99_ns ?? null, duration),
  ];
}

/** What to know about a row's figures. */
export function Flags({ row: r }: { row: Row }) {
  const moved = r.shifts?.some((s) => s.measure === "rate");
  return (
    <>
      <Coarsened stats={r} />
      {!!r.untimed && r.untimed >= 0.01 && r.untimed < 1 && (
        <Badge kind="incomplete" title="No span of the callee answered these calls, so p50 and p99 leave them out">
          {percent(r.untimed)} unanswered
        </Badge>
      )}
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

/** Says which regions an answer leaves out, and of which it may have only a part. */
export const lacking = (answer?: Lacks) =>
  [
    answer?.without.length && `without ${few(answer.without)}, which delivered too little`,
    answer?.short?.length && `with only incomplete windows of ${few(answer.short)}`,
  ]
    .filter(Boolean)
    .join(" · ");

// Which windows of a range have data, and how good it is.
import type { Answers, Cell, Mark, Note, Status, Strip, Time } from "../answers";
import { useApi } from "../api";
import { bytes, clock, few, period, plural, seconds, whole } from "../format";
import { between, here, param } from "../url";
import { chosenRegions, lagging, overdue, scope, useView, type Range } from "../view";
import { Badge, Notice } from "./panel";

/** What each mark means, the worst first. */
export const marks: Record<Mark, string> = {
  lost: "Its data will never arrive.",
  pending: "Not delivered yet.",
  incomplete: "Some spans may be missing.",
  expired: "Older than the center keeps.",
  coarsened: "The model gave up detail to fit its limits.",
  "sums-only": "Counts and percentiles are kept. Traces, attributes and profiles are gone.",
  "bad-clock": "Some spans had impossible times, and count at their arrival.",
  applied: "Delivered and counted.",
};

const worstFirst = Object.keys(marks) as Mark[];

export const rangeOf = (x: { start: string; end: string }): Range => ({ from: seconds(x.start), to: seconds(x.end) });

/** The range's windows. On a service's page, the flags are that service's. */
export const useWindows = (range: Range) => useApi("windows", { ...scope(range), service: param("service") });

/** Marks a service whose figures may count data of quite another time. */
export function BadClock({ service, windows }: { service: string; windows?: Answers["windows"] }) {
  const bad = windows?.bad_clocks.some((b) => b.service === service);
  return bad ? <Badge kind="bad-clock" title={marks["bad-clock"]} /> : null;
}

function describe(cell: Cell, notes: Note[]): string {
  const { from, to } = rangeOf(cell);
  const states = worstFirst.filter((m) => cell.marks[m]).map((m) => `${plural(cell.marks[m]!, "window")} ${m}`);
  const reasons = notes.filter((n) => n.reason && seconds(n.start) < to && seconds(n.end) > from).map((n) => n.reason);
  const size = cell.marks.applied ? [`${whole(cell.spans)} spans, ${bytes(cell.model_bytes)} on the link`] : [];
  const shown = reasons.length > 6 ? [...reasons.slice(0, 5), `and ${reasons.length - 5} more reasons`] : reasons;
  return [period({ from, to }), states.join(", "), ...size, ...shown].join("\n");
}

export function WindowStrip({ strip, range }: { strip?: Strip; range: Range }) {
  const at = (t: number) => (100 * (t - range.from)) / (range.to - range.from);
  return (
    <div class="strip">
      {strip?.cells.map((cell) => {
        const { from, to } = rangeOf(cell);
        return (
          <a
            class={`mark ${worstFirst.find((m) => cell.marks[m])}`}
            style={{ left: `${at(from)}%`, width: `${at(to) - at(from)}%` }}
            title={describe(cell, strip.notes)}
            href={here(between(from - 10 * (to - from), to + 5 * (to - from)))}
            tabIndex={-1}
          />
        );
      })}
    </div>
  );
}

export function Legend() {
  return (
    <span class="legend">
      {worstFirst.toReversed().map((m) => (
        <span title={marks[m]}>
          <i class={`mark ${m}`} /> {m}
        </span>
      ))}
    </span>
  );
}

/** A note begins no earlier than the range, but a region may have stopped delivering long before that. */
function pendingSince({ regions }: Status, region: string, start: Time): Time {
  const next = regions.find((r) => r.name === region)?.next;
  return next && seconds(next) < seconds(start) ? next : start;
}

/**
 * The notes that need an operator's eye. The newest windows are always pending, so those count only when late.
 * It goes by the regions as they were with the answer. A page that stays open still lacks what it lacked then.
 */
export function warnings(answer: Answers["windows"]) {
  const late = lagging(answer);
  return answer.strips
    .flatMap((s) => s.notes.map((n) => ({ ...n, region: s.region })))
    .map((n) => (n.mark === "pending" ? { ...n, start: pendingSince(answer, n.region, n.start) } : n))
    .filter((n) => n.mark !== "pending" || late.has(n.region))
    .sort((a, b) => worstFirst.indexOf(a.mark) - worstFirst.indexOf(b.mark) || b.start.localeCompare(a.start));
}

const maxWarnings = 100;

/** Says what a range lacks, or unless it is quiet, that it lacks nothing. */
export function Coverage(props: { range: Range; label?: string; quiet?: boolean }) {
  const { regions } = useView();
  const unknown = chosenRegions().filter((name) => !regions.some((r) => r.name === name));
  return (
    <>
      {unknown.length > 0 && <Notice level="warn">The center knows no region named {unknown.join(", ")}.</Notice>}
      <Windows {...props} />
      <Widened {...props} />
    </>
  );
}

function Widened({ range, label = "This range" }: Parameters<typeof Coverage>[0]) {
  const { sums, details } = useWindows(range).data?.widened ?? {};
  const steps = [
    sums && `${sums} for counts and percentiles`,
    details && `${details} for profiles and attribute values`,
  ];
  if (!sums && !details) return null;
  return (
    <div class="coverage muted">
      {label} is widened to the steps that are kept at its age: {steps.filter(Boolean).join(", and ")}.
    </div>
  );
}

function Windows({ range, label = "This range", quiet }: Parameters<typeof Coverage>[0]) {
  const view = useView();
  const { data, error } = useWindows(range);
  if (error) return <Notice level="bad">Cannot tell how complete the data is: {error}</Notice>;
  if (!data)
    return (
      <div class="coverage muted" aria-busy="true">
        Checking the windows…
      </div>
    );
  const found = warnings(data);
  // The newest calls always wait for their other ends, so those count only when late.
  const calls = data.calls.filter((run) => overdue(seconds(run.start) + view.window, seconds(data.now), view.window));
  if (found.length === 0 && calls.length === 0)
    return quiet ? null : <div class="coverage muted">{complete(data.strips, range, label, view.regions.length)}</div>;
  return (
    <>
      {found.length > 0 && <Warnings found={found} label={label} />}
      {calls.length > 0 && <LackingCalls runs={calls} label={label} />}
    </>
  );
}

function LackingCalls({ runs, label }: { runs: Answers["windows"]["calls"]; label: string }) {
  return (
    <Notice level="warn">
      {label} may lack callers and callees in {few([...new Set(runs.map((run) => run.region))])} ({extent(runs)}):{" "}
      {few([...new Set(runs.map((run) => run.reason ?? ""))], "reason")}.
    </Notice>
  );
}

/** The times that some runs cover. Those that are apart stay apart. */
function extent(runs: { start: string; end: string }[]): string {
  const merged: Range[] = [];
  for (const run of runs.map(rangeOf).sort((a, b) => a.from - b.from)) {
    const last = merged.at(-1);
    if (last && run.from <= last.to) last.to = Math.max(last.to, run.to);
    else merged.push(run);
  }
  return few(merged.map(period), "period");
}

function Warnings({ found, label }: { found: ReturnType<typeof warnings>; label: string }) {
  const regionsWith = (m: Mark) => [...new Set(found.filter((n) => n.mark === m).map((n) => n.region))];
  const when = (m: Mark) => {
    const runs = found.filter((n) => n.mark === m);
    return m === "pending"
      ? `since ${clock(runs.reduce((t, n) => Math.min(t, seconds(n.start)), Infinity))}`
      : extent(runs);
  };
  return (
    <details class="coverage notice warn">
      <summary>
        {label} has windows that are{" "}
        {worstFirst
          .filter((m) => regionsWith(m).length)
          .map((m) => (
            <span class="spaced">
              <Badge kind={m} title={marks[m]} /> in {few(regionsWith(m))} <span class="muted">({when(m)})</span>
              {m === "bad-clock" && ": some spans count at their arrival, and may be much older"}
            </span>
          ))}
      </summary>
      <ul>
        {found.slice(0, maxWarnings).map((n) => (
          <li>
            <Badge kind={n.mark} /> <b>{n.region}</b> {period(rangeOf(n))} ·{" "}
            {n.reason && n.windows > 1 && `In each of ${whole(n.windows)} windows: `}
            {n.reason || marks[n.mark]}
          </li>
        ))}
        {found.length > maxWarnings && <li>and {whole(found.length - maxWarnings)} more</li>}
      </ul>
    </details>
  );
}

function complete(strips: Strip[], range: Range, label: string, regions: number): string {
  const applied = strips.map((s) => s.cells.filter((c) => c.marks.applied)).filter((cells) => cells.length);
  if (applied.length === 0) return `${label} has no delivered window.`;
  const from = Math.max(...applied.map((cells) => seconds(cells[0]!.start)));
  const pending = strips.flatMap((s) => s.notes.filter((n) => n.mark === "pending").map((n) => seconds(n.start)));
  const start = from > range.from ? ` from ${clock(from)}` : "";
  const rest = applied.length < regions ? ` The other ${regions - applied.length} delivered nothing for it.` : "";
  const end = pending.length ? ` up to ${clock(Math.min(...pending))}; later windows are on their way` : "";
  return `✓ ${label} is complete in ${plural(applied.length, "region")}${start}${end}.${rest}`;
}

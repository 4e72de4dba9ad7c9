// Charts over time. A gap has no line, and is shaded.
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import uPlot from "uplot";
import type { Curve, Grid, Mark, Series } from "../answers";
import { age, clock, dateTime, duration, few, period, whole, zoneOffset } from "../format";
import { between, go, here } from "../url";
import { useView, type Range } from "../view";
import { rangeOf, useWindows, warnings } from "./coverage";
import { aboutLive } from "./live";
import { Badge } from "./panel";

export interface Line {
  label: string;
  values: (number | null)[];
  colour: string;
  dashed?: boolean;
  /** It is left out of the legend. */
  quiet?: boolean;
}

/** The live counts that follow a chart's windows. They have a strip to its right, with a time scale of its own. */
export interface Lane {
  from: number;
  step: number;
  lines: Line[];
  lacking: string[];
}

/** What all charts of a page share. */
export interface Timeline {
  grid: Grid;
  bands: (Range & { mark: Mark; region: string })[];
  since?: number;
}

export const palette = [
  "#3b82f6",
  "#e8890c",
  "#16a37f",
  "#b05cd6",
  "#d94f70",
  "#8a8f1f",
  "#0ea5c6",
  "#a8714a",
  "#6d6af0",
  "#5fb236",
  "#e16ec0",
  "#7a8699",
];

/** Seconds between labels. Each is at most 2.5 times the last, so that a narrow chart has several. */
const labelSteps = [1, 60]
  .flatMap((unit) => [1, 2, 5, 10, 15, 30].map((n) => n * unit))
  .concat([1, 2, 3, 6, 12, 24, 48, 96, 168, 336, 672, 1344, 2688].map((hours) => hours * 3600));

const ink = "#808a99";
const gridStroke = { stroke: `${ink}26`, width: 1 };
const shades: Partial<Record<Mark, string>> = { lost: "#e5484d", incomplete: "#e8a020", coarsened: "#a067e8" };

/** Shades the windows that the line under the tabs warns of. */
export function useTimeline(grid: Grid, since?: number): Timeline {
  const { data } = useWindows(useView());
  const shaded = (data ? warnings(data) : []).filter((n) => !["bad-clock", "sums-only"].includes(n.mark));
  return { grid, since, bands: shaded.map((n) => ({ ...rangeOf(n), mark: n.mark, region: n.region })) };
}

export type Column = Exclude<keyof Curve, "name" | "role" | "partial">;

/** A curve's line, and a dashed one where there may have been more spans. That is never drawn at zero. */
export function linesOf(curve: Curve, column: Column, line: Omit<Line, "values">, { grid, bands }: Timeline): Line[] {
  const only = (keep: (i: number) => boolean) => curve[column].map((v, i) => (keep(i) ? v : null));
  // Regions deliver a few seconds apart, so the newest step is often partial for a moment, and not shaded.
  const shaded = (i: number) =>
    bands.some((b) => b.from < grid.from + (i + 1) * grid.step && grid.from + i * grid.step < b.to);
  const whole = { ...line, values: only((i) => !curve.partial[i]) };
  const values = only((i) => !!curve.partial[i] && !!curve.rate[i] && shaded(i));
  return curve.partial.some((partial, i) => partial && shaded(i))
    ? [whole, { ...line, label: `${line.label}, some missing`, dashed: true, values }]
    : [whole];
}

/** Follows an element's width. */
export function useWidth() {
  const box = useRef<HTMLDivElement>(null);
  const [width, setWidth] = useState(0);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(() => setWidth(box.current?.clientWidth ?? 0));
    observer.observe(box.current!);
    return () => observer.disconnect();
  }, []);
  return { box, width };
}

function drawBands(u: uPlot, { bands }: Timeline) {
  const { left, top, width, height } = u.bbox;
  const x = (t: number) => Math.min(Math.max(u.valToPos(t, "x", true), left), left + width);
  // One path for each mark, so that regions' bands do not darken each other.
  const fill = (mark: Mark, opacity: string, y: number, h: number) => {
    u.ctx.beginPath();
    for (const b of bands) if (b.mark === mark) u.ctx.rect(x(b.from), y, x(b.to) - x(b.from), h);
    u.ctx.fillStyle = (shades[mark] ?? ink) + opacity;
    u.ctx.fill();
  };
  for (const mark of new Set(bands.map((b) => b.mark).reverse())) {
    if (mark !== "coarsened") fill(mark, "24", top, height);
    fill(mark, "c0", top - 4 * uPlot.pxRatio, 3 * uPlot.pxRatio);
  }
}

function drawSplit(u: uPlot, { since }: Timeline) {
  if (!since || since < u.scales.x!.min!) return;
  u.ctx.fillStyle = "#e5484d";
  u.ctx.fillRect(Math.round(u.valToPos(since, "x", true)), u.bbox.top, uPlot.pxRatio, u.bbox.height);
}

const laneGap = 12;
const laneWidth = (chart: number) => Math.round(Math.min(chart / 4, 160));

function drawLane(u: uPlot, { from, step, lines }: Lane) {
  const { ctx, bbox } = u;
  const px = uPlot.pxRatio;
  const [left, width] = [bbox.left + bbox.width + laneGap * px, laneWidth(u.width) * px];
  const steps = lines[0]?.values.length ?? 0;
  ctx.save();
  ctx.fillStyle = "#3b82f614";
  ctx.fillRect(left, bbox.top, width, bbox.height);
  ctx.setLineDash([3 * px, 3 * px]);
  [ctx.strokeStyle, ctx.lineWidth] = [ink, px];
  ctx.strokeRect(left, bbox.top, width, bbox.height);
  ctx.setLineDash([]);
  for (const { values, colour } of lines) {
    const at = (i: number) => [left + (width * (i + 0.5)) / steps, u.valToPos(values[i]!, "y", true)] as const;
    const known = [...values.keys()].filter((i) => values[i] != null);
    ctx.fillStyle = ctx.strokeStyle = colour;
    ctx.beginPath();
    for (const i of known) ctx[values[i - 1] == null ? "moveTo" : "lineTo"](...at(i));
    ctx.stroke();
    for (const [x, y] of known.map(at)) ctx.fillRect(x - px, y - px, 2 * px, 2 * px);
  }
  [ctx.fillStyle, ctx.font] = [ink, `${11 * px}px system-ui, sans-serif`];
  [ctx.textAlign, ctx.textBaseline] = ["right", "top"];
  const caption = width > 110 * px ? `live from ${clock(from).slice(-8)}` : `live, ${age(steps * step)}`;
  ctx.fillText(caption, left + width, bbox.top + bbox.height + 4 * px);
  ctx.restore();
}

const highest = (lane?: Lane) => Math.max(0, ...(lane?.lines.flatMap((l) => l.values.map((v) => v ?? 0)) ?? []));

interface PlotProps {
  lane?: Lane;
  id: string;
  title: string;
  timeline: Timeline;
  lines: Line[];
  show: (n: number) => string;
  /** The vertical scale, if it is not from 0 to the highest value. */
  scale?: uPlot.Scale;
  ticks?: number[];
  paint?: (u: uPlot) => void;
  /** Describes a place, in place of the lines' values. */
  describe?: (step: number, y: number) => string;
  click?: (step: number, y: number) => void;
  hint?: string;
}

function options(
  latest: { current: PlotProps },
  width: number,
  hover: (at?: { step: number; y: number }) => void,
): uPlot.Options {
  const { timeline, lines, show, scale, ticks, paint, lane } = latest.current;
  const top = (max: number | null) => 1.08 * Math.max(max ?? 0, highest(latest.current.lane)) || 0.01;
  const { from, step, steps } = timeline.grid;
  const to = from + step * steps;
  const label = (t: number, apart: number) => dateTime(t).slice(to - from > 86400 ? 5 : 11, apart < 60 ? 19 : 16);
  const axis = { stroke: ink, grid: gridStroke, ticks: { show: false }, font: "11px system-ui, sans-serif", gap: 4 };
  // A value with a gap on each side has no line, so it needs a dot.
  const alone = (values: Line["values"]) => () =>
    [...values.keys()].filter((i) => values[i] != null && values[i - 1] == null && values[i + 1] == null);
  return {
    width,
    height: 150,
    padding: [8, lane ? laneGap + laneWidth(width) + 1 : 26, 0, 0],
    legend: { show: false },
    tzDate: (t) => uPlot.tzDate(new Date((t + zoneOffset(t)) * 1000), "Etc/UTC"),
    cursor: {
      y: false,
      drag: { x: true, y: false, setScale: false, dist: 6 },
      sync: { key: "page", filters: { pub: (type) => type === "mousemove" || type === "mouseleave" } },
    },
    scales: { x: { range: [from, to] }, y: scale ?? { range: (_, __, max) => [0, top(max)] } },
    axes: [
      {
        ...axis,
        size: 22,
        space: 58,
        incrs: labelSteps,
        values: (_, splits, __, ___, apart) => splits.map((t) => (t == null ? "" : label(t, apart))),
        // A label at the very end would run into the lane's.
        ...(lane && {
          filter: (u, splits) => splits.map((t) => (u.valToPos(to, "x") - u.valToPos(t, "x") < 14 ? null : t)),
        }),
      },
      {
        ...axis,
        size: 60,
        gap: 6,
        space: 28,
        values: (_, splits) => splits.map(show),
        ...(ticks && { splits: ticks, filter: (_, all) => all }),
      },
    ],
    series: [
      {},
      ...lines.map((l) => ({
        stroke: l.colour,
        width: 1.5,
        dash: l.dashed ? [3, 3] : undefined,
        points: { show: false, size: 5, fill: l.colour, filter: alone(l.values) },
      })),
    ],
    hooks: {
      drawClear: [(u) => drawBands(u, timeline)],
      draw: [
        (u) => paint?.(u),
        (u) => drawSplit(u, timeline),
        (u) => latest.current.lane && drawLane(u, latest.current.lane),
      ],
      setCursor: [
        (u) => hover(u.cursor.idx == null ? undefined : { step: u.cursor.idx, y: u.posToVal(u.cursor.top!, "y") }),
      ],
      setSelect: [
        (u) =>
          u.select.width > 0 &&
          go(here(between(u.posToVal(u.select.left, "x"), u.posToVal(u.select.left + u.select.width, "x")))),
      ],
    },
  };
}

/** Dragging zooms. A click splits the range there, unless click is given. */
export function Plot(newest: PlotProps) {
  // New data makes a new chart, which would lose where a drag began. So it waits for the button's release.
  const [held, setHeld] = useState<PlotProps>();
  const hold = (e: MouseEvent) => {
    if (e.button !== 0) return;
    setHeld(newest);
    addEventListener("mouseup", () => setTimeout(() => setHeld(undefined)), { once: true });
  };
  const props = held ?? newest;
  const { id, title, timeline, lines, show, describe, hint, lane } = props;
  const { box, width } = useWidth();
  const [at, setAt] = useState<{ step: number; y: number }>();
  const { grid } = timeline;
  const { from, step } = grid;
  const latest = useRef(props);
  latest.current = props;
  const drawn = [timeline.since, !!lane, JSON.stringify(timeline.bands), ...lines.map((l) => l.label)].join();
  const chart = useRef<uPlot>(undefined);
  useEffect(() => {
    if (!width) return;
    const { lines, click } = latest.current;
    const middles = Array.from({ length: grid.steps }, (_, i) => from + (i + 0.5) * step);
    const u = new uPlot(options(latest, width, setAt), [middles, ...lines.map((l) => l.values)], box.current!);
    u.over.addEventListener("click", () => {
      const { idx, top = 0 } = u.cursor;
      if (idx == null) return;
      if (click) click(idx, u.posToVal(top, "y"));
      else go(here({ since: from + idx * step, around: "", vs: "" }));
    });
    chart.current = u;
    return () => u.destroy();
  }, [box, width, from, step, grid, drawn]);
  // The lane changes every few seconds, and a new chart would lose the cursor.
  const inLane = JSON.stringify(lane);
  useEffect(() => {
    if (inLane) chart.current?.setData(chart.current.data);
  }, [inLane]);
  const start = at && from + at.step * step;
  const value = (l: Line) => (at && l.values[at.step] != null ? show(l.values[at.step]!) : at ? "–" : "");
  return (
    <figure id={id} class="panel">
      <figcaption>
        <h2>{title}</h2>
        <span class="muted">
          {start ? (step > 60 ? period({ from: start, to: start + step }) : clock(start)) : hint}
        </span>
      </figcaption>
      <div ref={box} onMouseDown={hold} class="plot" role="img" aria-label={`${title} over time`} />
      <div class="legend">
        {start && <Missing timeline={timeline} at={start} />}
        {describe
          ? at && describe(at.step, at.y)
          : lines
              .filter((l) => !l.quiet)
              .map((l) => (
                <span>
                  <i class={l.dashed ? "dashed" : ""} style={{ borderColor: l.colour }} /> {l.label} <b>{value(l)}</b>
                </span>
              ))}
        {lines.some((l) => l.quiet) && <span>other regions are grey</span>}
        {lane && <Newest lane={lane} show={show} />}
      </div>
    </figure>
  );
}

/** The lane's last figure, if it has one line. A figure that is older than a few ticks would not be live. */
function Newest({ lane, show }: { lane: Lane; show: (n: number) => string }) {
  const newest = lane.lines.length === 1 ? lane.lines[0]!.values.slice(-2).findLast((v) => v != null) : undefined;
  return (
    <span class="live">
      <Badge kind="provisional" title={aboutLive}>
        live, provisional
      </Badge>{" "}
      {newest != null && <b>{show(newest)}</b>}{" "}
      {lane.lacking.length > 0 && <Badge kind="incomplete">lacks counts of {few(lane.lacking)}</Badge>}
    </span>
  );
}

function Missing({ timeline, at }: { timeline: Timeline; at: number }) {
  const found = timeline.bands.filter((b) => b.from < at + timeline.grid.step && at < b.to);
  return (
    <>
      {[...new Set(found.map((b) => b.mark))].map((mark) => (
        <Badge kind={mark}>
          {mark} in {[...new Set(found.filter((b) => b.mark === mark).map((b) => b.region))].join(", ")}
        </Badge>
      ))}
    </>
  );
}

interface HeatProps {
  series: Series;
  timeline: Timeline;
  /** Is given a cell's times and durations. */
  open: (range: Range, least: number, most: number) => void;
}

export function HeatMap({ series, timeline, open }: HeatProps) {
  const { from, step, heat } = series;
  const edges = heat.edges_ns;
  const most = Math.max(1, ...heat.counts.map((column) => Math.max(...column)));
  const rowAt = (ns: number) =>
    Math.min(
      Math.max(
        edges.findLastIndex((edge) => edge <= ns),
        0,
      ),
      edges.length - 2,
    );
  const paint = (u: uPlot) => {
    const x = (i: number) => Math.round(u.valToPos(from + i * step, "x", true));
    const y = (row: number) => Math.round(u.valToPos(edges[row]!, "y", true));
    heat.counts.forEach((column, i) =>
      column.forEach((count, row) => {
        if (count === 0) return;
        const strength = (count / most) ** 0.35;
        u.ctx.fillStyle = `hsl(${205 + 50 * strength} 80% 55% / ${0.08 + 0.92 * strength})`;
        u.ctx.fillRect(x(i), y(row + 1), x(i + 1) - x(i), y(row) - y(row + 1));
      }),
    );
  };
  return (
    <Plot
      id="heat"
      title="Latency heat map"
      hint="Click for traces"
      timeline={timeline}
      lines={[{ label: "", values: heat.counts.map(() => null), colour: "transparent" }]}
      show={duration}
      scale={{ distr: 3, range: () => [edges[0]!, edges.at(-1)!] }}
      ticks={Array.from({ length: 12 }, (_, i) => 10 ** (i + 3)).filter((t) => t >= edges[0]! && t <= edges.at(-1)!)}
      paint={paint}
      describe={(i, ns) =>
        series.total.rate[i] == null || (series.total.partial[i] && !series.total.rate[i])
          ? "no data"
          : `${whole(heat.counts[i]?.[rowAt(ns)] ?? 0)} spans of ${duration(edges[rowAt(ns)]!)} to ${duration(edges[rowAt(ns) + 1]!)}`
      }
      click={(i, ns) =>
        open(
          { from: from + i * step, to: from + (i + 1) * step },
          rowAt(ns) ? edges[rowAt(ns)]! : 0,
          edges[rowAt(ns) + 1]!,
        )
      }
    />
  );
}

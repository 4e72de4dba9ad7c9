import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Curve, Row, Series } from "../answers";
import { useApi } from "../api";
import { duration, percent, period, plural, rate } from "../format";
import { HeatMap, palette, Plot, type Line, type Timeline } from "../parts/chart";
import { rangeOf, useWindows, warnings } from "../parts/coverage";
import { Diagnosis } from "../parts/diagnosis";
import { byImpact, useBreakdown, type Compared } from "../parts/breakdown";
import { Await, Badge, Choice, Empty, Name, Panel } from "../parts/panel";
import { Filter, matcher } from "../parts/search";
import { Coarsened, statsColumns } from "../parts/stats";
import { caption, linkTo, pinned, Subject, type Comparison } from "../parts/subject";
import { Table } from "../parts/table";
import { between, go, here, link, param } from "../url";
import { freshness, subject, useView } from "../view";

export const ServicePage = () => (
  <Subject>{(c) => <Await answer={c.series}>{(series) => <Summary c={c} series={series} />}</Await>}</Subject>
);

function Summary({ c, series }: { c: Comparison; series: Series }) {
  const view = useView();
  if (!series.total.rate.some(Boolean)) {
    return (
      <Empty>
        No {param("kind") ? "requests served" : "spans"} in the delivered windows of {period(view)}.{" "}
        {param("kind") && <a href={here({ kind: "" })}>Show all spans</a>}
      </Empty>
    );
  }
  return (
    <>
      <Diagnosis comparison={c} series={series} />
      <Charts series={series} c={c} />
      <Breakdown c={c} by="operation" title="Operations" href={(operation) => here({ operation, ...pinned(c) })} />
      <Breakdown
        c={{ ...c, region: "" }}
        by="region"
        title="Regions"
        href={(region) => here({ ...pinned(c), region })}
      />
      <div class="beside">
        <Breakdown c={c} by="caller" title="Callers" href={(name) => linkTo(c, name)} />
        <Breakdown c={c} by="callee" title="Callees" href={(name) => linkTo(c, name)} />
      </div>
    </>
  );
}

/** A duration as the search form takes it. */
const typed = (ns: number) => duration(ns).replace(" ", "").replace("min", "m");

type Measure = Exclude<keyof Curve, "region" | "partial">;

/** Where a region is missing from the total, the line is dashed. It is not drawn at zero: all traffic may be there. */
function totalLines(total: Curve, measure: Measure, label: string, colour: string, late: boolean): Line[] {
  const only = (keep: (i: number) => boolean) => total[measure].map((v, i) => (keep(i) ? v : null));
  // Regions deliver a few seconds apart, so the newest step is often partial for a moment.
  const newest = late ? -1 : total.rate.findLastIndex((v) => v !== null);
  const lacking = (i: number) => !!total.partial[i] && i !== newest;
  const partial = only((i) => lacking(i) && !!total.rate[i]);
  const whole = { label, colour, values: only((i) => !total.partial[i]) };
  if (!total.partial.some((_, i) => lacking(i))) return [whole];
  return [whole, { label: `${label}, regions missing`, colour, dashed: true, values: partial }];
}

/** If some regions changed, the others are grey and behind them. */
function regionLines(regions: Curve[], measure: Measure, changed: string[]): Line[] {
  const lines = regions.map((r, i) => ({ label: r.region, values: r[measure], colour: palette[i % palette.length]! }));
  if (changed.length === 0) return lines;
  const others = lines
    .filter((l) => !changed.includes(l.label))
    .map((l) => ({ ...l, colour: "#8a93a366", quiet: true }));
  return [
    ...others,
    ...lines
      .filter((l) => changed.includes(l.label))
      .map((l, i) => ({ ...l, colour: palette[(i + 4) % palette.length]! })),
  ];
}

function Charts({ series, c: { since, region } }: { series: Series; c: Comparison }) {
  const view = useView();
  const strips = useWindows(view).data?.strips ?? [];
  const shaded = warnings(strips, view).filter((n) => !["bad-clock", "sums-only"].includes(n.mark));
  const timeline: Timeline = {
    series,
    since,
    bands: shaded.map((n) => ({ ...rangeOf(n), mark: n.mark, region: n.region })),
  };
  const late = view.regions.some((r) => freshness(r, view.now).late);
  const split = param("split") || (region ? "region" : "total");
  const lines = (measure: Measure, label: string, colour: string): Line[] =>
    split === "region"
      ? regionLines(series.regions, measure, region ? region.split(",") : [])
      : totalLines(series.total, measure, label, colour, late);
  const plot = (id: Measure, title: string, show: (n: number) => string, colour: string) => (
    <Plot id={id} title={title} timeline={timeline} show={show} lines={lines(id, "total", colour)} />
  );
  const totals = useApi("breakdown", { ...subject(view), kind: param("kind"), by: "region" });
  const total = totals.data?.total;
  return (
    <>
      <div class="panel-head">
        <span id="totals" class="grow wide" aria-busy={totals.loading}>
          {total && (
            <>
              <b>{plural(total.count, "span")}</b> and <b>{plural(total.errors, "error")}</b> in {period(view)}
              {total.count > 0 && `, p50 ${duration(total.p50_ns)}, p99 ${duration(total.p99_ns)}`}.{" "}
            </>
          )}
          <span class="muted">Drag on a chart to zoom. Click to compare from that moment.</span>
        </span>
        <Choice name="kind" options={{ "": "All spans", served: "Requests served" }} />
        {series.regions.length > 1 && (
          <Choice name="split" chosen={split} options={{ total: "Total", region: "By region" }} />
        )}
      </div>
      <div class="charts">
        {plot("rate", "Rate", rate, palette[0]!)}
        {plot("errors", "Error rate", percent, palette[4]!)}
        {plot("p50", "p50", duration, palette[2]!)}
        {plot("p99", "p99", duration, palette[1]!)}
        <HeatMap
          timeline={timeline}
          open={({ from, to }, least, most) =>
            go(link("traces", { ...between(from, to), vs: "", min_duration: typed(least), max_duration: typed(most) }))
          }
        />
      </div>
    </>
  );
}

interface BreakdownProps {
  c: Comparison;
  by: "operation" | "region" | "caller" | "callee";
  title: string;
  href: (name: string) => string;
}

function Breakdown({ c, by, title, href }: BreakdownProps) {
  const answer = useBreakdown(c, by);
  const [filter, setFilter] = useState("");
  const calls = by === "caller" || by === "callee";
  const matches = matcher(filter);
  const note = [caption(c), calls && param("operation") && "all operations", c.base && "worst change first"];
  const name = (r: Compared): ComponentChildren => (
    <span class="line">
      {r.peer ? (
        <>
          <Name name={r.name} />
          <Badge kind="peer" title="A database or the like, which sends no spans" />
        </>
      ) : (
        <a href={href(r.name)}>
          <Name name={r.name} />
        </a>
      )}
      <Coarsened stats={r} />
      {r.count === 0 && <Badge kind="pending">gone</Badge>}
      {r.before?.count === 0 && r.count >= 20 && <Badge kind="new" />}
    </span>
  );
  return (
    <Panel
      id={`${by}s`}
      title={title}
      note={note.filter(Boolean).join(" · ")}
      tools={(answer.data?.length ?? 0) > 12 && <Filter what={title} text={filter} set={setFilter} />}
    >
      <Await answer={answer}>
        {(rows) =>
          rows.length === 0 ? (
            <Empty>None in the delivered windows.</Empty>
          ) : (
            <Table
              rows={byImpact(rows).filter((r: Row) => matches(r.name))}
              size={12}
              columns={[
                { title: title.slice(0, -1), kind: "name", by: (r) => r.name, cell: name },
                ...statsColumns<Compared>((r) => r.before).filter(
                  (column) => !calls || !["Spans", "Errors"].includes(column.title),
                ),
              ]}
            />
          )
        }
      </Await>
    </Panel>
  );
}

import type { Curve, LiveCharts, LiveCurve, Row, Series } from "../answers";
import { useApi } from "../api";
import { age, duration, percent, period, plural, rate } from "../format";
import { HeatMap, linesOf, palette, Plot, useTimeline, type Column, type Line } from "../parts/chart";
import { Began, Diagnosis } from "../parts/diagnosis";
import { Doubts, SentAndReceived, useEdges } from "../parts/edges";
import { useLive } from "../parts/live";
import { Await, Badge, Choice, Empty, Name, Panel } from "../parts/panel";
import { Filter, matcher } from "../parts/search";
import { aboutEstimates, byHarm, Flags, lacking, statsColumns } from "../parts/stats";
import { caption, compared, linkTo, Roles, sameMoment, Subject, type Comparison } from "../parts/subject";
import { Table } from "../parts/table";
import { between, go, here, link, param, params, spansServices } from "../url";
import { chosenRegions, subject, useView } from "../view";

export const ServicePage = () => (
  <Subject>{(c) => <Await answer={c.series}>{(series) => <Summary c={c} series={series} />}</Await>}</Subject>
);

function Summary({ c, series }: { c: Comparison; series: Series }) {
  // The live counts are of a whole service's requests, and are not weighted by sampling rates.
  const empty = !series.total.rate.some(Boolean);
  const hasLive = !param("operation") && !series.estimated && (series.role === "served" || (empty && !param("role")));
  const live = useLive("live", hasLive ? { service: param("service") } : undefined) ?? undefined;
  // A call to a service that is dead counts in its caller's region, which need not be one that changed.
  const silent = c.change?.shifts.some((s) => s.measure === "rate" && s.after < s.before);
  const callers = (
    <Breakdown
      c={silent ? { ...c, region: "" } : c}
      id="callers"
      by="caller"
      title="Callers"
      href={(r) => (r.role ? "" : otherEnd(c, r, r.from))}
    />
  );
  // Subject says that there are no spans. Calls that nothing answered may still name the service.
  if (empty) {
    return (
      <>
        {c.change && (
          <section class="diagnosis">
            <Began c={c} />
          </section>
        )}
        {live?.total.rate.some(Boolean) && <Charts series={series} c={c} live={live} />}
        {callers}
        <SentAndReceived c={c} />
      </>
    );
  }
  const operation = (r: Row) =>
    here({ operation: r.name, role: r.role === "inner" ? "all" : r.role, ...sameMoment(c) });
  const served = (r: Row) => r.role === "served";
  return (
    <>
      <Diagnosis comparison={c} />
      <Charts series={series} c={c} live={live} />
      <Breakdown c={c} id="operations" by="operation" title="Requests served" href={operation} keep={served} />
      <Breakdown
        c={c}
        id="others"
        by="operation"
        title="Calls made, and inner spans"
        href={operation}
        keep={(r) => !served(r)}
      />
      <Breakdown
        c={{ ...c, region: "" }}
        id="regions"
        by="region"
        title="Regions"
        href={(r) => here({ ...sameMoment(c), region: r.name })}
      />
      <div class="beside names">
        {callers}
        <Breakdown c={c} id="callees" by="callee" title="Callees" href={(r) => (r.role ? "" : otherEnd(c, r, r.to))} />
      </div>
      <SentAndReceived c={c} />
    </>
  );
}

/** A filter on regions must not hide the end of a call that is in another. */
function otherEnd(c: Comparison, r: Row, region?: string) {
  const chosen = chosenRegions();
  return linkTo(c, r.name, "", chosen.length && region ? { region: [...new Set([...chosen, region])].join() } : {});
}

/** If some regions changed, the others are grey and behind them. */
function regionStyles(regions: Curve[], changed: string[]) {
  const grey = (r: Curve) => changed.length > 0 && !changed.includes(r.name);
  return [
    ...regions.filter(grey).map((curve) => ({ curve, colour: "#8a93a366", quiet: true })),
    ...regions
      .filter((r) => !grey(r))
      .map((curve, i) => ({ curve, colour: palette[(i + (changed.length && 4)) % palette.length]!, quiet: false })),
  ];
}

function Charts({ series, live, c: { since, region } }: { series: Series; live?: LiveCharts; c: Comparison }) {
  const view = useView();
  const timeline = useTimeline(series, since);
  const split = param("split") || (region ? "region" : "total");
  const fine = useTimeline(series.timeline ?? series, since);
  const plot = (id: Column & keyof LiveCurve, title: string, show: (n: number) => string, colour: string) => {
    const detail = (id === "rate" || id === "errors") && series.timeline;
    const [curves, steps] = detail ? [detail, fine] : [series, timeline];
    const lines: Line[] =
      split === "region"
        ? regionStyles(curves.regions, region ? region.split(",") : []).flatMap(({ curve, ...style }) =>
            linesOf(curve, id, { ...style, label: curve.name }, steps),
          )
        : linesOf(curves.total, id, { label: "total", colour }, steps);
    const styled = (curve: LiveCurve) => ({
      label: curve.name,
      values: curve[id],
      colour: curve.name ? (lines.find((l) => l.label === curve.name)?.colour ?? "#8a93a366") : colour,
    });
    return (
      <Plot
        lane={
          live && {
            from: live.from,
            step: live.step,
            lacking: live.lacking,
            lines: (split === "region" ? live.regions : [live.total]).map(styled),
          }
        }
        id={id}
        title={series.estimated ? `${title}, estimated` : title}
        hint={`Every ${age(curves.step)}${detail && detail.flat ? ", but by window before the upgrade" : ""}`}
        timeline={steps}
        show={show}
        lines={lines}
      />
    );
  };
  const totals = useApi("breakdown", { ...subject(view), role: series.role, by: "region" });
  const total = totals.data?.total;
  return (
    <>
      <div class="panel-head">
        <span id="totals" class="grow wide" aria-busy={totals.loading}>
          {total && (
            <>
              <b>{plural(total.count, "span")}</b> and <b>{plural(total.errors, "error")}</b> in {period(view)}
              {total.count > 0 &&
                total.p99_ns !== undefined &&
                `, p50 ${duration(total.p50_ns ?? 0)}, p99 ${duration(total.p99_ns)}`}
              {lacking(totals.data) && `, ${lacking(totals.data)}`}.{" "}
            </>
          )}
          <span class="muted">Drag on a chart to zoom. Click to compare from that moment.</span>
        </span>
        {series.estimated && <Badge kind="sampled" title={aboutEstimates} />}
        <Roles chosen={series.role} />
        {series.regions.length > 1 && (
          <Choice name="split" chosen={split} options={{ total: "Total", region: "By region" }} />
        )}
      </div>
      <div class="charts">
        {plot("rate", "Rate", rate, palette[0]!)}
        {plot("errors", "Error rate", percent, palette[4]!)}
        {plot("p50", "p50", duration, palette[2]!)}
        {plot("p99", "p99", duration, palette[1]!)}
        {series.total.rate.some(Boolean) && (
          <HeatMap
            series={series}
            timeline={timeline}
            open={({ from, to }, least, most) =>
              go(
                link("traces", {
                  ...between(from, to),
                  vs: "",
                  min_duration: least ? duration(least) : "",
                  max_duration: duration(most),
                }),
              )
            }
          />
        )}
      </div>
    </>
  );
}

const aboutUnseen = "The span that made these requests has not been seen. They move to their caller if it comes.";

interface BreakdownProps {
  c: Comparison;
  id: string;
  by: "operation" | "region" | "caller" | "callee";
  title: string;
  href: (row: Row) => string;
  /** Chooses the rows. With none, there is then no table. */
  keep?: (row: Row) => boolean;
}

function Breakdown({ c, id, by, title, href, keep }: BreakdownProps) {
  const calls = by === "caller" || by === "callee";
  const answer = useApi("breakdown", {
    ...compared(c),
    by,
    ...(by === "operation" && { role: "all" }),
    ...(calls && { operation: "", role: "", where: params("where").filter(spansServices) }),
  });
  const edges = useEdges(calls ? c : undefined, by === "caller").data?.edges;
  const filter = param(`${id}_find`);
  const setFilter = (text: string) => go(here({ [`${id}_find`]: text }), true);
  const rows = byHarm(answer.data?.rows.filter(keep ?? Boolean) ?? []);
  if (keep && answer.data && rows.length === 0) return null;
  const matches = matcher(filter);
  const unfiltered = calls && (param("operation") || !params("where").every(spansServices));
  const note = [
    caption(c),
    lacking(answer.data),
    unfiltered && "of the whole service",
    answer.data?.compared && "worst change first",
  ];
  const name = (r: Row) => (
    <span class="line">
      {href(r) ? (
        <a href={href(r)}>
          <Name name={r.name} />
        </a>
      ) : (
        <Name name={r.name} />
      )}
      {r.from && (
        <span class="muted">
          {r.from} → {r.to}
        </span>
      )}
      {r.role && r.role !== "served" && <Badge kind={r.role} title={r.role === "unseen" ? aboutUnseen : undefined} />}
      <Flags row={r} />
      {calls && <Doubts of={edges?.filter((e) => e[by] === r.name) ?? []} />}
    </span>
  );
  return (
    <Panel
      id={id}
      title={title}
      note={note.filter(Boolean).join(" · ")}
      tools={(rows.length > 12 || filter) && <Filter what={`${by}s`} text={filter} set={setFilter} />}
    >
      <Await answer={answer}>
        {() =>
          rows.length === 0 ? (
            <Empty>None in the delivered windows.</Empty>
          ) : (
            <Table
              rows={rows.filter((r) => matches(r.name))}
              size={12}
              columns={[
                { title: by.charAt(0).toUpperCase() + by.slice(1), kind: "name", by: (r) => r.name, cell: name },
                ...statsColumns(!calls),
              ]}
            />
          )
        }
      </Await>
    </Panel>
  );
}

// What a service's pages share: the title, the tabs, and which two ranges are compared.
import type { ComponentChildren } from "preact";
import type { Answers, Change, Series, Time } from "../answers";
import { useApi, type Answer } from "../api";
import { clock, few, period, seconds } from "../format";
import { about, go, here, link, page, param, type Page, type Params } from "../url";
import { length, subject, time, useView, type Range, type View } from "../view";
import { Coverage } from "./coverage";
import { Menu, RangeForm } from "./header";
import { Choice, Empty, Notice } from "./panel";
import { Dimensions } from "./where";

export interface Comparison {
  series: Answer<Series>;
  changes: Answer<Answers["changes"]>;
  loading: boolean;
  /** The change that the two ranges are about, if any. */
  change?: Change;
  /** The range that tables are about. */
  focus: Range;
  /** The range that they compare it with. */
  base?: Range;
  /** When the change began, or the moment that the operator chose. */
  since?: number;
  /** The regions that changed, with commas, if the page has others. Tables are about them alone. */
  region?: string;
}

/** The parameters of a route for one of a comparison's ranges. */
export const within = ({ region, series }: Comparison, range: Range): Params => ({
  ...subject(range),
  role: series.data?.role,
  ...(region && { region }),
});

export const compared = (c: Comparison): Params => ({
  ...within(c, c.focus),
  base_from: c.base?.from,
  base_to: c.base?.to,
});

/** Names a change in the URL's parameter around: by its start and its regions, as another region may have its own at that time. */
export const moment = (start?: number, regions: string[] = []) => start && [start, ...regions].join();

/** What the URL asks to compare, as the parameters of the route that decides it. */
function wish(view: View): Params {
  const vs = param("vs");
  const back = vs === "previous" ? view.to - view.from : length(vs);
  if (back) return view.to > back ? { base_from: Math.max(view.from - back, 0), base_to: view.to - back } : {};
  const [from = NaN, to = NaN] = vs.split("-").map(time);
  if (from < to) return { base_from: from, base_to: to };
  if (vs === "none") return { compare: "none" };
  const [around = "", ...regions] = param("around").split(",");
  return { since: time(param("since")) || "", around: time(around) || "", around_in: regions.join() };
}

const rangeOf = ({ from, to }: { from: Time; to: Time }): Range => ({ from: seconds(from), to: seconds(to) });

/** The center decides the ranges and the regions, so that every part of a page takes the same. */
function compare(view: View, series: Answer<Series>, changes: Comparison["changes"], unsplit = false): Comparison {
  const answers = { series, changes, loading: series.loading || changes.loading };
  const chosen = changes.data?.comparison;
  if (!chosen || (unsplit && chosen.since)) return { ...answers, focus: { from: view.from, to: view.to } };
  return {
    ...answers,
    change: changes.data?.changes[chosen.change ?? -1],
    focus: rangeOf(chosen.focus),
    base: chosen.base ? rangeOf(chosen.base) : undefined,
    since: chosen.since ? seconds(chosen.since) : undefined,
    region: chosen.regions.join(),
  };
}

const tabs: [Page, string][] = [
  ["service", "Summary"],
  ["attributes", "Attributes"],
  ["values", "By value"],
  ["trees", "Call trees"],
  ["profile", "Profile"],
  ["traces", "Traces"],
];

interface SubjectProps {
  /** Whether the page is about the whole range, even if that has a change. */
  unsplit?: boolean;
  children: (c: Comparison) => ComponentChildren;
}

export function Subject({ unsplit, children }: SubjectProps) {
  const view = useView();
  const [service, operation] = [param("service"), param("operation")];
  const asked = service ? { ...subject(view), role: param("role") } : undefined;
  const series = useApi("series", asked);
  const changes = useApi("changes", asked && { ...asked, ...wish(view) });
  if (!service) return <Empty>Choose a service in the search box, or on the overview.</Empty>;
  const c = compare(view, series, changes, unsplit);
  const absent = series.data?.total.rate.every((rate) => !rate);
  return (
    <>
      <div class="title">
        <h1>{service}</h1>
        {operation && (
          <a class="chip" href={here({ operation: "" })} title="Show all operations">
            {operation} ✕
          </a>
        )}
        <Dimensions role={series.data?.role} />
      </div>
      <nav aria-busy={c.loading}>
        {tabs.map(([to, label]) => (
          <a href={link(to)} aria-current={page() === to && "page"}>
            {label}
          </a>
        ))}
        <span class="grow" />
        {page() !== "traces" && <Baseline {...c} />}
      </nav>
      <Coverage range={view} quiet={absent !== false} />
      {c.base && c.base.to <= view.from && <Coverage range={c.base} label="The baseline" quiet />}
      {c.base && !c.change && absent === false && <EmptyBaseline c={c} base={c.base} />}
      {absent && (
        <Notice level="warn">
          No such spans of this service in the delivered windows of {period(view)}.{" "}
          {param("role") && <a href={here({ role: "all" })}>Show all spans</a>}
        </Notice>
      )}
      {(series.data ?? series.error) && (changes.data ?? changes.error) ? (
        children(c)
      ) : (
        <div class="empty" aria-busy="true">
          Loading…
        </div>
      )}
    </>
  );
}

function EmptyBaseline({ c, base }: { c: Comparison; base: Range }) {
  const { data, loading } = useApi("breakdown", { ...within(c, base), by: "region" }, true);
  if (loading || data?.total.count !== 0) return null;
  return <Notice level="warn">The baseline, {period(base)}, has no such spans of this service to compare with.</Notice>;
}

function Baseline({ focus, base, since, change, changes, region }: Comparison) {
  const onset = changes.data?.changes[0];
  const option = (vs: string, label: string) => <a href={here({ vs, since: "", around: "" })}>{label}</a>;
  const custom = base ?? { from: 2 * focus.from - focus.to, to: focus.from };
  const shown = since === focus.from && !change?.end ? `Since ${clock(since)}` : period(focus);
  return (
    <Menu
      id="baseline"
      label={
        base ? `${shown}${region ? ` in ${few(region.split(","))}` : ""}, against ${period(base)}` : "Compare with…"
      }
    >
      {option("", onset ? `Before the change at ${clock(seconds(onset.start))}` : "Before a change, if one is found")}
      {option("previous", "The range before this one")}
      {option("1h", "An hour earlier")}
      {option("1d", "A day earlier")}
      {option("7d", "A week earlier")}
      {option("none", "Nothing")}
      <RangeForm {...custom} apply={(from, to) => go(here({ vs: `${from}-${to}`, since: "", around: "" }))} />
    </Menu>
  );
}

/** Says what a table is about. */
export const caption = (c: Comparison) => period(c.focus) + (c.region ? ` in ${few(c.region.split(","))}` : "");

/** A link to the traces behind a figure, in the regions that it is about. */
export const tracesOf = ({ region }: Comparison, filter: Params) =>
  link("traces", { ...filter, ...(region && { region }) });

/**
 * Keeps the moment of a comparison for other spans. A change may have begun earlier or later in those, so
 * they take their own if they have one. A moment that the operator chose stays as it is within the service.
 */
export function sameMoment({ change, since }: Comparison, service = param("service")): Params {
  if (service !== param("service")) return { since: "", around: since };
  return !change && param("since") ? { since, around: "" } : { since: "", around: moment(since, change?.regions) };
}

/** A link to another service or operation, about the same incident. */
export const linkTo = (c: Comparison, service: string, operation = "", more: Params = {}) =>
  link("service", { ...about(service, operation), ...sameMoment(c, service), ...more });

export const Roles = ({ chosen }: { chosen: string }) => (
  <Choice name="role" chosen={chosen} options={{ served: "Requests served", made: "Calls made", all: "All spans" }} />
);
